package dev.pawl.client;

import dev.pawl.client.internal.transport.Retries;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.PawlException;
import org.jspecify.annotations.Nullable;

/**
 * The end of a send.
 *
 * @param failure the cause, unless the message is acknowledged. Its code is {@link
 *     ErrorCode#OUTCOME_UNKNOWN} if the status is {@link SendStatus#UNKNOWN}
 */
public record SendResult(SendStatus status, @Nullable Failure failure) {
  public static SendResult ofUnsent(PawlException cause) {
    return new SendResult(SendStatus.REJECTED, Retries.describeUnsent(cause));
  }

  public boolean isAcknowledged() {
    return status.isAcknowledged();
  }
}
