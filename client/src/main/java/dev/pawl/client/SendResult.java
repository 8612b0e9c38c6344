package dev.pawl.client;

import dev.pawl.client.internal.message.BatchResult;
import dev.pawl.client.internal.message.SendOutcome;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Failure;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The end of a send.
 *
 * @param failure the cause, unless the message is acknowledged. Its code is {@link
 *     ErrorCode#OUTCOME_UNKNOWN} if the status is {@link SendStatus#UNKNOWN}
 */
public record SendResult(SendStatus status, @Nullable Failure failure) {
  /** The callback that is its own send's future. */
  static final class SendFuture extends CompletableFuture<SendResult> implements SendCallback {
    @Override
    public void onComplete(long tag, SendStatus status, @Nullable Failure failure) {
      complete(new SendResult(status, failure));
    }
  }

  private static final SendResult APPLIED = new SendResult(SendStatus.APPLIED, null);

  static List<SendResult> convertAll(List<BatchResult> results) {
    return results.stream()
        .map(
            result ->
                result.outcome() == SendOutcome.APPLIED
                    ? APPLIED
                    : new SendResult(SendStatus.of(result.outcome()), result.failure()))
        .toList();
  }

  public boolean isAcknowledged() {
    return status.isAcknowledged();
  }
}
