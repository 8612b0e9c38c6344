package dev.pawl.protocol.time;

import java.util.Arrays;

/** The buckets of a histogram of microseconds: eight for each power of two, up to two minutes. */
public final class DurationBuckets {
  public static final int COUNT = 200;

  private static final int STEP_BITS = 3;

  private DurationBuckets() {}

  public static int getIndex(long micros) {
    int shift = Math.max(0, Long.SIZE - 1 - STEP_BITS - Long.numberOfLeadingZeros(micros));
    return (int) Math.min(COUNT - 1, ((long) shift << STEP_BITS) + (micros >> shift));
  }

  /** Returns the upper bound of the bucket that holds the percentile, or 0 if all are empty. */
  public static long getPercentileMicros(long[] counts, double percentile) {
    long remaining = (long) Math.ceil(Arrays.stream(counts).sum() * percentile / 100);
    int index = 0;
    for (; remaining > 0; index++) {
      remaining -= counts[index];
    }
    int shift = Math.max(0, (index >> STEP_BITS) - 1);
    return (long) (index - (shift << STEP_BITS)) << shift;
  }
}
