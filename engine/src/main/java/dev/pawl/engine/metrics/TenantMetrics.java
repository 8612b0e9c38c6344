package dev.pawl.engine.metrics;

import dev.pawl.protocol.Failure;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * What one event loop has done for one tenant, as a leader.
 *
 * @param lastCause the last rejection, retried or not, of a message that followed no rejected one
 */
public record TenantMetrics(
    Counter applied,
    Counter duplicates,
    Counter refusals,
    Counter retries,
    Counter traps,
    Counter fuel,
    AtomicReference<@Nullable Refusal> lastRefusal,
    AtomicReference<@Nullable Refusal> lastCause) {
  /** {@code timeNanos} is from the monotonic clock. */
  public record Refusal(Failure failure, long timeNanos) {}

  TenantMetrics() {
    this(
        new Counter(),
        new Counter(),
        new Counter(),
        new Counter(),
        new Counter(),
        new Counter(),
        new AtomicReference<>(),
        new AtomicReference<>());
  }
}
