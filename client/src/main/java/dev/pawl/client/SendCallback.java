package dev.pawl.client;

import dev.pawl.client.internal.message.SendListener;
import dev.pawl.client.internal.message.SendOutcome;
import dev.pawl.protocol.Failure;
import org.jspecify.annotations.Nullable;

/** Learns how sends end. One callback can serve every send, which it tells apart by their tags. */
@FunctionalInterface
public interface SendCallback extends SendListener {
  /**
   * Runs once per send, on the producer's thread, which it must not block.
   *
   * @param failure the cause, unless the message is acknowledged
   */
  void onComplete(long tag, SendStatus status, @Nullable Failure failure);

  /**
   * Runs after each series of consecutive {@link #onComplete} calls of this callback, on the same
   * thread. Work that they can share belongs here, such as a clock reading or a volatile write.
   */
  @Override
  default void onBatchEnd() {}

  /** For the producer only: it calls {@link #onComplete}. */
  @Override
  default void onOutcome(long tag, SendOutcome outcome, @Nullable Failure failure) {
    onComplete(tag, SendStatus.of(outcome), failure);
  }
}
