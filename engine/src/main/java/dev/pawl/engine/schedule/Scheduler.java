package dev.pawl.engine.schedule;

import dev.pawl.protocol.time.Clock;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.PriorityQueue;
import java.util.Queue;

/**
 * Shares one event loop among tenants by deficit round robin on fuel.
 *
 * <p>Most messages never wait here: they run as they arrive while {@link #canRun} holds, and are
 * charged in the same way.
 *
 * <p>A long callback is suspended, and gets one slice in each turn. A turn follows at once while
 * any work is ready, so a tenant is slowed only by the work of others, or by its quotas. Suspended
 * callbacks need slots, which tenants get by fair queuing on the fuel that they use in them.
 */
public final class Scheduler {
  /** The fuel that a tenant may use in a turn before the others have theirs. */
  private static final long SHARE_FUEL = 500_000;

  /** The same for a tenant that has the loop to itself. */
  private static final long EXCLUSIVE_SHARE_FUEL = 4_000_000;

  /** The loop counts as shared for this long after two tenants have run on it in succession. */
  private static final long SHARED_NANOS = 1_000_000_000;

  /** A checkpoint's fuel up to this counts only toward the turn's share. */
  private static final long SMALL_CHECKPOINT_FUEL = 1_000;

  private static final int NO_TENANT = -1;

  /** The fuel of queued work in one turn, which bounds how long acknowledgements wait for it. */
  private static final long MAX_TURN_FUEL = 2_000_000;

  /** What a step costs besides its callbacks, so that every kind of task uses up the turn. */
  private static final long STEP_FUEL = 100;

  private static final int STEPS_PER_QUEUE = 32;
  private static final long MAX_TENANT_QUEUED_BYTES = 16 << 20;
  private static final long MIN_QUEUED_BYTES = 4 << 20;
  private static final long MAX_QUEUED_BYTES = 128 << 20;

  /** What a tenant may queue even when others have filled the loop's limit. */
  private static final long RESERVED_TENANT_BYTES = 32 << 10;

  private final Clock clock;
  private final CheckpointThrottle throttle;
  private final Deque<Tenant> readyTenants = new ArrayDeque<>();
  private final Queue<Tenant> slotWaiters =
      new PriorityQueue<>(
          Comparator.<Tenant>comparingLong(tenant -> tenant.slotStartFuel + tenant.lastSlotFuel)
              .thenComparingInt(Tenant::getId));
  private final int slotCount;
  private final long maxQueuedBytes;
  private int suspendedCount;

  /** The highest {@link Tenant#slotStartFuel} that has got a slot. */
  private long virtualSlotFuel;

  private long nowNanos;
  private long turn;
  private long usedFuel;
  private long queuedBytes;
  private int lastTenantId = NO_TENANT;
  private long sharedUntilNanos = Long.MIN_VALUE;

  /** At most {@code slotCount} suspended callbacks run at a time. */
  public Scheduler(Clock clock, int slotCount, long memoryBudgetBytes) {
    maxQueuedBytes = getMaxQueuedBytes(memoryBudgetBytes);
    this.slotCount = slotCount;
    this.clock = clock;
    readClock();
    throttle = new CheckpointThrottle(memoryBudgetBytes, nowNanos);
  }

  public static long getMaxQueuedBytes(long memoryBudgetBytes) {
    return Math.clamp(memoryBudgetBytes / 8, MIN_QUEUED_BYTES, MAX_QUEUED_BYTES);
  }

  /** A partition of this loop is behind with its commits or flushes. */
  public void onOverload() {
    throttle.onOverload();
  }

  public void readClock() {
    nowNanos = clock.getMonotonicNanos();
  }

  /** Returns the time of the last {@link #readClock}. */
  public long getNowNanos() {
    return nowNanos;
  }

  /** Returns whether the tenant may start a step. */
  public boolean canRun(Tenant tenant) {
    return hasShare(tenant) && tenant.suspendedWork == null;
  }

  /** Returns whether work that is suspended now would continue without a wait for a slot. */
  public boolean hasFreeSlot() {
    return suspendedCount < slotCount;
  }

  private boolean hasShare(Tenant tenant) {
    return tenant.canRun(turn, isShared() ? SHARE_FUEL : EXCLUSIVE_SHARE_FUEL, nowNanos);
  }

  /** Continues the tenant's current step in later turns, before any other of its steps. */
  public void suspend(Tenant tenant, SuspendedWork work) {
    if (tenant.suspendedWork != null) {
      throw new IllegalStateException("tenant " + tenant.getId() + " has suspended work already");
    }
    tenant.suspendedWork = work;
    tenant.slotStartFuel = Math.max(virtualSlotFuel, tenant.slotStartFuel + tenant.lastSlotFuel);
    tenant.isAwaitingSlot = true;
    slotWaiters.add(tenant);
    assignSlot();
  }

  private void assignSlot() {
    Tenant tenant = hasFreeSlot() ? slotWaiters.poll() : null;
    if (tenant != null) {
      suspendedCount++;
      virtualSlotFuel = Math.max(virtualSlotFuel, tenant.slotStartFuel);
      tenant.lastSlotFuel = 0;
      tenant.isAwaitingSlot = false;
      schedule(tenant);
    }
  }

  public void chargeFuel(Tenant tenant, long fuel) {
    chargeFuel(tenant, fuel, 0);
  }

  /**
   * Adds {@code fuel}, which may be negative, to the tenant's use of the turn but not of its quota.
   * So turns and shares keep their duration, whichever tier runs a callback.
   */
  public void correctShare(Tenant tenant, long fuel) {
    usedFuel += fuel;
    tenant.correctShare(fuel);
  }

  /** {@code exemptFuel} is the part of {@code fuel} that does not count toward the quota. */
  private void chargeFuel(Tenant tenant, long fuel, long exemptFuel) {
    usedFuel += fuel;
    tenant.chargeFuel(fuel, fuel - exemptFuel, nowNanos);
    if (tenant.getId() != lastTenantId) {
      if (lastTenantId != NO_TENANT) {
        sharedUntilNanos = nowNanos + SHARED_NANOS;
      }
      lastTenantId = tenant.getId();
    }
  }

  /**
   * Charges for a guest's instructions, and for the checkpoint that every replica applies.
   * Followers and disks take checkpoints in log order, where no round robin can protect other
   * tenants. So while the loop is shared, the rate of large ones is limited.
   */
  public void chargeCallback(Tenant tenant, long guestFuel, long checkpointFuel) {
    chargeFuel(tenant, guestFuel + checkpointFuel, Math.min(checkpointFuel, SMALL_CHECKPOINT_FUEL));
    if (checkpointFuel > SMALL_CHECKPOINT_FUEL && isShared()) {
      long fuel = checkpointFuel - SMALL_CHECKPOINT_FUEL;
      tenant.chargeReplication(fuel, throttle.computeCost(fuel, nowNanos), nowNanos);
    }
  }

  /** Returns whether a flush that is behind is the doing of other tenants. */
  public boolean isLightWriter(Tenant tenant) {
    return isShared() && tenant.isLightWriter(nowNanos);
  }

  private boolean isShared() {
    return nowNanos < sharedUntilNanos;
  }

  /** Ends a turn by giving each tenant with ready work what is left of its share. */
  public void runQueuedWork() {
    long fuelLimit = usedFuel + MAX_TURN_FUEL;
    for (int remaining = readyTenants.size(); remaining > 0 && usedFuel < fuelLimit; remaining--) {
      Tenant tenant = readyTenants.removeFirst();
      runTenant(tenant);
      tenant.isScheduled =
          !tenant.isAwaitingSlot && (tenant.suspendedWork != null || !tenant.readyQueues.isEmpty());
      if (tenant.isScheduled) {
        readyTenants.add(tenant);
      }
    }
    turn++;
  }

  private void runTenant(Tenant tenant) {
    if (tenant.suspendedWork != null && !tenant.isAwaitingSlot && hasShare(tenant)) {
      long previousFuel = usedFuel;
      boolean hasEnded = tenant.suspendedWork.runSlice();
      tenant.lastSlotFuel += usedFuel - previousFuel + STEP_FUEL;
      if (hasEnded) {
        tenant.suspendedWork = null;
        tenant.suspendedQueue = null;
        suspendedCount--;
        assignSlot();
      }
    }
    while (!tenant.readyQueues.isEmpty() && canRun(tenant)) {
      runQueue(tenant, tenant.readyQueues.removeFirst());
    }
  }

  private void runQueue(Tenant tenant, WorkQueue queue) {
    for (int step = 0; step < STEPS_PER_QUEUE && canRun(tenant); step++) {
      boolean isStillReady = queue.runStep();
      chargeFuel(tenant, STEP_FUEL);
      if (!isStillReady) {
        return;
      }
    }
    tenant.readyQueues.add(queue);
  }

  /** Returns when queued work can next run, or {@link Long#MAX_VALUE} if none is ready. */
  public long getNextDeadlineNanos() {
    long deadlineNanos = Long.MAX_VALUE;
    for (Tenant tenant : readyTenants) {
      deadlineNanos = Math.min(deadlineNanos, tenant.getReadyNanos());
      if (deadlineNanos <= nowNanos) {
        return nowNanos;
      }
    }
    return deadlineNanos;
  }

  public long getQueuedBytes() {
    return queuedBytes;
  }

  void addReadyQueue(Tenant tenant, WorkQueue queue) {
    tenant.readyQueues.add(queue);
    schedule(tenant);
  }

  private void schedule(Tenant tenant) {
    if (!tenant.isScheduled) {
      tenant.isScheduled = true;
      readyTenants.add(tenant);
    }
  }

  /**
   * A tenant's last task may exceed its reserve, until the loop is {@link #MIN_QUEUED_BYTES} past
   * its limit.
   */
  boolean hasRoom(Tenant tenant, int taskBytes) {
    long excessBytes = queuedBytes < maxQueuedBytes + MIN_QUEUED_BYTES ? 0 : taskBytes;
    return tenant.queuedBytes + excessBytes
        < (queuedBytes < maxQueuedBytes ? MAX_TENANT_QUEUED_BYTES : RESERVED_TENANT_BYTES);
  }

  void addQueuedBytes(Tenant tenant, long bytes) {
    tenant.queuedBytes += bytes;
    queuedBytes += bytes;
  }
}
