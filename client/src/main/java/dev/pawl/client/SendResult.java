package dev.pawl.client;

import dev.pawl.protocol.Failure;
import org.jspecify.annotations.Nullable;

/**
 * The end of a send.
 *
 * @param failure the cause, unless the message is acknowledged
 */
public record SendResult(SendStatus status, @Nullable Failure failure) {
  public boolean isAcknowledged() {
    return status.isAcknowledged();
  }
}
