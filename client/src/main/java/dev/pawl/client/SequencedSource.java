package dev.pawl.client;

import dev.pawl.client.SendResult.SendFuture;
import dev.pawl.client.internal.producer.SequencedSourceState;
import dev.pawl.protocol.ErrorCode;
import java.util.concurrent.CompletableFuture;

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
public final class SequencedSource {
  final SequencedSourceState state;

  SequencedSource(SequencedSourceState state) {
    this.state = state;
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
    state.submit(streamId, sequenceEpoch, sequence, message, callback, tag, /* mayBlock= */ true);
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
    return state.submit(
        streamId, sequenceEpoch, sequence, message, callback, tag, /* mayBlock= */ false);
  }
}
