package dev.pawl.server.heap;

/** Asks for a collection of the old generation once it has grown by a quarter since the last. */
final class CollectionTrigger {
  static final long MIN_GROWTH_BYTES = 256 << 20;
  private static final int GROWTH_DIVISOR = 4;

  /** Estimates the live bytes. G1 frees memory in steps, long after it has marked. */
  private long lowestUsedBytes;

  /** Takes the old generation's present size, and returns whether to start a collection. */
  boolean pollCollection(long usedBytes) {
    long allowedBytes = Math.max(MIN_GROWTH_BYTES, lowestUsedBytes / GROWTH_DIVISOR);
    boolean isDue = usedBytes > lowestUsedBytes + allowedBytes;
    lowestUsedBytes = isDue ? usedBytes : Math.min(lowestUsedBytes, usedBytes);
    return isDue;
  }
}
