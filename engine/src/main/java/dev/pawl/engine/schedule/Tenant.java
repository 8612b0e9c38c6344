package dev.pawl.engine.schedule;

import dev.pawl.engine.metrics.TenantMetrics;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.Limits;
import dev.pawl.protocol.Quotas;
import dev.pawl.protocol.RateLimit;
import dev.pawl.sandbox.GuestExecutor;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/** A tenant's share of one event loop: its rate quotas, its fuel in this turn and its queues. */
public final class Tenant {
  /**
   * A callback cannot be preempted, so a long one delays every other tenant on the loop. Each
   * multiple of this much fuel adds the callback's whole cost again to the tenant's quota.
   */
  private static final long LONG_CALLBACK_FUEL = 50_000;

  private static final long MAX_UNINTERRUPTED_FUEL =
      GuestExecutor.DEFAULT_FUEL_LIMIT * Limits.MAX_MODULES_PER_STREAM;

  private static final long SECOND_NANOS = 1_000_000_000;
  private static final int LOG_LINES_PER_SECOND = 100;

  private final int id;
  private final TenantMetrics metrics;
  private final RateLimit fuelRate;
  private final RateLimit messageRate;
  private final RateLimit logRate;
  private Quotas quotas = Quotas.DEFAULT;
  private long uninterruptedFuel;
  private long fuelDebt;
  private long debtTurn;

  final Deque<WorkQueue> readyQueues = new ArrayDeque<>();
  long queuedBytes;
  boolean isScheduled;

  public Tenant(int id, TenantMetrics metrics, long nowNanos) {
    this.id = id;
    this.metrics = metrics;
    fuelRate = new RateLimit(SECOND_NANOS / 50, nowNanos);
    messageRate = new RateLimit(SECOND_NANOS, nowNanos);
    logRate = new RateLimit(SECOND_NANOS, nowNanos);
    logRate.setRate(LOG_LINES_PER_SECOND);
  }

  public void setQuotas(Quotas quotas, long nowNanos) {
    this.quotas = quotas;
    fuelRate.changeRate(quotas.fuelPerSecond(), nowNanos);
    messageRate.changeRate(quotas.messagesPerSecond(), nowNanos);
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
    return Math.max(fuelRate.getReadyNanos(), messageRate.getReadyNanos());
  }

  /** {@code fuel} counts toward the turn's share, and {@code cost} toward the quota. */
  void chargeFuel(long fuel, long cost, long nowNanos) {
    fuelDebt += fuel;
    // Only a message's further modules run while the tenant is in debt. They add to the same delay.
    long earlierFuel = fuelRate.getReadyNanos() > nowNanos ? uninterruptedFuel : 0;
    uninterruptedFuel = Math.min(earlierFuel + fuel, MAX_UNINTERRUPTED_FUEL);
    fuelRate.charge(cost * (1 + uninterruptedFuel / LONG_CALLBACK_FUEL), nowNanos);
    metrics.fuel().add(fuel);
  }

  /** Charges the {@code fuel-per-second} quota only, for work that other threads and nodes do. */
  void chargeQuota(long fuel, long nowNanos) {
    fuelRate.charge(fuel, nowNanos);
  }

  public void chargeMessage(long nowNanos) {
    messageRate.charge(1, nowNanos);
    metrics.applied().add(1);
  }

  /** Returns whether the tenant may log a line now, and charges it if so. */
  public boolean tryChargeLogLine(long nowNanos) {
    return logRate.tryCharge(1, nowNanos);
  }

  /** Returns why the tenant's work cannot wait any longer. */
  Failure explainDelay(long nowNanos) {
    // A throttled tenant is briefly ready after each pause, and an unthrottled one has its burst.
    long recentNanos = nowNanos - SECOND_NANOS / 100;
    if (messageRate.getReadyNanos() > recentNanos) {
      return describeQuota("messages-per-second", quotas.messagesPerSecond());
    }
    if (fuelRate.getReadyNanos() > recentNanos) {
      return describeQuota("fuel-per-second", quotas.fuelPerSecond());
    }
    return Failure.of(
        ErrorCode.UNAVAILABLE,
        "the partition cannot keep up, or its replicas cannot confirm; retry");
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
