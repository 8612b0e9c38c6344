package dev.pawl.client.internal.producer;

import java.util.ArrayDeque;
import java.util.List;
import java.util.stream.Stream;

/**
 * Empty batches for reuse, up to a total capacity. They are kept by size class, or else all would
 * grow to the size that the busiest partition needs, and too few would fit. The producer's lock
 * guards it.
 */
final class BatchPool {
  static final int MIN_CAPACITY_BYTES = 64;
  private static final int MAX_IDLE_BYTES = 32 << 20;

  private final long maxBytes;

  private final List<ArrayDeque<Batch>> batchesBySizeClass =
      Stream.generate(ArrayDeque<Batch>::new).limit(Integer.SIZE).toList();

  /** A bit for each size class that has a batch. */
  private int availableClasses;

  private long pooledBytes;
  private long nextSerialNumber;

  /**
   * A full buffer may be answered at once. If its batches were dropped, the collector's pauses for
   * copying new ones would fill the buffer again.
   */
  BatchPool(long bufferBytes) {
    maxBytes = Math.max(MAX_IDLE_BYTES, bufferBytes);
  }

  /** Returns a batch of the size class of {@code expectedBytes}, or of the next one. */
  Batch acquire(int expectedBytes) {
    int sizeClass = getSizeClass(expectedBytes);
    int fittingClasses = availableClasses & (0b11 << sizeClass);
    Batch batch =
        fittingClasses == 0
            ? new Batch(1 << sizeClass)
            : removeBatch(Integer.numberOfTrailingZeros(fittingClasses));
    batch.serialNumber = nextSerialNumber++;
    return batch;
  }

  void release(Batch batch) {
    batch.clear();
    int sizeClass = getSizeClass(getCapacityBytes(batch));
    batchesBySizeClass.get(sizeClass).addLast(batch);
    availableClasses |= 1 << sizeClass;
    pooledBytes += getCapacityBytes(batch);
    trimTo(maxBytes);
  }

  /** Frees what a backlog has left. */
  void onIdle() {
    trimTo(MAX_IDLE_BYTES);
  }

  private void trimTo(long sizeBytes) {
    while (pooledBytes > sizeBytes) {
      removeLargestBatch();
    }
  }

  private Batch removeLargestBatch() {
    return removeBatch(Integer.SIZE - 1 - Integer.numberOfLeadingZeros(availableClasses));
  }

  private Batch removeBatch(int sizeClass) {
    ArrayDeque<Batch> batches = batchesBySizeClass.get(sizeClass);
    Batch batch = batches.removeLast();
    if (batches.isEmpty()) {
      availableClasses &= ~(1 << sizeClass);
    }
    pooledBytes -= getCapacityBytes(batch);
    return batch;
  }

  /** Returns the base-2 logarithm of {@code sizeBytes}, rounded up. */
  private static int getSizeClass(int sizeBytes) {
    return Integer.SIZE - Integer.numberOfLeadingZeros(Math.max(sizeBytes, MIN_CAPACITY_BYTES) - 1);
  }

  private static int getCapacityBytes(Batch batch) {
    return batch.getBody().getArray().length;
  }
}
