package dev.pawl.bench;

import dev.pawl.bench.Session.Measurements;
import dev.pawl.bench.workload.Workload;
import dev.pawl.bench.workload.WorkloadKind;
import dev.pawl.client.PawlClient;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.PawlException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;

/** Runs a workload against a cluster: deploy, preload, warm up, measure, verify and clean up. */
public final class Benchmark {
  private static final Duration MAX_WARM_UP = Duration.ofSeconds(5);
  private static final Duration MAX_TRIAL_DURATION = Duration.ofSeconds(5);
  private static final Duration TRIAL_WARM_UP = Duration.ofSeconds(1);

  /** Low, so that the JIT compiler has warmed up before a trial nears the capacity. */
  private static final long FIRST_TRIAL_MESSAGES_PER_SECOND = 50_000;

  private static final int MAX_CONFIRMATION_COUNT = 4;
  private static final double CONFIRMATION_BACKOFF = 0.85;

  private final BenchmarkOptions options;
  private final TargetCluster cluster;
  private final Consumer<String> progress;
  private final Workload workload;
  private final long startNanos = Timeline.getNowNanos();

  private Benchmark(BenchmarkOptions options, TargetCluster cluster, Consumer<String> progress) {
    this.options = options;
    this.cluster = cluster;
    this.progress = progress;
    workload =
        options
            .workload()
            .createWorkload(options.seed(), options.keyCount(), options.clientCount());
  }

  /** Runs a benchmark that has one client. */
  public static BenchmarkResult run(BenchmarkOptions options, TargetCluster cluster)
      throws InterruptedException {
    return BenchmarkResult.merge(List.of(runClient(options, cluster, _ -> {})));
  }

  /** Runs one client's share. {@link BenchmarkResult#merge} combines the reports of all. */
  public static ClientReport runClient(
      BenchmarkOptions options, TargetCluster cluster, Consumer<String> progress)
      throws InterruptedException {
    Fault fault = options.fault();
    if (fault != null
        && fault.needsLocalCluster()
        && options.clientIndex() == 0
        && cluster.local() == null) {
      throw new PawlException(
          ErrorCode.INVALID_ARGUMENT,
          "fault " + fault + " needs the data directory of a cluster on this machine");
    }
    return new Benchmark(options, cluster, progress).deployAndRun();
  }

  private ClientReport deployAndRun() throws InterruptedException {
    try (PawlClient client = PawlClient.connect(cluster.clientOptions())) {
      var tenants =
          new Tenants(client.getAdmin(), workload, options.clientIndex(), options.clientCount());
      try {
        reportProgress("deploying %,d tenants".formatted(tenants.getOwnedTenants().size()));
        tenants.deploy();
        reportProgress("preloading %,d keys".formatted(options.keyCount()));
        try (var session = new Session(options, cluster, workload, tenants, client)) {
          session.preload();
          return measureAndVerify(session);
        }
      } finally {
        if (!cluster.isTemporary()) {
          // After Ctrl-C, the removal must still be able to block.
          Thread.interrupted();
          reportProgress("removing the tenants and subscription " + tenants.getSubscriptionName());
          tenants.removeAll();
        }
      }
    }
  }

  private ClientReport measureAndVerify(Session session) throws InterruptedException {
    boolean isSearch = options.messagesPerSecond() == BenchmarkOptions.MAX_RATE;
    long rate = isSearch ? findMaxRate(session) : options.messagesPerSecond();
    Measurements measurements = measure(session, rate);
    for (int count = 1;
        isSearch && count < MAX_CONFIRMATION_COUNT && !measurements.traffic().meetsLimits();
        count++) {
      rate = Math.round(rate * CONFIRMATION_BACKOFF);
      measurements = measure(session, rate);
    }
    reportProgress("verifying all states and outputs");
    Verification verification = session.verify();
    reportProgress("checked %,d instances".formatted(verification.instanceCount()));
    var run =
        new ClientReport.Run(
            options.workload(),
            options.seed(),
            options.keyCount(),
            workload.getTenantCount(),
            rate,
            options.duration().toMillis(),
            options.fault(),
            options.clientCount(),
            Objects.toString(options.startTime(), null));
    return new ClientReport(
        run, options.clientIndex(), measurements.traffic(), measurements.usage(), verification);
  }

  private long findMaxRate(Session session) throws InterruptedException {
    Duration duration = getShorter(options.duration(), MAX_TRIAL_DURATION);
    return RateSearch.findMaxRate(
        FIRST_TRIAL_MESSAGES_PER_SECOND,
        rate -> {
          Timeline timeline = Timeline.create(Timeline.getNowNanos(), TRIAL_WARM_UP, duration);
          TrafficMeasurements traffic = session.measure(timeline, rate).traffic();
          reportProgress(
              "trial at %,d messages/s: p99 %.1f ms, %s"
                  .formatted(
                      rate,
                      traffic.mergeWindows().acks().getPercentileMillis(99),
                      traffic.meetsLimits() ? "passed" : "failed"));
          return traffic.meetsLimits();
        });
  }

  private Measurements measure(Session session, long rate) throws InterruptedException {
    Duration warmUp = getShorter(options.duration().dividedBy(2), MAX_WARM_UP);
    long warmUpStartNanos = Timeline.getNowNanos() + getStartDelay(warmUp).toNanos();
    Timeline timeline = Timeline.create(warmUpStartNanos, warmUp, options.duration());
    if (options.fault() != null) {
      timeline = timeline.withFault();
    } else if (options.workload() == WorkloadKind.BURST) {
      timeline = timeline.withBacklog();
    }
    reportProgress(
        "sending %,d messages/s for %d s, after a warm-up"
            .formatted(rate, options.duration().toSeconds()));
    return session.measure(timeline, rate);
  }

  private Duration getStartDelay(Duration warmUp) {
    Instant startTime = options.startTime();
    Duration delay =
        startTime == null
            ? Duration.ZERO
            : Duration.between(Instant.now(), startTime).minus(warmUp);
    if (delay.isNegative()) {
      throw new PawlException(
          ErrorCode.INVALID_ARGUMENT,
          "start time %s is %d ms too early to preload and warm up"
              .formatted(startTime, -delay.toMillis()));
    }
    return delay;
  }

  private void reportProgress(String message) {
    progress.accept("[%5.1f s] %s".formatted((Timeline.getNowNanos() - startNanos) / 1e9, message));
  }

  private static Duration getShorter(Duration first, Duration second) {
    return first.compareTo(second) < 0 ? first : second;
  }
}
