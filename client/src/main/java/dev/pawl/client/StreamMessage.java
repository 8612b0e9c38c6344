package dev.pawl.client;

import dev.pawl.client.internal.message.BatchEntry;
import dev.pawl.protocol.Sources;

/**
 * A message of a batch that may cover several streams.
 *
 * @param sequenceEpoch 0 unless the message has a sequence
 * @param sequence as for a {@link SequencedSource}, or {@link Sources#NO_SEQUENCE}
 */
public record StreamMessage(int streamId, long sequenceEpoch, long sequence, Message message)
    implements BatchEntry {
  public StreamMessage {
    if (sequence < Sources.NO_SEQUENCE) {
      throw new IllegalArgumentException("sequence " + sequence + " must not be negative");
    } else if (sequenceEpoch < 0 || (sequenceEpoch > 0 && sequence == Sources.NO_SEQUENCE)) {
      throw new IllegalArgumentException(
          "sequenceEpoch " + sequenceEpoch + " is negative, or has no sequence");
    }
  }

  public StreamMessage(int streamId, long sequence, Message message) {
    this(streamId, 0, sequence, message);
  }

  public StreamMessage(int streamId, Message message) {
    this(streamId, Sources.NO_SEQUENCE, message);
  }

  @Override
  public boolean hasSequence() {
    return sequence != Sources.NO_SEQUENCE;
  }
}
