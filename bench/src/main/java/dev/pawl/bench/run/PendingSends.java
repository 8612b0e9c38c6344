package dev.pawl.bench.run;

import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * What the benchmark knows about each pending message, by its tag. It is kept in slabs that are
 * reused once all of their messages have ended, so that a message allocates nothing. The sending
 * thread adds, and the producer's thread reads and removes.
 */
final class PendingSends {
  private static final int SLAB_SIZE = 1024;

  /** Consecutive messages, indexed by {@link #getSlot}. */
  static final class Slab {
    final int[] keyIndexes = new int[SLAB_SIZE];
    final int[] ordinals = new int[SLAB_SIZE];
    final int[] tenants = new int[SLAB_SIZE];
    final long[] sendTimesNanos = new long[SLAB_SIZE];
    private final int firstTag;
    private int endedCount;

    private Slab(int firstTag) {
      this.firstTag = firstTag;
    }
  }

  private final List<Slab> slabs = new CopyOnWriteArrayList<>();
  private final Queue<Slab> freeSlabs = new ConcurrentLinkedQueue<>();

  static int getSlot(int tag) {
    return tag & (SLAB_SIZE - 1);
  }

  /** Returns the tag that follows {@code previousTag}, which is -1 for the first message. */
  int allocateTag(int previousTag) {
    if (getSlot(previousTag + 1) > 0) {
      return previousTag + 1;
    }
    Slab slab = freeSlabs.poll();
    if (slab == null) {
      slab = new Slab(slabs.size() * SLAB_SIZE);
      slabs.add(slab);
    }
    return slab.firstTag;
  }

  Slab getSlab(int tag) {
    return slabs.get(tag / SLAB_SIZE);
  }

  /** Counts one message of {@code slab} as ended. */
  void releaseSlot(Slab slab) {
    if (++slab.endedCount == SLAB_SIZE) {
      slab.endedCount = 0;
      freeSlabs.add(slab);
    }
  }
}
