package dev.pawl.control.revisions;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Delays a tenant's new streams while a check holds all of its streams, on the control loop. Checks
 * share the lock, but wait behind a delayed creation, so that neither kind can starve the other.
 */
public final class StreamCreationLock {
  private static final class Lock {
    final List<Runnable> waitingCreations = new ArrayList<>();
    final List<Runnable> waitingChecks = new ArrayList<>();
    int holderCount;
  }

  private final Map<String, Lock> locksByTenant = new HashMap<>();

  /** Runs {@code check} with the lock, which it must {@link #release} once. */
  public void acquire(String tenant, Runnable check) {
    Lock lock = locksByTenant.computeIfAbsent(tenant, _ -> new Lock());
    if (lock.waitingCreations.isEmpty()) {
      lock.holderCount++;
      check.run();
    } else {
      lock.waitingChecks.add(check);
    }
  }

  public void release(String tenant) {
    Lock lock = requireNonNull(locksByTenant.get(tenant));
    if (--lock.holderCount == 0) {
      locksByTenant.remove(tenant);
      lock.waitingCreations.forEach(Runnable::run);
      lock.waitingChecks.forEach(check -> acquire(tenant, check));
    }
  }

  /** Returns false if the lock is free, and otherwise runs {@code creation} when it is. */
  public boolean tryDelay(String tenant, Runnable creation) {
    Lock lock = locksByTenant.get(tenant);
    return lock != null && lock.waitingCreations.add(creation);
  }
}
