package dev.pawl.client.internal.consumer;

import dev.pawl.client.internal.transport.Threads;
import java.time.Duration;

/** Spaces the reads of a reader that has caught up with every partition. */
public final class ReadPacer {
  public static final int LONG_POLL_MILLIS = 5000;
  public static final Duration LONG_POLL_TIMEOUT = Duration.ofMillis(3L * LONG_POLL_MILLIS);
  public static final int MAX_INTERVAL_MILLIS = 100;

  /** The total rate over all partitions, as far as {@link #MAX_INTERVAL_MILLIS} allows. */
  private static final int TARGET_READS_PER_SECOND = 1500;

  private final int intervalMillis;

  public ReadPacer(int partitionCount) {
    intervalMillis =
        Math.min(MAX_INTERVAL_MILLIS, 1 + partitionCount * 1000 / TARGET_READS_PER_SECOND);
  }

  /** All partitions are read at the same times, so that their requests share socket writes. */
  public long getDelayMillis(long lastStartMillis) {
    return (lastStartMillis / intervalMillis + 1) * intervalMillis - Threads.getMonotonicMillis();
  }
}
