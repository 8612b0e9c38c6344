package dev.pawl.client;

import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.PartitionRequest;
import dev.pawl.protocol.Sources;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Sends messages that the caller numbers within their stream and key, such as by a device's
 * counter. Each sequence applies once, whichever client repeats it and however late. Sequences may
 * come in any order. A counter that restarts needs a new <em>sequence epoch</em>, such as a boot
 * count, which is part of the identity. Thread-safe.
 *
 * <p>A source can serve any number of streams. Partitions store nothing for it, so one for each
 * request is cheap. It applies a key's messages in the order of sending.
 *
 * <p>When a message fails, so does every later one of its key through this source, and no other.
 * Send them again through a new source, which is safe also after {@link SendStatus#UNKNOWN}. The
 * exceptions are {@link ErrorCode#SEQUENCE_EXPIRED} and {@link ErrorCode#SOURCE_MISMATCH}, which
 * are final and hold up no other message.
 */
public final class SequencedSource extends Source {
  /** Bounds the memory for failed keys at about 10 MB. */
  static final int MAX_FAILED_KEY_COUNT = 100_000;

  private static final Failure TOO_MANY_FAILED_KEYS =
      Failure.of(
          ErrorCode.OUT_OF_ORDER,
          "messages of more than "
              + MAX_FAILED_KEY_COUNT
              + " keys of this source have failed; create another source");

  /** The keys that have pending or failed messages. Two keys with one hash would share an order. */
  private final Map<Long, SequencedSend.Key> keysByHash = new HashMap<>();

  private int failedKeyCount;

  SequencedSource(Sender sender) {
    super(sender, PartitionRequest.ALL_STREAMS);
  }

  /**
   * Sends a message, and first waits if this source's share of the buffer is full. The future
   * completes on the producer's thread, and never exceptionally.
   *
   * @throws IllegalArgumentException if {@code sequence} is negative
   */
  public CompletableFuture<SendResult> send(int streamId, long sequence, Message message) {
    return send(streamId, 0, sequence, message);
  }

  /** Like {@link #send(int, long, Message)}, whose {@code sequenceEpoch} is 0. */
  public CompletableFuture<SendResult> send(
      int streamId, long sequenceEpoch, long sequence, Message message) {
    SendFuture future = new SendFuture();
    send(streamId, sequenceEpoch, sequence, message, future, 0);
    return future;
  }

  /** Like {@link #send(int, long, Message)}, with a callback instead of a future. */
  public void send(int streamId, long sequence, Message message, SendCallback callback, long tag) {
    send(streamId, 0, sequence, message, callback, tag);
  }

  public void send(
      int streamId,
      long sequenceEpoch,
      long sequence,
      Message message,
      SendCallback callback,
      long tag) {
    submit(streamId, sequenceEpoch, sequence, message, callback, tag, /* mayBlock= */ true);
  }

  /** Sends without waiting. Returns false, with no effect, if the share is full. */
  public boolean trySend(
      int streamId, long sequence, Message message, SendCallback callback, long tag) {
    return trySend(streamId, 0, sequence, message, callback, tag);
  }

  public boolean trySend(
      int streamId,
      long sequenceEpoch,
      long sequence,
      Message message,
      SendCallback callback,
      long tag) {
    return submit(streamId, sequenceEpoch, sequence, message, callback, tag, /* mayBlock= */ false);
  }

  private boolean submit(
      int streamId,
      long sequenceEpoch,
      long sequence,
      Message message,
      SendCallback callback,
      long tag,
      boolean mayBlock) {
    SequencedSend send = createSend(streamId, sequenceEpoch, sequence, message, callback);
    return sender.submit(this, getPartition(send), sequence, 0, message, send, tag, mayBlock);
  }

  SequencedSend createSend(
      int streamId, long sequenceEpoch, long sequence, Message message, SendCallback callback) {
    if (sequence < 0 || sequenceEpoch < 0) {
      throw new IllegalArgumentException(
          "sequence " + sequence + " and sequenceEpoch " + sequenceEpoch + " must not be negative");
    }
    long keyHash = message.computeKeyHash(sender.getPartitioner(), streamId);
    return new SequencedSend(this, streamId, keyHash, sequenceEpoch, callback);
  }

  int getPartition(SequencedSend send) {
    return sender.getPartitioner().getPartition(send.keyHash);
  }

  @Override
  Chain createChain(int partition) {
    return new Chain(this, partition, Sources.SEQUENCED_ID, Sources.NO_SEQUENCE);
  }

  @Override
  void admit(
      Chain chain, long sequence, int checksum, Message message, SendCallback callback, long tag) {
    SequencedSend send = (SequencedSend) callback;
    if (failedKeyCount > MAX_FAILED_KEY_COUNT) {
      sender.complete(send, tag, SendStatus.REJECTED, TOO_MANY_FAILED_KEYS);
      return;
    }
    SequencedSend.Key key =
        keysByHash.computeIfAbsent(
            send.keyHash, hash -> new SequencedSend.Key((int) sender.createRandomBits()));
    if (key.failure != null) {
      sender.complete(send, tag, SendStatus.REJECTED, key.describeForLaterMessage());
      return;
    }
    send.key = key;
    send.ordinal = sender.createSequence();
    send.position = key.nextPosition++;
    send.previousSequenceEpoch = key.sequenceEpoch;
    key.pendingCount++;
    sender.append(
        chain,
        send.streamId,
        key.highestSequence,
        key.lastSequence,
        sequence,
        send.createOrderTag(),
        message,
        send,
        tag);
    key.lastSequence = sequence;
    key.highestSequence =
        send.sequenceEpoch == key.sequenceEpoch
            ? Math.max(key.highestSequence, sequence)
            : sequence;
    key.sequenceEpoch = send.sequenceEpoch;
  }

  @Override
  void refuseOversized(Failure failure, SendCallback callback, long tag) {
    sender.complete(callback, tag, SendStatus.REJECTED, failure);
  }

  /** Learns that a message of {@code key} that was appended to a chain has ended. */
  void onEnded(SequencedSend send, SequencedSend.Key key, @Nullable Failure failure) {
    if (failure == null
        || failure.code() == ErrorCode.SEQUENCE_EXPIRED
        || failure.code() == ErrorCode.SOURCE_MISMATCH) {
      key.answeredPosition = Math.max(key.answeredPosition, send.position);
    } else if (send.ordinal < key.failedOrdinal) {
      failedKeyCount += key.failure == null ? 1 : 0;
      key.failure = failure;
      key.failedOrdinal = send.ordinal;
    }
    if (--key.pendingCount == 0 && key.failure == null) {
      keysByHash.remove(send.keyHash);
    }
  }
}
