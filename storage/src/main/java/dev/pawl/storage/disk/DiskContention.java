package dev.pawl.storage.disk;

import dev.pawl.protocol.time.Clock;
import java.time.Duration;

/**
 * Tells background writers to slow down while the WAL's commits take longer than usual. The usual
 * latency adapts, so a disk that stays slow does not starve flushes. While they are overdue, the
 * WAL yields instead. Thread-safe. See journal/saturated-disk.md.
 */
public final class DiskContention {
  private static final Duration MIN_HIGH_LATENCY = Duration.ofMillis(5);
  private static final Duration SAMPLE_LIFETIME = Duration.ofMillis(100);
  private static final Duration MAX_PAUSE = Duration.ofMillis(20);
  private static final double MAX_PAUSE_TO_WRITE_RATIO = 4;
  private static final int RECENT_COMMIT_COUNT = 4;
  private static final int USUAL_COMMIT_COUNT = 2048;

  private final Clock clock;
  private double recentNanos;
  private double usualNanos;
  private long lastSampleNanos;
  private volatile boolean isFlushOverdue;

  public DiskContention(Clock clock) {
    this.clock = clock;
  }

  public synchronized void recordCommit(long latencyNanos) {
    recentNanos += ((double) latencyNanos - recentNanos) / RECENT_COMMIT_COUNT;
    usualNanos += ((double) latencyNanos - usualNanos) / USUAL_COMMIT_COUNT;
    lastSampleNanos = clock.getMonotonicNanos();
  }

  /** Records whether the log has outgrown its window, because flushes are late. */
  public void setFlushOverdue(boolean isOverdue) {
    isFlushOverdue = isOverdue;
  }

  public boolean isFlushOverdue() {
    return isFlushOverdue;
  }

  /** Returns how long to pause after a background write that took {@code writeDuration}. */
  public synchronized Duration getPause(Duration writeDuration) {
    double ratio = recentNanos / Math.max((double) MIN_HIGH_LATENCY.toNanos(), 2 * usualNanos);
    if (ratio <= 1 || clock.getMonotonicNanos() - lastSampleNanos > SAMPLE_LIFETIME.toNanos()) {
      return Duration.ZERO;
    }
    double pauseNanos = Math.min(ratio, MAX_PAUSE_TO_WRITE_RATIO) * writeDuration.toNanos();
    return Duration.ofNanos(Math.min((long) pauseNanos, MAX_PAUSE.toNanos()));
  }
}
