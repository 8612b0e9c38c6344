package dev.pawl.protocol;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A resource of a node that tenants share. A tenant may hold no more than it leaves free: half of
 * the capacity when it is alone, a third when another has as much, and so on. Its first acquisition
 * must leave an eighth of its size free, so that large ones never take the room of small ones. All
 * cluster-wide tokens count as one tenant. Thread-safe.
 */
public final class Pool {
  private static final int FIRST_MARGIN_DIVISOR = 8;

  private final String name;
  private final long capacity;
  private final Map<Integer, Long> amountsByTenantId = new HashMap<>();
  private long freeAmount;
  private int waiterCount;

  /** {@code name} appears in metrics and refusals, and ends with the unit. */
  public Pool(String name, long capacity) {
    this.name = name;
    this.capacity = capacity;
    freeAmount = capacity;
  }

  public String getName() {
    return name;
  }

  public long getCapacity() {
    return capacity;
  }

  public synchronized long getUsedAmount() {
    return capacity - freeAmount;
  }

  /** Charges {@code amount}, if it is within the tenant's share. */
  public synchronized boolean tryAcquire(int tenantId, long amount) {
    long heldAmount = getHeldAmount(tenantId);
    long requiredFreeAmount = heldAmount > 0 ? heldAmount + amount : amount / FIRST_MARGIN_DIVISOR;
    if (freeAmount - amount < requiredFreeAmount) {
      return false;
    }
    charge(tenantId, amount);
    return true;
  }

  /** Charges {@code amount}, or returns the refusal. */
  public synchronized @Nullable Failure acquireOrRefuse(int tenantId, long amount) {
    if (tryAcquire(tenantId, amount)) {
      return null;
    }
    return Failure.of(
        getHeldAmount(tenantId) > 0 ? ErrorCode.QUOTA_EXCEEDED : ErrorCode.UNAVAILABLE,
        ("the tenant holds %d of the node's pool %s and needs %d more, but may hold no more than it"
                + " leaves free, and %d of %d are free")
            .formatted(getHeldAmount(tenantId), name, amount, Math.max(freeAmount, 0), capacity));
  }

  /** Charges {@code amount}, or throws. */
  public void acquire(int tenantId, long amount) {
    Failure refusal = acquireOrRefuse(tenantId, amount);
    if (refusal != null) {
      throw refusal.toException();
    }
  }

  /** Like {@link #acquire(int, long)}, but blocks for up to {@code timeout} before it throws. */
  public synchronized void acquire(int tenantId, long amount, Duration timeout)
      throws InterruptedException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (!tryAcquire(tenantId, amount)) {
      long remainingNanos = deadlineNanos - System.nanoTime();
      if (remainingNanos <= 0) {
        acquire(tenantId, amount);
        return;
      }
      waiterCount++;
      try {
        TimeUnit.NANOSECONDS.timedWait(this, remainingNanos);
      } finally {
        waiterCount--;
      }
    }
  }

  /** Charges an amount that cannot be refused, and so may exceed the capacity. */
  public synchronized void charge(int tenantId, long amount) {
    freeAmount -= amount;
    amountsByTenantId.merge(tenantId, amount, Long::sum);
    amountsByTenantId.remove(tenantId, 0L);
    if (amount < 0 && waiterCount > 0) {
      notifyAll();
    }
  }

  public void release(int tenantId, long amount) {
    charge(tenantId, -amount);
  }

  private long getHeldAmount(int tenantId) {
    return amountsByTenantId.getOrDefault(tenantId, 0L);
  }
}
