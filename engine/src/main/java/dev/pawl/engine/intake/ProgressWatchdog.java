package dev.pawl.engine.intake;

import java.util.concurrent.TimeUnit;

/**
 * Detects a leader whose messages keep timing out in their queues while it applies none, whatever
 * the cause. The result outlasts the term, so that the leadership does not return at once.
 */
final class ProgressWatchdog {
  /** For how long messages must time out. The first has waited for 5 s before that. */
  private static final long DETECTION_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** Timeouts that are further apart count as unrelated, and a result expires after this. */
  private static final long EXPIRY_NANOS = TimeUnit.SECONDS.toNanos(30);

  private boolean hasTimeout;
  private long firstTimeoutNanos;
  private long lastTimeoutNanos;

  void onMessageApplied() {
    hasTimeout = false;
  }

  /** Reports a message that has waited in vain, though not for its tenant's quota or a deploy. */
  void onMessageTimeout(long nowNanos) {
    if (!hasRecentTimeout(nowNanos)) {
      hasTimeout = true;
      firstTimeoutNanos = nowNanos;
    }
    lastTimeoutNanos = nowNanos;
  }

  boolean isStuck(long nowNanos) {
    return hasRecentTimeout(nowNanos) && lastTimeoutNanos - firstTimeoutNanos >= DETECTION_NANOS;
  }

  private boolean hasRecentTimeout(long nowNanos) {
    return hasTimeout && nowNanos - lastTimeoutNanos < EXPIRY_NANOS;
  }
}
