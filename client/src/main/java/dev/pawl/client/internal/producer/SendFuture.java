package dev.pawl.client.internal.producer;

import dev.pawl.client.SendCallback;
import dev.pawl.client.SendResult;
import dev.pawl.client.SendStatus;
import dev.pawl.protocol.Failure;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The callback that is its own send's future. */
public final class SendFuture extends CompletableFuture<SendResult> implements SendCallback {
  @Override
  public void onComplete(long tag, SendStatus status, @Nullable Failure failure) {
    complete(new SendResult(status, failure));
  }
}
