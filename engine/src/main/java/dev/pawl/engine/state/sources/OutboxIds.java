package dev.pawl.engine.state.sources;

/** The source ids of forwarded messages, and the ids of their receipts. */
public final class OutboxIds {
  /** Stands for every partition in a mark or a {@linkplain #getReceiptId receipt}. */
  public static final int ANY_PARTITION = 0;

  /**
   * The position of the marks and receipts that a restore leaves, which are of {@link
   * #ANY_PARTITION}. No message has it.
   */
  public static final long RESTORED_POSITION = 0;

  private static final int PARTITION_BITS = 20;
  private static final int RECEIPT_BIT = 1 << (PARTITION_BITS - 1);

  private OutboxIds() {}

  /** Returns the id, within the cluster, of a stream's outbox in a partition. */
  public static long getOutboxId(int streamId, int partition) {
    return (long) streamId << PARTITION_BITS | partition;
  }

  /**
   * Returns the id of a <em>receipt</em>: the sender's counterpart to a mark of forwarded messages,
   * which holds the position at which a destination has applied the last of them.
   */
  public static long getReceiptId(int destinationStreamId, int destinationPartition) {
    return getOutboxId(destinationStreamId, destinationPartition) | RECEIPT_BIT;
  }

  public static boolean isReceiptId(long id) {
    return (id & RECEIPT_BIT) != 0;
  }

  public static int getStreamId(long outboxId) {
    return (int) (outboxId >>> PARTITION_BITS);
  }

  public static int getPartition(long outboxId) {
    return (int) outboxId & (RECEIPT_BIT - 1);
  }
}
