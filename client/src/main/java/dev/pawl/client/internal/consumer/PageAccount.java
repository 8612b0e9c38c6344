package dev.pawl.client.internal.consumer;

import dev.pawl.protocol.Output;
import dev.pawl.protocol.PartitionRequest.OutputPage;
import java.util.function.LongConsumer;

/** What one consumer holds of its {@code PageBudget}. Thread-safe. */
public final class PageAccount {
  /** See {@code PageBudget.tryAcquire}. */
  public interface Acquirer {
    boolean tryAcquire(long heldBytes, long pageBytes);
  }

  /** The approximate memory of an output, apart from its key and payload. */
  private static final int OUTPUT_OVERHEAD_BYTES = 256;

  private final Acquirer acquirer;
  private final LongConsumer releaser;
  private long heldBytes;
  private long polledBytes;
  private boolean isClosed;

  public PageAccount(Acquirer acquirer, LongConsumer releaser) {
    this.acquirer = acquirer;
    this.releaser = releaser;
  }

  public synchronized boolean tryReserve(long sizeBytes) {
    if (isClosed || !acquirer.tryAcquire(heldBytes, sizeBytes)) {
      return false;
    }
    heldBytes += sizeBytes;
    return true;
  }

  /** Replaces a reservation, which may be 0, with the charge for a page. */
  public synchronized boolean tryAdmit(OutputPage page, long reservedBytes) {
    long pageBytes = estimateBytes(page);
    if (pageBytes <= reservedBytes) {
      release(reservedBytes - pageBytes);
      return true;
    }
    release(reservedBytes);
    return tryReserve(pageBytes);
  }

  public synchronized void release(long sizeBytes) {
    if (sizeBytes > 0 && !isClosed) {
      heldBytes -= sizeBytes;
      releaser.accept(sizeBytes);
    }
  }

  /** Records that the caller has an admitted page, which stays charged until its next poll. */
  public synchronized void onPolled(OutputPage page) {
    polledBytes += estimateBytes(page);
  }

  public synchronized void releasePolled() {
    release(polledBytes);
    polledBytes = 0;
  }

  public synchronized void close() {
    release(heldBytes);
    isClosed = true;
  }

  public static long estimateBytes(OutputPage page) {
    long sizeBytes = 0;
    for (Output output : page.outputs()) {
      sizeBytes += OUTPUT_OVERHEAD_BYTES + output.key().length() + output.payload().length;
    }
    return sizeBytes;
  }
}
