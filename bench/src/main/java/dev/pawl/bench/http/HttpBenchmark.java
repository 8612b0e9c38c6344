package dev.pawl.bench.http;

import dev.pawl.bench.measurement.ResourceMonitor;
import dev.pawl.bench.measurement.Timeline;
import dev.pawl.bench.measurement.TrafficMeasurements;
import dev.pawl.bench.measurement.TrafficMeasurements.Window;
import dev.pawl.bench.measurement.TrafficRecorder;
import dev.pawl.bench.run.Benchmark;
import dev.pawl.bench.run.BenchmarkOptions;
import dev.pawl.bench.run.InstanceReader;
import dev.pawl.bench.run.KeyPlacement;
import dev.pawl.bench.run.OutputCollector;
import dev.pawl.bench.run.Tenants;
import dev.pawl.bench.support.Concurrently;
import dev.pawl.bench.verification.Checker;
import dev.pawl.bench.verification.SendHistory;
import dev.pawl.bench.verification.Verification;
import dev.pawl.bench.workload.Workload;
import dev.pawl.bench.workload.WorkloadKind;
import dev.pawl.bench.workload.ZipfWorkload;
import dev.pawl.client.Admin;
import dev.pawl.client.PawlClient;
import dev.pawl.protocol.PartitionRequest;
import dev.pawl.protocol.Principal;
import dev.pawl.protocol.Quotas;
import dev.pawl.server.local.LocalCluster;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Sends a workload through the HTTP API, and verifies every state and output. The outputs of {@code
 * zipf}, which has one tenant, are read afterwards as one event stream. Those of any other are
 * consumed during the run, as by {@link Benchmark}, so that the servers' CPU time is comparable.
 */
public final class HttpBenchmark implements AutoCloseable {
  public static final long UNLIMITED_RATE = 0;

  private static final int MAX_CONNECTION_COUNT = 2_000;

  /** Each client has a selector thread. */
  private static final int CLIENTS_PER_NODE = 8;

  private static final int MAX_PRELOAD_CONCURRENCY = 24;
  private static final int CATALOG_CONCURRENCY = 64;

  private static final int MAX_BATCH_SIZE = 10_000;
  private static final long BACKLOG_QUOTA_BYTES = 1L << 40;
  private static final Duration MAX_WARM_UP = Duration.ofSeconds(20);
  private static final String TENANT_SUBSCRIPTION = "alerts";

  public record Options(
      WorkloadKind workload,
      long seed,
      int keyCount,
      int connectionCount,
      int batchSize,
      long messagesPerSecond,
      boolean usesIdempotencyKeys,
      boolean usesSequences,
      boolean usesTenantTokens,
      boolean emitsAlways,
      int workerCount,
      boolean hasTenantWorkers,
      Duration killInterval,
      Duration duration) {
    public Options {
      BenchmarkOptions.checkRange("rate", messagesPerSecond, UNLIMITED_RATE, Integer.MAX_VALUE);
      if (workload == WorkloadKind.BURST || workload == WorkloadKind.TENANTS) {
        throw new IllegalArgumentException(
            "the " + workload + " workload is not available over HTTP");
      } else if (usesTenantTokens && batchSize != 1) {
        throw new IllegalArgumentException("--tenant-tokens needs --batch-size 1");
      } else if (workload != WorkloadKind.ZIPF && (usesIdempotencyKeys || emitsAlways)) {
        throw new IllegalArgumentException(
            "--idempotency-keys and --emit-always need the zipf workload");
      } else if (usesIdempotencyKeys && usesSequences) {
        throw new IllegalArgumentException("pass only one of --idempotency-keys and --sequences");
      } else if (hasTenantWorkers && workerCount > 0) {
        throw new IllegalArgumentException("pass only one of --workers and --tenant-workers");
      } else if (killInterval.isPositive() && !usesSequences) {
        throw new IllegalArgumentException("--kill-interval needs --sequences");
      }
      BenchmarkOptions.checkRange("worker count", workerCount, 0, MAX_CONNECTION_COUNT);
      BenchmarkOptions.checkRange("connection count", connectionCount, 1, MAX_CONNECTION_COUNT);
      BenchmarkOptions.checkRange(
          "key count", keyCount, connectionCount, BenchmarkOptions.MAX_KEY_COUNT);
      BenchmarkOptions.checkRange("batch size", batchSize, 1, MAX_BATCH_SIZE);
      BenchmarkOptions.checkRange(
          "duration in seconds",
          duration.toSeconds(),
          1,
          BenchmarkOptions.MAX_DURATION.toSeconds());
    }
  }

  /**
   * {@code repeatedOutputCount} counts those that a worker received again after a kill or at the
   * end.
   */
  public record Result(
      long acknowledgedPerSecond,
      double requestP50Millis,
      double requestP99Millis,
      double outputP99Millis,
      List<Double> windowAckP99Millis,
      List<Double> windowOutputP99Millis,
      boolean meetsLimits,
      int slowWindowCount,
      int slowTenantCount,
      long unsentCount,
      double serverCpuMicrosPerMessage,
      long outputsPerSecond,
      int killCount,
      long repeatedOutputCount,
      Verification verification) {}

  private final Options options;
  private final Consumer<String> progress;
  private final List<HttpNodeClient> clients = new ArrayList<>();
  private final List<HttpSender> senders = new ArrayList<>();

  private final List<KillSchedule> killSchedules = new ArrayList<>();
  private long serverCpuNanos;

  public HttpBenchmark(Options options, Consumer<String> progress) {
    this.options = options;
    this.progress = progress;
  }

  /** Runs once. The cluster keeps the benchmark's tenants. */
  public Result run(LocalCluster cluster) throws IOException, InterruptedException {
    boolean hasOneStream = options.workload() == WorkloadKind.ZIPF;
    Workload workload =
        hasOneStream
            ? new ZipfWorkload(options.seed(), options.keyCount(), 1, options.emitsAlways())
            : options.workload().createWorkload(options.seed(), options.keyCount(), 1);
    try (PawlClient client = cluster.connect()) {
      progress.accept("deploying %,d tenants".formatted(workload.getTenantCount()));
      var tenants = new Tenants(client.getAdmin(), workload, 0, 1);
      tenants.deploy();
      HttpSender.Targets targets =
          hasOneStream
              ? createStreamTargets(client.getAdmin(), tenants)
              : createTenantTargets(client.getAdmin(), tenants);
      List<SendHistory> histories = divideKeys();
      createSenders(cluster, workload, histories, targets);
      progress.accept("preloading %,d keys".formatted(options.keyCount()));
      Concurrently.forEachBlocking(senders, MAX_PRELOAD_CONCURRENCY, HttpSender::preload);

      var checker = new Checker(workload, histories);
      List<HttpWorker.Scope> scopes = createScopes(client.getAdmin(), tenants);
      var outputs = new HttpOutputs(workload, checker, clients, scopes, this::createKills);
      if (!hasOneStream) {
        outputs.openStreams();
      }
      progress.accept(
          "sending for %d s, after a warm-up".formatted(options.duration().toSeconds()));
      Duration warmUp = Collections.min(List.of(options.duration(), MAX_WARM_UP));
      var timeline = Timeline.create(Timeline.getNowNanos(), warmUp, options.duration());
      var sendRecorder = new TrafficRecorder(timeline, workload.getTenantCount());
      var outputRecorder = new TrafficRecorder(timeline, workload.getTenantCount());
      CompletableFuture<?> sending =
          CompletableFuture.runAsync(
              () -> sendMessages(timeline, sendRecorder, client, cluster),
              Thread::startVirtualThread);
      long readStartNanos = Timeline.getNowNanos();
      if (scopes.isEmpty()) {
        new OutputCollector(client, workload, tenants, checker)
            .collect(outputRecorder, sending::isDone);
      } else if (!hasOneStream) {
        outputs.followStreams(outputRecorder, sending::isDone);
      }
      PawlClient.await(sending);
      readStartNanos = hasOneStream ? Timeline.getNowNanos() : readStartNanos;
      outputs.readRemainders();
      long readNanos = Timeline.getNowNanos() - readStartNanos;

      progress.accept("verifying all states and outputs");
      var placement = new KeyPlacement(workload, tenants, client);
      sendRecorder.add(outputRecorder);
      return createResult(
          sendRecorder,
          new InstanceReader(client, workload, tenants, checker).verify(placement),
          readNanos,
          outputs.countRepeats());
    }
  }

  @Override
  public void close() {
    clients.forEach(HttpNodeClient::close);
  }

  /** Raises the backlog quota, because the outputs are read only after the last send. */
  private static HttpSender.Targets createStreamTargets(Admin admin, Tenants tenants) {
    String tenant = tenants.getName(0);
    admin.changeQuotas(
        tenant, List.of(new Quotas.Limit(Quotas.Kind.BACKLOG_BYTES, BACKLOG_QUOTA_BYTES)));
    var endpoint =
        HttpNodeClient.Endpoint.ofStream(
            tenant, admin.createToken(tenant, Principal.Role.ADMIN).secret());
    return new HttpSender.Targets(endpoint, List.of(), List.of(endpoint));
  }

  private HttpSender.Targets createTenantTargets(Admin admin, Tenants tenants) {
    return new HttpSender.Targets(
        createClusterEndpoint(admin, Principal.Role.SEND),
        tenants.getOwnedTenants().stream()
            .map(index -> tenants.getName(index) + "/" + Tenants.STREAM)
            .toList(),
        options.usesTenantTokens()
            ? createTenantEndpoints(admin, tenants, Principal.Role.SEND)
            : List.of());
  }

  private static HttpNodeClient.Endpoint createClusterEndpoint(Admin admin, Principal.Role role) {
    return new HttpNodeClient.Endpoint("/v1", admin.createToken(null, role).secret());
  }

  private static List<HttpNodeClient.Endpoint> createTenantEndpoints(
      Admin admin, Tenants tenants, Principal.Role role) {
    var endpoints = new HttpNodeClient.Endpoint[tenants.getOwnedTenants().size()];
    Concurrently.forEach(
        tenants.getOwnedTenants(),
        CATALOG_CONCURRENCY,
        index -> {
          String tenant = tenants.getName(index);
          endpoints[index] =
              HttpNodeClient.Endpoint.ofStream(tenant, admin.createToken(tenant, role).secret());
        });
    return List.of(endpoints);
  }

  /** Returns what each HTTP worker reads. Without any, the Java client reads the outputs. */
  private List<HttpWorker.Scope> createScopes(Admin admin, Tenants tenants) {
    String subscription = tenants.getSubscriptionName();
    if (options.hasTenantWorkers()) {
      Concurrently.forEach(
          tenants.getOwnedTenants(),
          CATALOG_CONCURRENCY,
          index ->
              admin.createSubscription(
                  tenants.getStreamId(index), TENANT_SUBSCRIPTION, /* replacesDefault= */ false));
      admin.deleteSubscription(
          PartitionRequest.ALL_STREAMS, subscription, /* discardsUnread= */ false);
      return createTenantEndpoints(admin, tenants, Principal.Role.CONSUME).stream()
          .map(endpoint -> new HttpWorker.Scope(endpoint, TENANT_SUBSCRIPTION, "0/1"))
          .toList();
    }
    int count = Math.max(options.workerCount(), options.workload() == WorkloadKind.ZIPF ? 1 : 0);
    HttpNodeClient.Endpoint endpoint = createClusterEndpoint(admin, Principal.Role.CONSUME);
    return IntStream.range(0, count)
        .mapToObj(index -> new HttpWorker.Scope(endpoint, subscription, index + "/" + count))
        .toList();
  }

  private KillSchedule createKills() {
    killSchedules.add(new KillSchedule(options.killInterval()));
    return killSchedules.getLast();
  }

  /**
   * Gives each key to one connection, so that its messages have an order. The fleet's busy keys are
   * the multiples of 1,000, which a plain remainder would give to a few connections.
   */
  private List<SendHistory> divideKeys() {
    List<IntStream.Builder> keys =
        Stream.generate(IntStream::builder).limit(options.connectionCount()).toList();
    for (int key = 0; key < options.keyCount(); key++) {
      keys.get((key % 1_000 == 0 ? key / 1_000 : key - key / 1_000) % keys.size()).add(key);
    }
    return keys.stream()
        .map(builder -> builder.build().toArray())
        .filter(owned -> owned.length > 0)
        .map(SendHistory::new)
        .toList();
  }

  private void createSenders(
      LocalCluster cluster,
      Workload workload,
      List<SendHistory> histories,
      HttpSender.Targets targets)
      throws IOException {
    List<Integer> nodeIds = cluster.getNodeIds();
    int clientCount = Math.min(histories.size(), CLIENTS_PER_NODE * nodeIds.size());
    for (int index = 0; index < clientCount; index++) {
      clients.add(new HttpNodeClient(cluster.getConfig(nodeIds.get(index % nodeIds.size()))));
    }
    for (SendHistory history : histories) {
      senders.add(
          new HttpSender(
              workload, history, clients, senders.size(), targets, options, createKills()));
    }
  }

  private void sendMessages(
      Timeline timeline, TrafficRecorder recorder, PawlClient client, LocalCluster cluster) {
    CompletableFuture<?> sending =
        CompletableFuture.runAsync(
            () ->
                Concurrently.forEachBlocking(
                    senders, senders.size(), sender -> sender.send(timeline, recorder)),
            Thread::startVirtualThread);
    try {
      Timeline.sleepUntil(timeline.startNanos());
      var monitor = new ResourceMonitor(client, cluster);
      Timeline.sleepUntil(timeline.endNanos());
      monitor.sample();
      serverCpuNanos = monitor.getUsage(List.of()).serverCpuNanos();
    } catch (InterruptedException _) {
      throw new CancellationException("the benchmark was interrupted");
    }
    PawlClient.await(sending);
  }

  private Result createResult(
      TrafficRecorder recorder,
      Verification verification,
      long readNanos,
      long repeatedOutputCount) {
    TrafficMeasurements traffic =
        recorder.createMeasurements(senders.stream().mapToLong(HttpSender::getUnsentCount).sum());
    Window all = traffic.mergeWindows();
    return new Result(
        traffic.getAcknowledgedPerSecond(),
        all.acks().getPercentileMillis(50),
        all.acks().getPercentileMillis(99),
        all.outputs().getPercentileMillis(99),
        traffic.listPercentilesMillis(Window::acks, 99),
        traffic.listPercentilesMillis(Window::outputs, 99),
        traffic.meetsLimits(),
        traffic.countSlowWindows(),
        traffic.slowTenantCount(),
        traffic.unsentCount(),
        traffic.getMicrosPerMessage(serverCpuNanos),
        Math.round(verification.outputCount() * 1e9 / readNanos),
        killSchedules.stream().mapToInt(KillSchedule::getKillCount).sum(),
        repeatedOutputCount,
        verification);
  }
}
