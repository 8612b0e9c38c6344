package dev.pawl.bench.run;

import dev.pawl.bench.tenants.TenantsOptions;
import dev.pawl.bench.tenants.TenantsWorkload;
import dev.pawl.bench.workload.Workload;
import dev.pawl.bench.workload.WorkloadKind;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What to run. All clients of one run have the same options.
 *
 * @param keyCount over all clients
 * @param messagesPerSecond over all clients, or {@link #MAX_RATE}
 * @param trialRates rates that run before {@code messagesPerSecond}, and are only reported
 * @param duration the timed part
 * @param warmUp the untimed part before it, at the same rate
 * @param faultyNodeId if set, the keys with no replica on this node are also measured separately
 * @param generatorThreadCount of each client, or {@link #AUTOMATIC}
 * @param sendsToAllPartitions whether each producer has keys of every partition
 */
public record BenchmarkOptions(
    WorkloadKind workload,
    TenantsOptions tenantsOptions,
    ScaleOptions scaleOptions,
    long seed,
    int keyCount,
    long messagesPerSecond,
    List<Long> trialRates,
    Duration duration,
    Duration warmUp,
    @Nullable Fault fault,
    @Nullable Integer faultyNodeId,
    int clientCount,
    int generatorThreadCount,
    boolean sendsToAllPartitions) {
  /** The rate that stands for a search for the highest rate that meets the latency limits. */
  public static final long MAX_RATE = -1;

  /** The thread count that stands for as many as the rate needs. */
  public static final int AUTOMATIC = 0;

  private static final int MAX_GENERATOR_THREAD_COUNT = 64;
  public static final int MAX_KEY_COUNT = 1_000_000_000;
  private static final long MAX_MESSAGES_PER_SECOND = 1_000_000_000;
  public static final Duration MAX_DURATION = Duration.ofHours(8);
  private static final Duration MAX_DEFAULT_WARM_UP = Duration.ofSeconds(15);

  public BenchmarkOptions {
    boolean isSearch = messagesPerSecond == MAX_RATE;
    checkRange("key count", keyCount, Math.max(2, clientCount), MAX_KEY_COUNT);
    checkRange("rate", isSearch ? 1 : messagesPerSecond, 1, MAX_MESSAGES_PER_SECOND);
    checkRange("duration in seconds", duration.toSeconds(), 1, MAX_DURATION.toSeconds());
    checkRange("warm-up in seconds", warmUp.toSeconds(), 0, MAX_DURATION.toSeconds());
    checkRange("generator thread count", generatorThreadCount, 0, MAX_GENERATOR_THREAD_COUNT);
    trialRates.forEach(rate -> checkRange("trial rate", rate, 1, MAX_MESSAGES_PER_SECOND));
    if (workload != WorkloadKind.TENANTS && !tenantsOptions.equals(TenantsOptions.DEFAULT)) {
      throw new IllegalArgumentException(
          "--tenants, --language and --rules need --workload tenants");
    }
    Integer tenantCount = tenantsOptions.tenantCount();
    if (tenantCount != null) {
      checkRange("tenant count", tenantCount, clientCount, keyCount);
    }
    if ((isSearch || !trialRates.isEmpty()) && (fault != null || workload == WorkloadKind.BURST)) {
      throw new IllegalArgumentException(
          "rate max and trial rates cannot be combined with a fault or the burst workload");
    }
    if (fault != null && workload == WorkloadKind.BURST) {
      throw new IllegalArgumentException("the burst workload cannot be combined with a fault");
    }
  }

  public Workload createWorkload() {
    return workload == WorkloadKind.TENANTS
        ? new TenantsWorkload(seed, keyCount, clientCount, tenantsOptions)
        : workload.createWorkload(seed, keyCount, clientCount);
  }

  public static Duration getDefaultWarmUp(Duration duration) {
    return Collections.min(List.of(duration.dividedBy(2), MAX_DEFAULT_WARM_UP));
  }

  public static void checkRange(String name, long value, long min, long max) {
    if (value < min || value > max) {
      throw new IllegalArgumentException(
          "%s is %d, but must be from %d to %d".formatted(name, value, min, max));
    }
  }
}
