package dev.pawl.storage.simulated;

import java.util.ArrayDeque;
import java.util.random.RandomGenerator;

/** Writes that have not reached the durable image yet. A crash keeps a prefix of them. */
final class UnsyncedWrites {
  private final ArrayDeque<Runnable> writes = new ArrayDeque<>();
  private long persistedCount;

  void add(Runnable write) {
    writes.add(write);
  }

  /** Returns the number of writes added so far. */
  long getWriteCount() {
    return persistedCount + writes.size();
  }

  /** Makes the first {@code writeCount} writes durable. */
  void persist(long writeCount) {
    for (; persistedCount < writeCount; persistedCount++) {
      writes.remove().run();
    }
  }

  void persistRandomPrefix(RandomGenerator random) {
    persist(persistedCount + (random.nextInt(3) == 0 ? 0 : random.nextInt(writes.size() + 1)));
  }
}
