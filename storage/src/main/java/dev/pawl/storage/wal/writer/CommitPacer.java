package dev.pawl.storage.wal.writer;

import java.time.Duration;

/**
 * Spaces the commits of a loaded WAL. A commit costs an fsync, padding and a wake-up of each loop
 * whatever its size, so the interval grows with the write rate, from zero on an idle node. Writer
 * thread only.
 */
final class CommitPacer {
  static final Duration MAX_INTERVAL = Duration.ofMillis(4);

  /** The write rate at which the interval reaches its maximum. */
  private static final double FULL_BYTES_PER_SECOND = 8 << 20;

  /** The time constant of the write rate's moving average. */
  private static final double AVERAGING_SECONDS = 0.1;

  private double bytesPerSecond;
  private long lastStartNanos;
  private long intervalNanos;

  CommitPacer(long nowNanos) {
    lastStartNanos = nowNanos;
  }

  /**
   * No delay follows a commit of a single record: its sender may be waiting for it, and then no
   * other record would share the next commit.
   */
  void recordCommit(long startNanos, int recordCount, long sizeBytes) {
    bytesPerSecond *= StrictMath.exp((lastStartNanos - startNanos) / 1e9 / AVERAGING_SECONDS);
    double load = Math.min(1, bytesPerSecond / FULL_BYTES_PER_SECOND);
    intervalNanos = recordCount > 1 ? (long) (load * MAX_INTERVAL.toNanos()) : 0;
    bytesPerSecond += sizeBytes / AVERAGING_SECONDS;
    lastStartNanos = startNanos;
  }

  /** Returns how long to wait before the next commit. */
  Duration getDelay(long nowNanos) {
    return Duration.ofNanos(Math.max(0, lastStartNanos + intervalNanos - nowNanos));
  }
}
