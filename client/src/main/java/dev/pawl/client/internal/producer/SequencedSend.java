package dev.pawl.client.internal.producer;

import static java.util.Objects.requireNonNull;

import dev.pawl.client.internal.message.SendListener;
import dev.pawl.client.internal.message.SendOutcome;
import dev.pawl.client.internal.transport.Retries;
import dev.pawl.client.internal.transport.StreamCache;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.Sources;
import dev.pawl.protocol.frames.OrderTag;
import org.jspecify.annotations.Nullable;

/**
 * One message of a {@code SequencedSource}. It stands in for the caller's callback while the
 * message is pending, so that batches need no further field. The producer's lock guards it.
 */
public final class SequencedSend implements SendListener {
  /** The messages of one key, whose order does not depend on that of other keys. */
  static final class Key {
    long lastSequence = Sources.NO_SEQUENCE;

    /** The sequence epoch of the last and of the highest sequence. */
    long sequenceEpoch;

    /**
     * Means nothing without a last sequence, but must then differ from {@link Sources#NO_EPOCH}.
     */
    long highestSequence;

    int pendingCount;

    /** The {@link OrderTag} position of the next message. */
    long nextPosition;

    /** The highest position that a partition has verified and answered. */
    long answeredPosition;

    /** Of the earliest message that failed. */
    long failedOrdinal = Long.MAX_VALUE;

    @Nullable Failure failure;

    Key(int firstPosition) {
      nextPosition = firstPosition;
      answeredPosition = nextPosition - 1;
    }

    Failure describeForLaterMessage() {
      Failure cause = requireNonNull(failure);
      return Failure.of(
          Retries.isIndefinite(cause.code()) ? ErrorCode.UNAVAILABLE : cause.code(),
          "an earlier message of this key failed: " + cause.message());
    }
  }

  final int streamId;
  final long keyHash;
  public final int partition;
  final long sequenceEpoch;

  /** See {@link StreamCache}. */
  final Integer ownerId;

  private final SequencedSourceState source;
  final SendListener callback;

  /** Rises in the order of sending, which a key's sequences need not. */
  long ordinal;

  /** See {@link OrderTag}. */
  long position;

  long previousSequenceEpoch;

  /** Null until the message is appended to a source partition. */
  @Nullable Key key;

  SequencedSend(
      SequencedSourceState source,
      int streamId,
      long keyHash,
      int partition,
      long sequenceEpoch,
      SendListener callback) {
    this.sequenceEpoch = sequenceEpoch;
    this.source = source;
    this.streamId = streamId;
    this.keyHash = keyHash;
    this.partition = partition;
    ownerId = source.sender.getOwnerId(streamId);
    this.callback = callback;
  }

  /** Returns the tag for the next attempt of this message, which must be in a source partition. */
  int createOrderTag() {
    return OrderTag.encodeTag(position, requireNonNull(key).answeredPosition < position - 2);
  }

  /** Returns this message's failure if an earlier message of its key has failed, or else null. */
  @Nullable Failure findEarlierFailure() {
    return key != null && key.failedOrdinal < ordinal ? key.describeForLaterMessage() : null;
  }

  /**
   * A node of release 0.2.0 takes a message with a sequence epoch for one with a negative sequence.
   */
  static Failure explainRefusal(Failure failure) {
    return failure.code() == ErrorCode.INVALID_ARGUMENT
            && failure.message().startsWith("sequence -")
        ? Sources.SEQUENCE_EPOCH_UNSUPPORTED
        : failure;
  }

  /** Ends the message, and returns the caller's callback. */
  SendListener end(@Nullable Failure failure) {
    if (key != null) {
      source.onEnded(this, key, failure);
    }
    return callback;
  }

  @Override
  public void onOutcome(long tag, SendOutcome status, @Nullable Failure failure) {
    callback.onOutcome(tag, status, failure);
  }
}
