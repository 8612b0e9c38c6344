package dev.pawl.client;

/**
 * Bounds the memory of the outputs that an {@link OutputConsumer} holds, from their arrival until
 * the poll after the one that returned them. A refused page is discarded, and read again later.
 */
public interface PageBudget {
  /** Leaves the consumer's own bound of one page for each partition. */
  PageBudget UNLIMITED = (heldBytes, pageBytes) -> true;

  /** Charges a page to a consumer that already holds {@code heldBytes}. It must not block. */
  boolean tryAcquire(long heldBytes, long pageBytes);

  default void release(long sizeBytes) {}

  /** Consumers of one owner share its turns among the reads of an {@link OutputWatcher}. */
  default int getOwnerId() {
    return 0;
  }
}
