package dev.pawl.control.service;

import dev.pawl.protocol.CatalogRequest;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.Principal;
import dev.pawl.protocol.time.Clock;
import dev.pawl.protocol.time.RateLimit;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Limits how fast each tenant's own tokens change the catalog, which every node logs and applies.
 * It runs on the control loop, and starts afresh in each term.
 */
final class ChangeLimiter {
  private static final int CHANGES_PER_SECOND = 2;
  private static final int BURST_CHANGES = 200;

  private final Clock clock;
  private final Map<Integer, RateLimit> limitsByTenantId = new HashMap<>();

  ChangeLimiter(Clock clock) {
    this.clock = clock;
  }

  /** Charges {@link CatalogRequest#getCost} to the token's tenant, or returns the refusal. */
  @Nullable Failure tryCharge(Principal principal, int cost) {
    if (cost == 0 || principal.tenantId() == Principal.ALL_TENANTS) {
      return null;
    }
    long nowNanos = clock.getMonotonicNanos();
    RateLimit limit =
        limitsByTenantId.computeIfAbsent(principal.tenantId(), _ -> createLimit(nowNanos));
    if (limit.tryCharge(cost, nowNanos)) {
      return null;
    }
    return Failure.of(
        ErrorCode.QUOTA_EXCEEDED,
        "the tenant has reached its limit of %d catalog changes per second, after a burst of %d; retry in %d s"
            .formatted(
                CHANGES_PER_SECOND,
                BURST_CHANGES,
                TimeUnit.NANOSECONDS.toSeconds(limit.getReadyNanos() - nowNanos) + 1));
  }

  private static RateLimit createLimit(long nowNanos) {
    var limit =
        new RateLimit(TimeUnit.SECONDS.toNanos(BURST_CHANGES / CHANGES_PER_SECOND), nowNanos);
    limit.setRate(CHANGES_PER_SECOND);
    return limit;
  }
}
