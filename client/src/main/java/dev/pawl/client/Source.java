package dev.pawl.client;

import dev.pawl.protocol.Failure;
import org.jspecify.annotations.Nullable;

/** A sender of messages, usually to one stream. Its producer's lock guards all of its state. */
abstract sealed class Source
    permits EphemeralSource, NamedSource, IdempotentSource, SequencedSource {
  final Sender sender;
  final int streamId;

  /** Indexed by partition - 1, and filled on demand. */
  private final @Nullable Chain[] chains;

  /** See {@link StreamOwners}. It is boxed once, because it is a key for each message. */
  final Integer ownerId;

  Source(Sender sender, int streamId) {
    this.sender = sender;
    this.streamId = streamId;
    ownerId = sender.getOwnerId(streamId);
    chains = new Chain[sender.getPartitioner().partitionCount()];
  }

  Chain getChain(int partition) {
    Chain chain = chains[partition - 1];
    if (chain == null) {
      chain = createChain(partition);
      chains[partition - 1] = chain;
    }
    return chain;
  }

  abstract Chain createChain(int partition);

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
  void onBufferFull(Chain chain, long sequence) {}

  /** Learns that an appended message has ended without an acknowledgement. */
  void onFailure(DetachedMessage message) {}

  /** Ends a message at once, or appends it to {@code chain} with {@link Sender#append}. */
  abstract void admit(
      Chain chain, long sequence, int checksum, Message message, SendCallback callback, long tag);
}
