package dev.pawl.client;

import dev.pawl.protocol.Failure;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The callback that is its own send's future. */
final class SendFuture extends CompletableFuture<SendResult> implements SendCallback {
  @Override
  public void onComplete(long tag, SendStatus status, @Nullable Failure failure) {
    complete(new SendResult(status, failure));
  }
}
