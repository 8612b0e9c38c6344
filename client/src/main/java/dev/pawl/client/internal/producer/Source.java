package dev.pawl.client.internal.producer;

import dev.pawl.client.internal.message.OutgoingMessage;
import dev.pawl.client.internal.message.SendListener;
import dev.pawl.client.internal.transport.StreamCache;
import dev.pawl.protocol.Failure;

/** A sender of messages, usually to one stream. Its producer's lock guards all of its state. */
public abstract sealed class Source permits StreamSource, SequencedSourceState {
  public final Sender sender;
  public final int streamId;

  /** See {@link StreamCache}. It is boxed once, because it is a key for each message. */
  final Integer ownerId;

  Source(Sender sender, int streamId) {
    this.sender = sender;
    this.streamId = streamId;
    ownerId = sender.getOwnerId(streamId);
  }

  public abstract SourcePartitionState getSourcePartition(int partition);

  /** Returns whether no other source object can apply a sequence that this one transmits. */
  boolean isExclusive() {
    return false;
  }

  /** Returns whether a message that is certainly not applied may be retried with a newer epoch. */
  boolean canChangeEpoch() {
    return false;
  }

  /** Throws, so that a caller who chooses sequences learns of it before sending a later one. */
  void refuseOversized(Failure failure, SendListener callback, long tag) {
    throw failure.toException();
  }

  /** Learns that a message must wait for buffer space, so it may never reach {@link #admit}. */
  void onBufferFull(SourcePartitionState sourcePartition, long sequence) {}

  /** Learns that an appended message has ended without an acknowledgement. */
  void onFailure(DetachedMessage message) {}

  /**
   * Ends a message at once, or appends it to {@code sourcePartition} with {@link Sender#append}.
   */
  abstract void admit(
      SourcePartitionState sourcePartition,
      long sequence,
      int checksum,
      OutgoingMessage message,
      SendListener callback,
      long tag);
}
