package dev.pawl.client;

import dev.pawl.client.SendResult.SendFuture;
import dev.pawl.client.internal.producer.EphemeralSourceState;
import java.util.concurrent.CompletableFuture;

/**
 * Sends messages to one stream, each exactly once and in order per key, for as long as this process
 * lives. It numbers them itself. Thread-safe.
 *
 * <p>When a message fails, so do the later ones for the same partition that are pending, or whose
 * send began before its callback. Then the source goes on by itself: sending a rejected message
 * again is always safe. Sending an {@link SendStatus#UNKNOWN} one again may apply it twice; a
 * {@link NamedSource} can repeat those too.
 */
public final class EphemeralSource {
  final EphemeralSourceState state;

  EphemeralSource(EphemeralSourceState state) {
    this.state = state;
  }

  /** Makes a failure reject all later messages for its partition, for a caller that stops then. */
  public void stopAtFailure() {
    state.stopAtFailure();
  }

  /** Like {@link #send(Message)}. */
  public CompletableFuture<SendResult> send(String key, byte[] payload) {
    return send(Message.of(key, payload));
  }

  /**
   * Sends a message, and first waits if this source's share of the buffer is full. The future
   * completes on the producer's thread, and never exceptionally.
   */
  public CompletableFuture<SendResult> send(Message message) {
    SendFuture future = new SendFuture();
    send(message, future, 0);
    return future;
  }

  /** Sends without allocating, and first waits if this source's share of the buffer is full. */
  public void send(Message message, SendCallback callback, long tag) {
    state.sender.submit(
        state, state.getKnownFailureCount(), 0, message, callback, tag, /* mayBlock= */ true);
  }

  /** Sends without allocating or waiting. Returns false, with no effect, if the share is full. */
  public boolean trySend(Message message, SendCallback callback, long tag) {
    return state.sender.submit(
        state, state.getKnownFailureCount(), 0, message, callback, tag, /* mayBlock= */ false);
  }
}
