package dev.pawl.storage;

/** One row of a group's key space. */
public record KeyValue(byte[] key, byte[] value) {}
