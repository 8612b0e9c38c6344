package dev.pawl.client.internal.producer;

import dev.pawl.client.internal.message.SendListener;
import dev.pawl.protocol.frames.MessageCursor;

/**
 * A pending message with its own copy of its bytes. Only messages that fail or wait become objects.
 *
 * @param encoded as {@link MessageCursor} reads it
 * @param mayBeApplied whether an attempt got no definite answer
 */
record DetachedMessage(
    SourcePartitionState sourcePartition,
    long epoch,
    long previousSequence,
    long sequence,
    byte[] encoded,
    SendListener callback,
    long tag,
    long deadlineMillis,
    boolean mayBeApplied) {
  /** Returns a number that orders the messages of a source partition. */
  long getOrdinal() {
    return callback instanceof SequencedSend send ? send.ordinal : sequence;
  }
}
