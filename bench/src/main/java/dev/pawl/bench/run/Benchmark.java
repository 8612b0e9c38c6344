package dev.pawl.bench.run;

import dev.pawl.bench.measurement.Latencies;
import dev.pawl.bench.measurement.Timeline;
import dev.pawl.bench.measurement.TrafficMeasurements;
import dev.pawl.bench.run.Session.Measurements;
import dev.pawl.bench.verification.Verification;
import dev.pawl.bench.workload.Workload;
import dev.pawl.bench.workload.WorkloadKind;
import dev.pawl.client.PawlClient;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.PawlException;
import dev.pawl.server.local.ClientGroup;
import dev.pawl.server.local.LocalCluster;
import java.io.IOException;
import java.time.Duration;
import java.util.Objects;
import java.util.function.Consumer;

/** Runs a workload against a cluster: deploy, preload, warm up, measure, verify and clean up. */
public final class Benchmark {
  private static final Duration MAX_TRIAL_DURATION = Duration.ofSeconds(5);
  private static final Duration TRIAL_WARM_UP = Duration.ofSeconds(1);

  /** Low, so that the JIT compiler has warmed up before a trial nears the capacity. */
  private static final long FIRST_TRIAL_MESSAGES_PER_SECOND = 50_000;

  private final BenchmarkOptions options;
  private final TargetCluster cluster;
  private final ClientGroup group;
  private final Consumer<String> progress;
  private final Workload workload;
  private final long startNanos = Timeline.getNowNanos();

  private Benchmark(
      BenchmarkOptions options,
      Workload workload,
      TargetCluster cluster,
      ClientGroup group,
      Consumer<String> progress) {
    this.options = options;
    this.cluster = cluster;
    this.group = group;
    this.progress = progress;
    this.workload = workload;
  }

  /** Runs this client's share, and returns the result of the whole {@code group}. */
  public static BenchmarkResult run(
      BenchmarkOptions options,
      Workload workload,
      TargetCluster cluster,
      ClientGroup group,
      Consumer<String> progress)
      throws IOException, InterruptedException {
    Fault fault = options.fault();
    if (fault != null
        && fault.needsLocalCluster()
        && group.getClientIndex() == 0
        && cluster.local() == null) {
      throw new PawlException(
          ErrorCode.INVALID_ARGUMENT,
          "fault " + fault + " needs the data directory of a cluster on this machine");
    }
    if (options.scaleOptions().restartsCluster()
        && (cluster.local() == null || group.getClientCount() > 1)) {
      throw new PawlException(
          ErrorCode.INVALID_ARGUMENT,
          "--restart needs one client, and the data directory of a cluster on this machine");
    }
    return new Benchmark(options, workload, cluster, group, progress).deployAndRun();
  }

  private BenchmarkResult deployAndRun() throws IOException, InterruptedException {
    try (PawlClient client = PawlClient.connect(cluster.clientOptions())) {
      var tenants =
          new Tenants(client.getAdmin(), workload, group.getClientIndex(), group.getClientCount());
      try {
        reportProgress("deploying %,d tenants".formatted(tenants.getOwnedTenants().size()));
        if (options.scaleOptions().hasNarrowStreams()) {
          tenants.narrowStreams(client.getRouting().getPartitionCount());
        }
        tenants.deploy();
        reportProgress("preloading %,d keys".formatted(options.keyCount()));
        try (var session =
            new Session(options, cluster, workload, tenants, client, this::reportProgress)) {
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

  private BenchmarkResult measureAndVerify(Session session)
      throws IOException, InterruptedException {
    for (long trialRate : options.trialRates()) {
      reportTrial(trialRate, measure(session, trialRate));
    }
    boolean isSearch = options.messagesPerSecond() == BenchmarkOptions.MAX_RATE;
    long rate = isSearch ? findMaxRate(session) : options.messagesPerSecond();
    Measurements measurements = measure(session, rate);
    for (int count = 1;
        isSearch
            && count < RateSearch.MAX_CONFIRMATION_COUNT
            && !measurements.traffic().meetsLimits();
        count++) {
      rate = Math.round(rate * RateSearch.CONFIRMATION_BACKOFF);
      measurements = measure(session, rate);
    }
    if (options.scaleOptions().restartsCluster()) {
      restartCluster(Objects.requireNonNull(cluster.local()));
    }
    reportProgress("verifying all states and outputs");
    Verification verification =
        group.exchange(session.verify(), Verification.class).stream()
            .reduce(Verification::merge)
            .orElseThrow();
    reportProgress("checked %,d instances".formatted(verification.instanceCount()));
    return BenchmarkResult.of(options, workload.getTenantCount(), rate, measurements, verification);
  }

  private void restartCluster(LocalCluster local) throws IOException {
    local.killAll();
    long killedNanos = Timeline.getNowNanos();
    local.startAll();
    local.waitUntilReady();
    reportProgress(
        "restarted all nodes in %.1f s".formatted((Timeline.getNowNanos() - killedNanos) / 1e9));
  }

  private long findMaxRate(Session session) throws IOException, InterruptedException {
    Duration duration = getShorter(options.duration(), MAX_TRIAL_DURATION);
    return RateSearch.findMaxRate(
        FIRST_TRIAL_MESSAGES_PER_SECOND,
        rate -> {
          group.awaitClients();
          Timeline timeline = Timeline.create(Timeline.getNowNanos(), TRIAL_WARM_UP, duration);
          Measurements measurements = mergeClients(session.measure(timeline, rate));
          reportTrial(rate, measurements);
          return measurements.traffic().meetsLimits();
        });
  }

  private Measurements measure(Session session, long rate)
      throws IOException, InterruptedException {
    Duration warmUp = options.warmUp();
    group.awaitClients();
    Timeline timeline = Timeline.create(Timeline.getNowNanos(), warmUp, options.duration());
    if (options.fault() != null) {
      timeline = timeline.withFault();
    } else if (options.workload() == WorkloadKind.BURST) {
      timeline = timeline.withBacklog();
    }
    reportProgress(
        "sending %,d messages/s for %d s, after a warm-up of %d s"
            .formatted(rate, options.duration().toSeconds(), warmUp.toSeconds()));
    return mergeClients(session.measure(timeline, rate));
  }

  private Measurements mergeClients(Measurements measurements) throws IOException {
    return group.exchange(measurements, Measurements.class).stream()
        .reduce(Measurements::merge)
        .orElseThrow();
  }

  private void reportTrial(long rate, Measurements measurements) {
    TrafficMeasurements traffic = measurements.traffic();
    Latencies acks = traffic.mergeWindows().acks();
    reportProgress(
        "trial at %,d messages/s: %,d acknowledged, p50 %.1f ms, p99 %.1f ms, server CPU %.1f µs, %s"
            .formatted(
                rate,
                traffic.getAcknowledgedPerSecond(),
                acks.getPercentileMillis(50),
                acks.getPercentileMillis(99),
                traffic.getMicrosPerMessage(measurements.usage().serverCpuNanos()),
                traffic.meetsLimits() ? "passed" : "failed"));
  }

  private void reportProgress(String message) {
    progress.accept("[%5.1f s] %s".formatted((Timeline.getNowNanos() - startNanos) / 1e9, message));
  }

  private static Duration getShorter(Duration first, Duration second) {
    return first.compareTo(second) < 0 ? first : second;
  }
}
