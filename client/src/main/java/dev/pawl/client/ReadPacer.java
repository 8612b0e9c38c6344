package dev.pawl.client;

import java.time.Duration;

/** Spaces the reads of a reader that has caught up with every partition. */
final class ReadPacer {
  static final int LONG_POLL_MILLIS = 5000;
  static final Duration LONG_POLL_TIMEOUT = Duration.ofMillis(3L * LONG_POLL_MILLIS);
  static final int MAX_INTERVAL_MILLIS = 100;

  /** The total rate over all partitions, as far as {@link #MAX_INTERVAL_MILLIS} allows. */
  private static final int TARGET_READS_PER_SECOND = 1500;

  private final int intervalMillis;

  ReadPacer(int partitionCount) {
    intervalMillis =
        Math.min(MAX_INTERVAL_MILLIS, 1 + partitionCount * 1000 / TARGET_READS_PER_SECOND);
  }

  /** All partitions are read at the same times, so that their requests share socket writes. */
  long getDelayMillis(long lastStartMillis) {
    return (lastStartMillis / intervalMillis + 1) * intervalMillis - Threads.getMonotonicMillis();
  }
}
