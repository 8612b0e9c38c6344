package dev.pawl.cli.input;

import dev.pawl.client.Message;

/** A message of an input, and the line, counted from 1, on which it starts. */
public record InputRow(long lineNumber, byte[] key, byte[] payload) {
  public Message toMessage() {
    return Message.of(key, payload);
  }
}
