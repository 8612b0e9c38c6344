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
  PIPELINE;

  private static final int FLEET_TENANT_COUNT = 3_000;
  private static final int MIN_MEAN_KEYS_PER_TENANT = 20;

  public int getDefaultKeyCount() {
    return this == ZIPF ? 1_000_000 : 2_000_000;
  }

  /** Returns the default number of messages per second. */
  public long getDefaultRate() {
    return switch (this) {
      case REWRITE -> 50_000;
      case SCRIPT -> 100_000;
      default -> 400_000;
    };
  }

  /** Returns the default timed duration, which for a burst includes its 60 s outage. */
  public Duration getDefaultDuration() {
    return Duration.ofSeconds(this == BURST ? 120 : 60);
  }

  /** Creates the workload, with at least one tenant for each of {@code clientCount} clients. */
  public Workload createWorkload(long seed, int keyCount, int clientCount) {
    if (this == ZIPF) {
      return new ZipfWorkload(seed, keyCount, clientCount);
    }
    int tenantCount =
        Math.clamp(keyCount / MIN_MEAN_KEYS_PER_TENANT, clientCount, FLEET_TENANT_COUNT);
    return switch (this) {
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
