package dev.pawl.engine.quota;

import dev.pawl.engine.runtime.RefusalNotices;
import dev.pawl.protocol.NodeRequest.HoldTimers;
import dev.pawl.protocol.NodeRequest.RefusalScope;
import dev.pawl.protocol.PartitionRequest;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;

/**
 * Breaks the deadlock between forwarded messages, which wait for timers to free a quota, and those
 * timers, which wait for the messages because they may raise alerts.
 *
 * <p>The messages are acknowledged, so they go first and exceed the quota. For as long as that
 * <em>overdraft</em> lasts, every partition refuses the tenant's clients' messages that forward, so
 * it grows only by work that is already acknowledged.
 */
final class QuotaOverdrafts {
  /** The time that timers without an alert have to free the quota first. */
  private static final long DEADLOCK_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** Longer than the pause between two attempts to fire a timer. */
  private static final long DEFERRAL_EXPIRY_NANOS = TimeUnit.SECONDS.toNanos(45);

  private static final long POLL_INTERVAL_NANOS =
      TimeUnit.MILLISECONDS.toNanos(HoldTimers.INTERVAL_MILLIS);

  /** A period in which a hold has deferred due timers of one tenant. */
  private record Deferral(long firstNanos, long lastNanos) {}

  private final RefusalNotices notices;
  private final Map<Integer, Deferral> deferralsByTenantId = new TreeMap<>();
  private final Map<Integer, Long> lastUseNanosByTenantId = new TreeMap<>();
  private long nextPollNanos = Long.MIN_VALUE;

  QuotaOverdrafts(RefusalNotices notices) {
    this.notices = notices;
  }

  void onTimerDeferred(int tenantId, long nowNanos) {
    deferralsByTenantId.merge(
        tenantId,
        new Deferral(nowNanos, nowNanos),
        (earlier, _) -> new Deferral(earlier.firstNanos(), nowNanos));
  }

  /** Returns whether an acknowledged input may exceed the quota that its tenant has reached. */
  boolean tryOverdraw(int tenantId, long nowNanos) {
    Deferral deferral = deferralsByTenantId.get(tenantId);
    boolean isDeadlocked = deferral != null && nowNanos - deferral.firstNanos() >= DEADLOCK_NANOS;
    if (!isDeadlocked && !lastUseNanosByTenantId.containsKey(tenantId)) {
      return false;
    }
    if (lastUseNanosByTenantId.put(tenantId, nowNanos) == null) {
      nextPollNanos = Long.MIN_VALUE;
    }
    return true;
  }

  /**
   * Ends the unused overdrafts of tenants that fail {@code isOverQuota}, and reports the others.
   */
  void pollOverdrafts(IntPredicate isOverQuota, long nowNanos) {
    if (nowNanos < nextPollNanos) {
      return;
    }
    nextPollNanos = nowNanos + POLL_INTERVAL_NANOS;
    deferralsByTenantId.values().removeIf(it -> nowNanos - it.lastNanos() >= DEFERRAL_EXPIRY_NANOS);
    lastUseNanosByTenantId
        .entrySet()
        .removeIf(
            it -> nowNanos - it.getValue() > POLL_INTERVAL_NANOS && !isOverQuota.test(it.getKey()));
    for (int tenantId : lastUseNanosByTenantId.keySet()) {
      deferralsByTenantId.remove(tenantId);
      notices.reportScope(
          new RefusalScope(tenantId, PartitionRequest.ALL_STREAMS, 0, /* isOverdraft= */ true));
    }
  }
}
