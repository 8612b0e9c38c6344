package dev.pawl.engine.state.memory;

/**
 * The bytes that the unflushed changes of one event loop's stored queues may take. A partition can
 * always use an equal share of the limit, and waits for its flush once all together hold twice the
 * limit. One entry may exceed a share by far, so at three times the limit all partitions wait.
 */
public final class QueueBudget {
  public static final int FULL_FACTOR = 3;

  public static final long MIN_LIMIT_BYTES = 4 << 20;

  /** A flush collects a partition's queues in one turn of the loop. */
  private static final long MAX_PARTITION_BYTES = 64 << 20;

  private final long limitBytes;
  private long usedBytes;
  private long flushingBytes;
  private int partitionCount;

  public QueueBudget(long limitBytes) {
    this.limitBytes = Math.max(MIN_LIMIT_BYTES, limitBytes);
  }

  /** Returns whether even a partition that holds less than its share must add no more. */
  public boolean isFull() {
    return usedBytes + flushingBytes > FULL_FACTOR * limitBytes;
  }

  public long getHeldBytes() {
    return usedBytes + flushingBytes;
  }

  public void addPartitions(int count) {
    partitionCount += count;
  }

  public void addBytes(long bytes) {
    usedBytes += bytes;
  }

  public void addFlushingBytes(long bytes) {
    flushingBytes += bytes;
  }

  /** Returns whether a partition whose queues hold {@code heldBytes} must add no more. */
  public boolean isExhaustedBy(long heldBytes) {
    return usedBytes + flushingBytes > 2 * limitBytes && heldBytes * partitionCount > limitBytes;
  }

  /** Returns whether tenants that write little may go on, even if the budget is exhausted. */
  public boolean hasReserve() {
    return usedBytes + flushingBytes - 2 * limitBytes < Math.max(MIN_LIMIT_BYTES, limitBytes / 8);
  }

  /** Returns whether a partition whose queues hold {@code unflushedBytes} must flush. */
  public boolean isExceededBy(long unflushedBytes) {
    return unflushedBytes > MAX_PARTITION_BYTES
        || (usedBytes > limitBytes && unflushedBytes * partitionCount > limitBytes);
  }
}
