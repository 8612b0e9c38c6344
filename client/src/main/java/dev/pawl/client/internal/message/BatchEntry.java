package dev.pawl.client.internal.message;

/** What the sender reads of a {@code StreamMessage}. */
public interface BatchEntry {
  int streamId();

  long sequenceEpoch();

  long sequence();

  boolean hasSequence();

  OutgoingMessage message();
}
