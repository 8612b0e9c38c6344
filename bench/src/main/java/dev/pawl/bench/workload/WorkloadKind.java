package dev.pawl.bench.workload;

import java.time.Duration;
import java.util.Locale;

/** The named workloads, which {@code docs/benchmarks.md} defines. */
public enum WorkloadKind {
  FLEET,
  ZIPF,
  FANOUT,
  REWRITE,
  BURST,
  JSON,
  SCRIPT,
  PIPELINE,
  EMIT,
  COPY,
  TIMERS,
  COLD,
  TENANTS;

  private static final int FLEET_TENANT_COUNT = 3_000;
  private static final int MIN_MEAN_KEYS_PER_TENANT = 20;

  public int getDefaultKeyCount() {
    return switch (this) {
      case ZIPF, EMIT, TIMERS, COLD -> 1_000_000;
      case COPY -> 10_000;
      case TENANTS -> 1_500_000;
      default -> 2_000_000;
    };
  }

  /** Returns the default number of messages per second. */
  public long getDefaultRate() {
    return switch (this) {
      case REWRITE, COPY, COLD -> 50_000;
      case SCRIPT -> 100_000;
      case TIMERS -> 20_000;
      case TENANTS, EMIT -> 200_000;
      default -> 400_000;
    };
  }

  /** Returns the default timed duration, which for a burst includes its 60 s outage. */
  public Duration getDefaultDuration() {
    return Duration.ofSeconds(this == BURST ? 120 : 60);
  }

  /** Returns a count that gives each of {@code clientCount} clients a tenant. */
  public static int getDefaultTenantCount(int keyCount, int clientCount) {
    return Math.clamp(keyCount / MIN_MEAN_KEYS_PER_TENANT, clientCount, FLEET_TENANT_COUNT);
  }

  /** Creates any workload but {@link #TENANTS}, which has options of its own. */
  public ModeledWorkload createWorkload(long seed, int keyCount, int clientCount) {
    int tenantCount = getDefaultTenantCount(keyCount, clientCount);
    return switch (this) {
      case TENANTS -> throw new IllegalArgumentException("the tenants workload has no Java model");
      case ZIPF, EMIT, COPY, TIMERS, COLD ->
          new ZipfWorkload(this, seed, keyCount, clientCount, /* emitsAlways= */ this == EMIT);
      case JSON -> new JsonWorkload(seed, keyCount, tenantCount);
      case SCRIPT -> new ScriptWorkload(seed, keyCount, tenantCount);
      default -> new FleetWorkload(this, seed, keyCount, tenantCount);
    };
  }

  /** Returns the name on the command line. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
