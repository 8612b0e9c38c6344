package dev.pawl.engine.state;

/**
 * The bytes that the unflushed changes of one event loop's stored queues may take. A partition can
 * always use an equal share of the limit, so all together hold about twice the limit at most.
 */
public final class QueueBudget {
  private static final long MIN_LIMIT_BYTES = 4 << 20;

  /** A flush collects a partition's queues in one turn of the loop. */
  private static final long MAX_PARTITION_BYTES = 64 << 20;

  private final long limitBytes;
  private long usedBytes;
  private int partitionCount;

  /** The limit is a quarter of {@code instanceBudgetBytes}, and in addition to it. */
  public QueueBudget(long instanceBudgetBytes) {
    limitBytes = Math.max(MIN_LIMIT_BYTES, instanceBudgetBytes / 4);
  }

  void addPartitions(int count) {
    partitionCount += count;
  }

  void addBytes(long bytes) {
    usedBytes += bytes;
  }

  /** Returns whether a partition whose queues hold {@code unflushedBytes} must flush. */
  boolean isExceededBy(long unflushedBytes) {
    return unflushedBytes > MAX_PARTITION_BYTES
        || (usedBytes > limitBytes && unflushedBytes * partitionCount > limitBytes);
  }
}
