package dev.pawl.engine.state.memory;

/**
 * The bytes that the unflushed changes of one event loop's stored queues may take. A partition can
 * always use an equal share of the limit, and waits for its flush once all together hold twice the
 * limit. One entry may exceed a share by far, so at three times the limit all partitions wait.
 *
 * <p>Beyond the limit, it first borrows memory that the instances do not use, since an output that
 * is consumed before the next flush never reaches the store. Those bytes count toward the
 * instances' budget alone.
 */
public final class QueueBudget {
  public static final int FULL_FACTOR = 3;

  public static final long MIN_LIMIT_BYTES = 4 << 20;

  /** A flush collects a partition's queues in one turn of the loop. */
  private static final long MAX_PARTITION_BYTES = 64 << 20;

  private final long limitBytes;
  private final MemoryBudget instanceBudget;
  private long borrowedBytes;
  private long usedBytes;
  private long flushingBytes;
  private int partitionCount;

  public QueueBudget(long limitBytes, MemoryBudget instanceBudget) {
    this.instanceBudget = instanceBudget;
    this.limitBytes = Math.max(MIN_LIMIT_BYTES, limitBytes);
  }

  /** Returns whether even a partition that holds less than its share must add no more. */
  public boolean isFull() {
    return getHeldBytes() > FULL_FACTOR * limitBytes;
  }

  /** Returns the bytes that are not borrowed. */
  public long getHeldBytes() {
    return usedBytes + flushingBytes - borrowedBytes;
  }

  public void addPartitions(int count) {
    partitionCount += count;
  }

  /** Counts changes that no flush has collected, and those that flushes in progress have. */
  public void addBytes(long unflushedChange, long flushingChange) {
    usedBytes += unflushedChange;
    flushingBytes += flushingChange;
    long change = Math.max(0, usedBytes + flushingBytes - limitBytes) - borrowedBytes;
    if (change != 0) {
      change = Math.min(change, instanceBudget.getLendableBytes(borrowedBytes));
      borrowedBytes += change;
      instanceBudget.add(change);
    }
  }

  /** Returns whether a partition whose queues hold {@code heldBytes} must add no more. */
  public boolean isExhaustedBy(long heldBytes) {
    return getHeldBytes() > 2 * limitBytes && heldBytes * partitionCount > limitBytes;
  }

  /** Returns whether tenants that write little may go on, even if the budget is exhausted. */
  public boolean hasReserve() {
    return getHeldBytes() - 2 * limitBytes < Math.max(MIN_LIMIT_BYTES, limitBytes / 8);
  }

  /** Returns whether a partition whose queues hold {@code unflushedBytes} must flush. */
  public boolean isExceededBy(long unflushedBytes) {
    long keptBytes = instanceBudget.isExceeded() ? 0 : borrowedBytes;
    return unflushedBytes > MAX_PARTITION_BYTES
        || (usedBytes > limitBytes + keptBytes && unflushedBytes * partitionCount > limitBytes);
  }
}
