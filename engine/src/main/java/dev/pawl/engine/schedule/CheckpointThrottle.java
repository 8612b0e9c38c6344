package dev.pawl.engine.schedule;

/**
 * Lowers every tenant's rate of large checkpoints while together they overload an event loop's
 * commits or flushes. All tenants have the same rate, so those that write most are slowed first.
 * See journal/resource-pools.md.
 */
final class CheckpointThrottle {
  private static final long INTERVAL_NANOS = 100_000_000;
  private static final double MAX_COST_FACTOR = 256;

  /** Per interval, so that the factor halves in about 3 s without an overload. */
  private static final double FACTOR_DECAY = 0.977;

  /** Per interval, so that the recent fuel is about that of one second. */
  private static final double FUEL_DECAY = 0.9;

  /** An overload below this rate has another cause, such as a failed node. */
  private final long minFuelPerSecond;

  private double costFactor = 1;
  private double recentFuel;
  private long intervalStartNanos;
  private boolean isOverloaded;

  CheckpointThrottle(long memoryBudgetBytes, long nowNanos) {
    minFuelPerSecond = Math.max(4 << 20, memoryBudgetBytes / 32);
    intervalStartNanos = nowNanos;
  }

  void onOverload() {
    isOverloaded = true;
  }

  /** Returns what a large checkpoint counts toward its tenant's rate. */
  long computeCost(long fuel, long nowNanos) {
    long intervalCount = (nowNanos - intervalStartNanos) / INTERVAL_NANOS;
    if (intervalCount > 0) {
      intervalStartNanos = nowNanos;
      recentFuel *= StrictMath.pow(FUEL_DECAY, (double) intervalCount);
      costFactor *=
          isOverloaded && recentFuel > minFuelPerSecond
              ? 2
              : StrictMath.pow(FACTOR_DECAY, (double) intervalCount);
      costFactor = Math.clamp(costFactor, 1, MAX_COST_FACTOR);
      isOverloaded = false;
    }
    recentFuel += fuel;
    return (long) (fuel * costFactor);
  }
}
