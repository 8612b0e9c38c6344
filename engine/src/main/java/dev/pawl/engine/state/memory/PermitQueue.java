package dev.pawl.engine.state.memory;

import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * A semaphore for event loops, which cannot block: they poll it, and get permits in the order of
 * their first attempts. Thread-safe.
 */
public final class PermitQueue {
  private final int permitCount;

  /** The first {@link #permitCount} hold the permits. */
  private final SequencedSet<Object> owners = new LinkedHashSet<>();

  private long releaseCount;

  PermitQueue(int permitCount) {
    this.permitCount = permitCount;
  }

  /** Returns whether {@code owner} holds a permit. Either way it must call {@link #release}. */
  public synchronized boolean tryAcquire(Object owner) {
    owners.add(owner);
    return holdsPermit(owner);
  }

  /** Ends the permit or the wait of {@code owner}, if it has either. */
  public synchronized void release(Object owner) {
    releaseCount += holdsPermit(owner) ? 1 : 0;
    owners.remove(owner);
  }

  /** Returns how many permits have been released, which shows whether the queue advances. */
  public synchronized long getReleaseCount() {
    return releaseCount;
  }

  private boolean holdsPermit(Object owner) {
    return owners.stream().limit(permitCount).anyMatch(owner::equals);
  }
}
