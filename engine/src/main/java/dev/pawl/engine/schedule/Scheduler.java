package dev.pawl.engine.schedule;

import dev.pawl.protocol.Clock;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Shares one event loop among tenants by deficit round robin on fuel.
 *
 * <p>Most messages never wait here: they run as they arrive while {@link #canRun} holds, and are
 * charged in the same way.
 *
 * <p>Round robin protects only this loop. A checkpoint also costs work on the followers and the
 * disks, so while the loop is shared, large ones use up their tenant's quota faster.
 */
public final class Scheduler {
  /** The fuel that a tenant may use in a turn before the others have theirs. */
  private static final long SHARE_FUEL = 500_000;

  /** The same for a tenant that has the loop to itself. */
  private static final long EXCLUSIVE_SHARE_FUEL = 4_000_000;

  /** The loop counts as shared for this long after two tenants have run on it in succession. */
  private static final long SHARED_NANOS = 1_000_000_000;

  /**
   * On a shared loop, a checkpoint's fuel above this counts {@link #REPLICATION_FACTOR} times. On
   * any other, its fuel up to this is free, so that the default quota lets a tenant fill the loop.
   */
  private static final long SMALL_CHECKPOINT_FUEL = 1_000;

  private static final long REPLICATION_FACTOR = 32;

  /** From this much fuel on, a step costs one fuel per nanosecond, if that is more. */
  private static final long TIMED_FUEL = 500_000;

  /** Above the slowest instruction's, and keeps a pause of the JVM from being charged in full. */
  private static final long MAX_NANOS_PER_FUEL = 8;

  private static final int NO_TENANT = -1;

  /** The fuel of queued work in one turn, which bounds how long acknowledgements wait for it. */
  private static final long MAX_TURN_FUEL = 2_000_000;

  /** What a step costs besides its callbacks, so that every kind of task uses up the turn. */
  private static final long STEP_FUEL = 100;

  private static final int STEPS_PER_QUEUE = 32;
  private static final long MAX_TENANT_QUEUED_BYTES = 16 << 20;
  private static final long MAX_QUEUED_BYTES = 128 << 20;

  /** What a tenant may queue even when others have filled the loop's limit. */
  private static final long RESERVED_TENANT_BYTES = 32 << 10;

  private final Clock clock;
  private final Deque<Tenant> readyTenants = new ArrayDeque<>();
  private long nowNanos;
  private long turn;
  private long usedFuel;
  private long queuedBytes;
  private int lastTenantId = NO_TENANT;
  private long sharedUntilNanos = Long.MIN_VALUE;

  public Scheduler(Clock clock) {
    this.clock = clock;
    readClock();
  }

  public void readClock() {
    nowNanos = clock.getMonotonicNanos();
  }

  /** Returns the time of the last {@link #readClock}. */
  public long getNowNanos() {
    return nowNanos;
  }

  public boolean canRun(Tenant tenant) {
    return tenant.canRun(turn, isShared() ? SHARE_FUEL : EXCLUSIVE_SHARE_FUEL, nowNanos);
  }

  public void chargeFuel(Tenant tenant, long fuel) {
    chargeFuel(tenant, fuel, 0);
  }

  /** {@code exemptFuel} is the part of {@code fuel} that does not count toward the quota. */
  private void chargeFuel(Tenant tenant, long fuel, long exemptFuel) {
    usedFuel += fuel;
    tenant.chargeFuel(fuel, (fuel < TIMED_FUEL ? fuel : measureCost(fuel)) - exemptFuel, nowNanos);
    if (tenant.getId() != lastTenantId) {
      if (lastTenantId != NO_TENANT) {
        sharedUntilNanos = nowNanos + SHARED_NANOS;
      }
      lastTenantId = tenant.getId();
    }
  }

  /** Charges for a guest's instructions, and for the checkpoint that every replica applies. */
  public void chargeCallback(Tenant tenant, long guestFuel, long checkpointFuel) {
    long exemptFuel = isShared() ? 0 : Math.min(checkpointFuel, SMALL_CHECKPOINT_FUEL);
    chargeFuel(tenant, guestFuel + checkpointFuel, exemptFuel);
    if (checkpointFuel > SMALL_CHECKPOINT_FUEL && isShared()) {
      tenant.chargeQuota(
          (checkpointFuel - SMALL_CHECKPOINT_FUEL) * (REPLICATION_FACTOR - 1), nowNanos);
    }
  }

  /** Returns the cost of a step that has just ended, and began at about the last clock reading. */
  private long measureCost(long fuel) {
    long startNanos = nowNanos;
    readClock();
    return Math.clamp(nowNanos - startNanos, fuel, fuel * MAX_NANOS_PER_FUEL);
  }

  private boolean isShared() {
    return nowNanos < sharedUntilNanos;
  }

  /** Ends a turn by giving each tenant with ready work what is left of its share. */
  public void runQueuedWork() {
    long fuelLimit = usedFuel + MAX_TURN_FUEL;
    for (int remaining = readyTenants.size(); remaining > 0 && usedFuel < fuelLimit; remaining--) {
      Tenant tenant = readyTenants.removeFirst();
      while (!tenant.readyQueues.isEmpty() && canRun(tenant)) {
        runQueue(tenant, tenant.readyQueues.removeFirst());
      }
      tenant.isScheduled = !tenant.readyQueues.isEmpty();
      if (tenant.isScheduled) {
        readyTenants.add(tenant);
      }
    }
    turn++;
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
        break;
      }
    }
    return deadlineNanos;
  }

  public long getQueuedBytes() {
    return queuedBytes;
  }

  void addReadyQueue(Tenant tenant, WorkQueue queue) {
    tenant.readyQueues.add(queue);
    if (!tenant.isScheduled) {
      tenant.isScheduled = true;
      readyTenants.add(tenant);
    }
  }

  boolean hasRoom(Tenant tenant) {
    return tenant.queuedBytes
        < (queuedBytes < MAX_QUEUED_BYTES ? MAX_TENANT_QUEUED_BYTES : RESERVED_TENANT_BYTES);
  }

  void addQueuedBytes(Tenant tenant, long bytes) {
    tenant.queuedBytes += bytes;
    queuedBytes += bytes;
  }
}
