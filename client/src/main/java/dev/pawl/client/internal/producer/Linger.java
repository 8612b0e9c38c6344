package dev.pawl.client.internal.producer;

import java.time.Duration;

/**
 * Sets the delay after each of a producer's transmissions, as the longer of two. One makes frames
 * large: it rises with the recent message rate, and with the number of partitions that share it.
 * The other bounds socket writes per second: it is proportional to the number of connections that
 * the transmission wrote to.
 */
final class Linger {
  // At the saturation rate, the first delay is proportional to the partition count, within bounds.
  private static final long DELAY_PER_PARTITION_NANOS = 100_000;
  private static final long MIN_BATCH_DELAY_NANOS = 2_000_000;
  private static final long MAX_BATCH_DELAY_NANOS = 4_000_000;
  private static final double SATURATION_MESSAGES_PER_SECOND = 10_000;

  private static final double HEAVY_LOAD_MESSAGES_PER_SECOND = 50_000;

  /** A write and its answer cost up to 100 µs of CPU between virtual machines. */
  private static final long DELAY_PER_WRITE_NANOS = 125_000;

  private static final long SAMPLE_INTERVAL_NANOS = 20_000_000;

  private final long maxDelayNanos;
  private long sampleStartNanos = System.nanoTime();
  private long sampleMessageCount;
  private double messagesPerSecond;

  Linger(Duration maxDelay) {
    maxDelayNanos = maxDelay.toNanos();
  }

  /** Returns whether the rate is so high that a send follows within microseconds. */
  boolean isHeavilyLoaded() {
    return messagesPerSecond >= HEAVY_LOAD_MESSAGES_PER_SECOND;
  }

  /** Records a transmission of {@code messageCount} new messages, and returns the next delay. */
  long computeDelayNanos(int messageCount, int partitionCount, int writeCount, long nowNanos) {
    sampleMessageCount += messageCount;
    long elapsedNanos = nowNanos - sampleStartNanos;
    if (elapsedNanos >= SAMPLE_INTERVAL_NANOS) {
      messagesPerSecond = sampleMessageCount * 1e9 / elapsedNanos;
      sampleStartNanos = nowNanos;
      sampleMessageCount = 0;
    }
    long saturatedDelayNanos =
        Math.max(
            MIN_BATCH_DELAY_NANOS,
            Math.min(MAX_BATCH_DELAY_NANOS, partitionCount * DELAY_PER_PARTITION_NANOS));
    long batchDelayNanos =
        (long)
            (saturatedDelayNanos * Math.min(1, messagesPerSecond / SATURATION_MESSAGES_PER_SECOND));
    return Math.min(maxDelayNanos, Math.max(batchDelayNanos, writeCount * DELAY_PER_WRITE_NANOS));
  }
}
