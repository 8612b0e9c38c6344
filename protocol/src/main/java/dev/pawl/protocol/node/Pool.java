package dev.pawl.protocol.node;

import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Failure;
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
 *
 * <p>The capacities of a pool's children may add up to more than its own. Each has a guaranteed
 * amount, and beyond that only what is free in the parent counts as free.
 */
public final class Pool {
  private static final int FIRST_MARGIN_DIVISOR = 8;

  /** The holder of a parent's bytes, whose children know the tenants. */
  private static final int CHILDREN_ID = 0;

  /** A release in a sibling wakes no waiter. */
  private static final long MAX_WAIT_NANOS = 20_000_000;

  private final String name;
  private final long capacity;
  private final @Nullable Pool parent;
  private final long unitBytes;
  private final long guaranteedAmount;
  private final Map<Integer, Long> amountsByTenantId = new HashMap<>();
  private long freeAmount;
  private int waiterCount;

  /** {@code name} appears in metrics and refusals, and ends with the unit. */
  public Pool(String name, long capacity) {
    this(name, capacity, null, 1, capacity);
  }

  private Pool(
      String name, long capacity, @Nullable Pool parent, long unitBytes, long guaranteedAmount) {
    this.name = name;
    this.capacity = capacity;
    this.parent = parent;
    this.unitBytes = unitBytes;
    this.guaranteedAmount = guaranteedAmount;
    freeAmount = capacity;
  }

  /** Creates a pool each of whose units takes {@code childUnitBytes} of this one. */
  public Pool createChild(
      String childName, long childCapacity, long childUnitBytes, long childGuaranteedAmount) {
    charge(CHILDREN_ID, childGuaranteedAmount * childUnitBytes);
    return new Pool(childName, childCapacity, this, childUnitBytes, childGuaranteedAmount);
  }

  public long getUnitBytes() {
    return unitBytes;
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

  /** Returns what this pool and its parent leave free, which may be negative. */
  public synchronized long getFreeAmount() {
    if (parent == null) {
      return freeAmount;
    }
    long sharedAmount = Math.max(0, parent.getFreeAmount()) / unitBytes;
    return Math.min(freeAmount, Math.max(0, guaranteedAmount - getUsedAmount()) + sharedAmount);
  }

  /** Charges {@code amount}, if it is within the tenant's share. */
  public synchronized boolean tryAcquire(int tenantId, long amount) {
    long heldAmount = getHeldAmount(tenantId);
    long requiredAmount =
        amount + (heldAmount > 0 ? heldAmount + amount : amount / FIRST_MARGIN_DIVISOR);
    if (requiredAmount <= guaranteedAmount - getUsedAmount()) {
      charge(tenantId, amount);
      return true;
    }
    synchronized (parent == null ? this : parent) {
      boolean hasRoom = requiredAmount <= getFreeAmount();
      if (hasRoom) {
        charge(tenantId, amount);
      }
      return hasRoom;
    }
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
            .formatted(
                getHeldAmount(tenantId), name, amount, Math.max(getFreeAmount(), 0), capacity));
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
        TimeUnit.NANOSECONDS.timedWait(this, Math.min(remainingNanos, MAX_WAIT_NANOS));
      } finally {
        waiterCount--;
      }
    }
  }

  /** Charges an amount that cannot be refused, and so may exceed the capacity. */
  public synchronized void charge(int tenantId, long amount) {
    long previousSharedAmount = getSharedAmount();
    freeAmount -= amount;
    if (parent != null && getSharedAmount() != previousSharedAmount) {
      parent.charge(CHILDREN_ID, (getSharedAmount() - previousSharedAmount) * unitBytes);
    }
    amountsByTenantId.merge(tenantId, amount, Long::sum);
    amountsByTenantId.remove(tenantId, 0L);
    if (amount < 0 && waiterCount > 0) {
      notifyAll();
    }
  }

  public void release(int tenantId, long amount) {
    charge(tenantId, -amount);
  }

  private long getSharedAmount() {
    return Math.max(0, capacity - freeAmount - guaranteedAmount);
  }

  private long getHeldAmount(int tenantId) {
    return amountsByTenantId.getOrDefault(tenantId, 0L);
  }
}
