package dev.pawl.engine.state.memory;

import org.jspecify.annotations.Nullable;

/** Remembers the last two tenants that a pool refused, for holders that can yield. Thread-safe. */
public final class PoolWaiters {
  /** A waiting request retries several times within this. */
  public static final long WAIT_NANOS = 1_000_000_000;

  private record Refusal(int tenantId, long nanos) {}

  private @Nullable Refusal lastRefusal;
  private @Nullable Refusal otherTenantRefusal;

  public synchronized void recordRefusal(int tenantId, long nowNanos) {
    if (lastRefusal != null && lastRefusal.tenantId() != tenantId) {
      otherTenantRefusal = lastRefusal;
    }
    lastRefusal = new Refusal(tenantId, nowNanos);
  }

  public synchronized boolean isOtherTenantWaiting(int tenantId, long nowNanos) {
    Refusal refusal =
        lastRefusal != null && lastRefusal.tenantId() == tenantId
            ? otherTenantRefusal
            : lastRefusal;
    return refusal != null && nowNanos - refusal.nanos() < WAIT_NANOS;
  }
}
