package dev.pawl.client;

/** A message of a batch that covers several streams. */
public record StreamMessage(int streamId, Message message) {}
