package dev.pawl.client;

import java.time.Duration;

/**
 * Sets the delay between a producer's transmissions from its recent message rate: none when it is
 * nearly idle, rising to the maximum at {@link #SATURATION_MESSAGES_PER_SECOND}.
 */
final class Linger {
  private static final double SATURATION_MESSAGES_PER_SECOND = 100_000;
  private static final double HEAVY_LOAD = 0.8;
  private static final long SAMPLE_INTERVAL_NANOS = 20_000_000;

  /** A shorter sleep is not worth its system call. */
  private static final long MIN_DELAY_NANOS = 100_000;

  private final long maxDelayNanos;
  private long sampleStartNanos = System.nanoTime();
  private long sampleMessageCount;
  private double load;

  Linger(Duration maxDelay) {
    maxDelayNanos = maxDelay.toNanos();
  }

  /** Returns whether the rate is high enough for the delay to be near its maximum. */
  boolean isHeavilyLoaded() {
    return load >= HEAVY_LOAD;
  }

  /** Records a transmission of {@code messageCount} new messages, and returns the next delay. */
  long computeDelayNanos(int messageCount, long nowNanos) {
    sampleMessageCount += messageCount;
    long elapsedNanos = nowNanos - sampleStartNanos;
    if (elapsedNanos >= SAMPLE_INTERVAL_NANOS) {
      load = sampleMessageCount * 1e9 / elapsedNanos / SATURATION_MESSAGES_PER_SECOND;

      sampleStartNanos = nowNanos;
      sampleMessageCount = 0;
    }
    long delayNanos = (long) (maxDelayNanos * Math.min(1, load));
    return delayNanos < MIN_DELAY_NANOS ? 0 : delayNanos;
  }
}
