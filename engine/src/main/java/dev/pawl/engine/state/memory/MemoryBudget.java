package dev.pawl.engine.state.memory;

import dev.pawl.engine.state.instances.ColdDeltas;

/** The bytes that the instances of one event loop's partitions may take. */
public final class MemoryBudget {
  private static final long MIN_OVERSHOOT_BYTES = 4 << 20;
  private static final long MIN_COLD_DELTA_BYTES = 16 << 10;

  private static final long MIN_DISPLACED_LIMIT_BYTES = 4 << 20;

  /** What instances may take, with overshoot and reserve, however much other data is resident. */
  public static final long MIN_BYTES = MIN_DISPLACED_LIMIT_BYTES + 2 * MIN_OVERSHOOT_BYTES;

  private final long configuredLimitBytes;
  private long limitBytes;
  private long usedBytes;
  private long coldDeltaBytes;

  public MemoryBudget(long limitBytes) {
    configuredLimitBytes = limitBytes;
    this.limitBytes = limitBytes;
  }

  /** Returns the limit that, with its overshoot and reserve, takes {@code availableBytes}. */
  public static long computeLimitBytes(long availableBytes) {
    return availableBytes / (32 + 8 + 1) * 32;
  }

  /** Lowers the limit while other resident data leaves only {@code availableBytes} to instances. */
  public void setAvailableBytes(long availableBytes) {
    limitBytes =
        Math.min(
            configuredLimitBytes,
            Math.max(computeLimitBytes(availableBytes), MIN_DISPLACED_LIMIT_BYTES));
  }

  public void add(long bytes) {
    usedBytes += bytes;
  }

  /** Counts {@link ColdDeltas}, which may take up to half of the limit. */
  public void addColdDeltaBytes(long bytes) {
    coldDeltaBytes += bytes;
    usedBytes += bytes;
  }

  public boolean hasRoomForColdDeltas() {
    return coldDeltaBytes < getMaxColdDeltaBytes();
  }

  public boolean needsColdDeltaFlush() {
    return coldDeltaBytes > getMaxColdDeltaBytes() / 2;
  }

  private long getMaxColdDeltaBytes() {
    return Math.max(MIN_COLD_DELTA_BYTES, limitBytes / 2);
  }

  public long getUsedBytes() {
    return usedBytes;
  }

  /** Returns whether instances should be evicted. */
  public boolean isExceeded() {
    return usedBytes > limitBytes;
  }

  /** Returns whether flushes and eviction have fallen so far behind that intake must wait. */
  public boolean isExhausted() {
    return getExcessBytes() > 0;
  }

  /** Returns whether tenants that write little may go on, even if the budget is exhausted. */
  public boolean hasReserve() {
    return getExcessBytes() < Math.max(MIN_OVERSHOOT_BYTES, limitBytes / 32);
  }

  private long getExcessBytes() {
    return usedBytes - limitBytes - Math.max(MIN_OVERSHOOT_BYTES, limitBytes / 4);
  }

  /** Returns how much more a {@link QueueBudget} that has {@code borrowedBytes} may borrow. */
  long getLendableBytes(long borrowedBytes) {
    long maxBytes = limitBytes / 4;
    return Math.max(0, Math.min(maxBytes - borrowedBytes, limitBytes - maxBytes - usedBytes));
  }

  /** Returns whether there is room to load instances that no request needs yet. */
  public boolean hasRoomToWarm() {
    return usedBytes < limitBytes - limitBytes / 8;
  }
}
