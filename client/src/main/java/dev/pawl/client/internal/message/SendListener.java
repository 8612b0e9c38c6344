package dev.pawl.client.internal.message;

import dev.pawl.protocol.Failure;
import org.jspecify.annotations.Nullable;

/** What the sender calls of a {@code SendCallback}. */
public interface SendListener {
  void onOutcome(long tag, SendOutcome outcome, @Nullable Failure failure);

  default void onBatchEnd() {}
}
