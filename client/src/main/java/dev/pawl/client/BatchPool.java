package dev.pawl.client;

import java.util.ArrayDeque;

/** Empty batches for reuse, up to a total capacity. The producer's lock guards it. */
final class BatchPool {
  private static final int MAX_POOLED_BYTES = 32 << 20;

  private final ArrayDeque<Batch> batches = new ArrayDeque<>();
  private int pooledBytes;
  private long nextSerialNumber;

  Batch acquire() {
    Batch batch = batches.pollLast();
    if (batch == null) {
      batch = new Batch();
    } else {
      pooledBytes -= getCapacityBytes(batch);
    }
    batch.serialNumber = nextSerialNumber++;
    return batch;
  }

  void release(Batch batch) {
    if (pooledBytes + getCapacityBytes(batch) <= MAX_POOLED_BYTES) {
      batch.clear();
      batches.addLast(batch);
      pooledBytes += getCapacityBytes(batch);
    }
  }

  private static int getCapacityBytes(Batch batch) {
    return batch.getBody().getArray().length;
  }
}
