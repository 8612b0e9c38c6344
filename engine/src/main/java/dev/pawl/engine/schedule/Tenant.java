package dev.pawl.engine.schedule;

import dev.pawl.engine.metrics.TenantMetrics;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.Quotas;
import dev.pawl.protocol.time.RateLimit;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/** A tenant's share of one event loop: its rate quotas, its fuel in this turn and its queues. */
public final class Tenant {
  /** The failure of work that has waited too long, although its tenant was not throttled. */
  public static final Failure PARTITION_DELAY =
      Failure.of(
          ErrorCode.UNAVAILABLE,
          "the partition cannot keep up, or its replicas cannot confirm; retry");

  /** Usage is added up, and reaches the rate limits at this much fuel or a millisecond's quota. */
  private static final long MAX_UNSETTLED_FUEL = 20_000;

  /** About 16 MB, and more with a raised fuel quota; see {@link Scheduler#chargeCallback}. */
  private static final long REPLICATION_FUEL_PER_SECOND = 16_000_000;

  /** The fuel of large checkpoints up to which a tenant is a light writer. */
  private static final long LIGHT_FUEL_PER_SECOND = 16_000;

  private static final long SECOND_NANOS = 1_000_000_000;

  /**
   * A throttled tenant resumes at multiples of this, on all loops together. Otherwise each of its
   * messages would take a turn and a commit of its own. It is below every burst, so no rate is
   * lost.
   */
  private static final long THROTTLE_STEP_NANOS = 10_000_000;

  private static final int LOG_LINES_PER_SECOND = 100;

  private final int id;
  private final TenantMetrics metrics;
  private final RateLimit fuelRate;
  private final RateLimit messageRate;
  private final RateLimit replicationRate;
  private final RateLimit lightRate;
  private final RateLimit logRate;
  private Quotas quotas = Quotas.DEFAULT;
  private int partitionCount = 1;
  private long maxUnsettledFuel;
  private long maxUnsettledMessageCount;
  private long unsettledFuel;
  private long unsettledMessageCount;
  private long readyNanos = Long.MIN_VALUE;
  private long fuelDebt;
  private long debtTurn;

  final Deque<WorkQueue> readyQueues = new ArrayDeque<>();
  long queuedBytes;
  boolean isScheduled;
  @Nullable SuspendedWork suspendedWork;

  /** The queue whose first task has started {@link #suspendedWork}. */
  @Nullable WorkQueue suspendedQueue;

  boolean isAwaitingSlot;

  /** The virtual time at which the tenant's last suspended work was due for its slot. */
  long slotStartFuel;

  /** The fuel that the last work used in its slot, and so the estimate for the next. */
  long lastSlotFuel;

  public Tenant(int id, TenantMetrics metrics, long nowNanos) {
    this.id = id;
    this.metrics = metrics;
    fuelRate = new RateLimit(SECOND_NANOS / 50, nowNanos);
    messageRate = new RateLimit(SECOND_NANOS, nowNanos);
    replicationRate = new RateLimit(SECOND_NANOS / 50, nowNanos);

    lightRate = new RateLimit(4 * SECOND_NANOS, nowNanos);
    lightRate.setRate(LIGHT_FUEL_PER_SECOND);
    logRate = new RateLimit(SECOND_NANOS, nowNanos);
    logRate.setRate(LOG_LINES_PER_SECOND);
  }

  /** Returns the number of partitions among which its stored quotas are divided. */
  public int getPartitionCount() {
    return partitionCount;
  }

  public void setPartitionCount(int partitionCount) {
    this.partitionCount = partitionCount;
  }

  public void setQuotas(Quotas quotas, long nowNanos) {
    settleUsage(nowNanos); // At the rates under which it arose.
    this.quotas = quotas;
    fuelRate.changeRate(quotas.fuelPerSecond(), nowNanos);
    messageRate.changeRate(quotas.messagesPerSecond(), nowNanos);
    double quotaFactor =
        Math.max(1, (double) quotas.fuelPerSecond() / Quotas.DEFAULT.fuelPerSecond());
    replicationRate.changeRate((long) (REPLICATION_FUEL_PER_SECOND * quotaFactor), nowNanos);
    maxUnsettledFuel = Math.min(MAX_UNSETTLED_FUEL, quotas.fuelPerSecond() / 1_000);
    maxUnsettledMessageCount = quotas.messagesPerSecond() / 1_000;
    settleUsage(nowNanos);
  }

  /** Returns the refusal of every message if a rate quota is 0, or else null. */
  public @Nullable Failure checkRates() {
    if (quotas.messagesPerSecond() == 0) {
      return describeQuota("messages-per-second", 0);
    }
    return quotas.fuelPerSecond() == 0 ? describeQuota("fuel-per-second", 0) : null;
  }

  boolean canRun(long turn, long shareFuel, long nowNanos) {
    if (turn != debtTurn) {
      fuelDebt = Math.max(0, fuelDebt - (turn - debtTurn) * shareFuel);
      debtTurn = turn;
    }
    return fuelDebt < shareFuel && getReadyNanos() <= nowNanos;
  }

  /** Returns the time from which the tenant is within its rate quotas. */
  long getReadyNanos() {
    // Suspended work ignores them, since it holds memory that other tenants may be waiting for.
    return suspendedWork == null ? readyNanos : Long.MIN_VALUE;
  }

  /** {@code fuel} counts toward the turn's share, and {@code cost} toward the quota. */
  void chargeFuel(long fuel, long cost, long nowNanos) {
    fuelDebt += fuel;
    metrics.fuel().add(fuel);
    unsettledFuel += cost;
    if (unsettledFuel >= maxUnsettledFuel) {
      settleUsage(nowNanos);
    }
  }

  void correctShare(long fuel) {
    fuelDebt += fuel;
  }

  /** Returns whether the tenant adds too little to a flush to be made to wait for one. */
  boolean isLightWriter(long nowNanos) {
    return lightRate.getReadyNanos() <= nowNanos;
  }

  /** {@code cost} is what {@code fuel} counts toward the rate of large checkpoints. */
  void chargeReplication(long fuel, long cost, long nowNanos) {
    lightRate.tryCharge(fuel, nowNanos);
    replicationRate.charge(cost, nowNanos);
    settleUsage(nowNanos);
  }

  public void chargeMessage(long nowNanos) {
    metrics.applied().add(1);
    if (++unsettledMessageCount >= maxUnsettledMessageCount) {
      settleUsage(nowNanos);
    }
  }

  private void settleUsage(long nowNanos) {
    fuelRate.charge(unsettledFuel, nowNanos);
    messageRate.charge(unsettledMessageCount, nowNanos);
    unsettledFuel = unsettledMessageCount = 0;
    long quotaNanos = Math.max(fuelRate.getReadyNanos(), messageRate.getReadyNanos());
    if (quotaNanos > nowNanos && quotaNanos < nowNanos + SECOND_NANOS) {
      quotaNanos = Math.ceilDiv(quotaNanos, THROTTLE_STEP_NANOS) * THROTTLE_STEP_NANOS;
    }
    readyNanos = Math.max(replicationRate.getReadyNanos(), quotaNanos);
  }

  /** Returns whether the tenant may log a line now, and charges it if so. */
  public boolean tryChargeLogLine(long nowNanos) {
    return logRate.tryCharge(1, nowNanos);
  }

  /** Returns why the tenant's work cannot wait any longer. */
  Failure explainDelay(long nowNanos) {
    // A throttled tenant is briefly ready after each pause, and an unthrottled one has its burst.
    long recentNanos = nowNanos - THROTTLE_STEP_NANOS * 3 / 2;
    if (messageRate.getReadyNanos() > recentNanos) {
      return describeQuota("messages-per-second", quotas.messagesPerSecond());
    }
    if (fuelRate.getReadyNanos() > recentNanos) {
      return describeQuota("fuel-per-second", quotas.fuelPerSecond());
    }
    if (replicationRate.getReadyNanos() > recentNanos) {
      return Failure.of(
          ErrorCode.UNAVAILABLE,
          "the tenant's large checkpoints and timers exceed its share of a partition that other tenants use; retry");
    }
    return PARTITION_DELAY;
  }

  public static Failure describeQuota(String name, long limit) {
    return Failure.of(
        ErrorCode.QUOTA_EXCEEDED, "the tenant has reached its " + name + " quota of " + limit);
  }

  /** Reads the objects that charging a message uses, to bring them into the CPU cache. */
  public long touch() {
    return getReadyNanos() + metrics.applied().get() + metrics.fuel().get() + quotas.stateBytes();
  }

  public int getId() {
    return id;
  }

  public TenantMetrics getMetrics() {
    return metrics;
  }

  public Quotas getQuotas() {
    return quotas;
  }
}
