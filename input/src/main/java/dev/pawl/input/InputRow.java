package dev.pawl.input;

import dev.pawl.client.Message;
import dev.pawl.protocol.Sources;
import org.jspecify.annotations.Nullable;

/**
 * A message of an input.
 *
 * @param lineNumber the line, counted from 1, on which it starts
 * @param sequence rises from row to row: the line number, or more once rows have shared a line
 * @param isHeader whether it only counts in a checksum; see {@link CsvOptions#isVerbatim}
 * @param sequenceEpoch that of {@code messageSequence}, by default 0
 * @param messageSequence identifies the message within its key, or is {@link Sources#NO_SEQUENCE}
 * @param stream see {@link ExtraFields#hasStream}
 */
public record InputRow(
    long lineNumber,
    long sequence,
    byte[] key,
    byte[] payload,
    boolean isHeader,
    long sequenceEpoch,
    long messageSequence,
    @Nullable String stream) {
  public InputRow(long lineNumber, long sequence, byte[] key, byte[] payload, boolean isHeader) {
    this(lineNumber, sequence, key, payload, isHeader, 0, Sources.NO_SEQUENCE, null);
  }

  InputRow toHeader() {
    return new InputRow(lineNumber, sequence, key, payload, true);
  }

  InputRow withLineOffset(long offset) {
    return new InputRow(
        lineNumber + offset,
        sequence + offset,
        key,
        payload,
        isHeader,
        sequenceEpoch,
        messageSequence,
        stream);
  }

  public Message toMessage() {
    return Message.of(key, payload);
  }
}
