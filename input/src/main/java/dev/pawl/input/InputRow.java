package dev.pawl.input;

import dev.pawl.client.Message;

/**
 * A message of an input.
 *
 * @param lineNumber the line, counted from 1, on which it starts
 * @param sequence rises from row to row: the line number, or more once rows have shared a line
 * @param isHeader whether it only counts in a checksum; see {@link CsvOptions#isVerbatim}
 */
public record InputRow(
    long lineNumber, long sequence, byte[] key, byte[] payload, boolean isHeader) {
  InputRow toHeader() {
    return new InputRow(lineNumber, sequence, key, payload, true);
  }

  public Message toMessage() {
    return Message.of(key, payload);
  }
}
