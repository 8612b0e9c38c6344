package dev.pawl.client.internal.producer;

import dev.pawl.client.Message;
import dev.pawl.client.SendCallback;
import dev.pawl.client.internal.transport.StreamOwners;
import dev.pawl.protocol.Failure;
import org.jspecify.annotations.Nullable;

/** A sender of messages, usually to one stream. Its producer's lock guards all of its state. */
public abstract sealed class Source
    permits EphemeralSourceState, NamedSourceState, IdempotentSource, SequencedSourceState {
  public final Sender sender;
  public final int streamId;

  /** Indexed by partition - 1, and filled on demand. */
  private final @Nullable SourcePartitionState[] sourcePartitions;

  /** See {@link StreamOwners}. It is boxed once, because it is a key for each message. */
  final Integer ownerId;

  Source(Sender sender, int streamId) {
    this.sender = sender;
    this.streamId = streamId;
    ownerId = sender.getOwnerId(streamId);
    sourcePartitions = new SourcePartitionState[sender.getPartitioner().partitionCount()];
  }

  public SourcePartitionState getSourcePartition(int partition) {
    SourcePartitionState sourcePartition = sourcePartitions[partition - 1];
    if (sourcePartition == null) {
      sourcePartition = createSourcePartition(partition);
      sourcePartitions[partition - 1] = sourcePartition;
    }
    return sourcePartition;
  }

  abstract SourcePartitionState createSourcePartition(int partition);

  /** Returns whether no other source object can apply a sequence that this one transmits. */
  boolean isExclusive() {
    return false;
  }

  /** Returns whether a message that is certainly not applied may be retried with a newer epoch. */
  boolean canChangeEpoch() {
    return false;
  }

  /** Throws, so that a caller who chooses sequences learns of it before sending a later one. */
  void refuseOversized(Failure failure, SendCallback callback, long tag) {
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
      Message message,
      SendCallback callback,
      long tag);
}
