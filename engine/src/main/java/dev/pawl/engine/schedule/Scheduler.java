package dev.pawl.engine.schedule;

import dev.pawl.protocol.Clock;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Shares one event loop among tenants by deficit round robin on fuel.
 *
 * <p>Most messages never wait here: they run as they arrive while {@link #canRun} holds, and are
 * charged in the same way.
 */
public final class Scheduler {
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
    return tenant.canRun(turn, nowNanos);
  }

  public void chargeFuel(Tenant tenant, long fuel) {
    usedFuel += fuel;
    tenant.chargeFuel(fuel, nowNanos);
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
