package dev.pawl.bench;

import dev.pawl.bench.workload.Workload;
import dev.pawl.bench.workload.WorkloadKind;
import dev.pawl.bench.workload.ZipfWorkload;
import dev.pawl.client.Admin;
import dev.pawl.client.PawlClient;
import dev.pawl.protocol.Principal;
import dev.pawl.protocol.Quotas;
import dev.pawl.server.local.LocalCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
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
final class HttpBenchmark implements AutoCloseable {
  static final long UNLIMITED_RATE = 0;

  private static final int MAX_CONNECTION_COUNT = 2_000;

  /** Each client has a selector thread. */
  private static final int CLIENTS_PER_NODE = 8;

  private static final int MAX_PRELOAD_CONCURRENCY = 24;
  private static final int CATALOG_CONCURRENCY = 64;

  private static final int MAX_BATCH_SIZE = 10_000;
  private static final long BACKLOG_QUOTA_BYTES = 1L << 40;
  private static final Duration MAX_WARM_UP = Duration.ofSeconds(15);

  record Options(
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
      Duration duration) {
    Options {
      BenchmarkOptions.checkRange("rate", messagesPerSecond, UNLIMITED_RATE, Integer.MAX_VALUE);
      if (workload == WorkloadKind.BURST) {
        throw new IllegalArgumentException("the burst workload is not available over HTTP");
      } else if (usesTenantTokens && batchSize != 1) {
        throw new IllegalArgumentException("--tenant-tokens needs --batch-size 1");
      } else if (workload != WorkloadKind.ZIPF && (usesIdempotencyKeys || emitsAlways)) {
        throw new IllegalArgumentException(
            "--idempotency-keys and --emit-always need the zipf workload");
      } else if (usesIdempotencyKeys && usesSequences) {
        throw new IllegalArgumentException("pass only one of --idempotency-keys and --sequences");
      }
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

  record Result(
      long acknowledgedPerSecond,
      double requestP50Millis,
      double requestP99Millis,
      double serverCpuMicrosPerMessage,
      long outputsPerSecond,
      Verification verification) {}

  private interface SenderTask {
    void run(HttpSender sender) throws IOException, InterruptedException;
  }

  private final Options options;
  private final Consumer<String> progress;
  private final List<HttpNodeClient> clients = new ArrayList<>();
  private final List<HttpSender> senders = new ArrayList<>();

  private long serverCpuNanos;

  HttpBenchmark(Options options, Consumer<String> progress) {
    this.options = options;
    this.progress = progress;
  }

  /** Runs once. The cluster keeps the benchmark's tenants. */
  Result run(LocalCluster cluster) throws IOException, InterruptedException {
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
      Concurrently.forEach(
          senders, MAX_PRELOAD_CONCURRENCY, sender -> runTask(HttpSender::preload, sender));

      var checker = new Checker(workload, histories);
      progress.accept(
          "sending for %d s, after a warm-up".formatted(options.duration().toSeconds()));
      Duration warmUp = Collections.min(List.of(options.duration().dividedBy(2), MAX_WARM_UP));
      var timeline = Timeline.create(Timeline.getNowNanos(), warmUp, options.duration());
      CompletableFuture<?> sending =
          CompletableFuture.runAsync(
              () -> sendMessages(timeline, client, cluster), Thread::startVirtualThread);
      long readStartNanos = Timeline.getNowNanos();
      if (hasOneStream) {
        PawlClient.await(sending);
        readStartNanos = Timeline.getNowNanos();
        readEvents(targets.batchEndpoint(), workload, checker);
      } else {
        new OutputCollector(client, tenants, checker)
            .collect(new TrafficRecorder(timeline, workload.getTenantCount()), sending::isDone);
        PawlClient.await(sending);
      }
      long readNanos = Timeline.getNowNanos() - readStartNanos;

      progress.accept("verifying all states and outputs");
      var placement = new KeyPlacement(workload, tenants, client.getRouting().partitioner());
      return createResult(
          new InstanceReader(client, workload, tenants, checker).verify(placement), readNanos);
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
    List<Integer> tenantIndexes = tenants.getOwnedTenants();
    var tenantEndpoints =
        new HttpNodeClient.Endpoint[options.usesTenantTokens() ? tenantIndexes.size() : 0];
    Concurrently.forEach(
        tenantIndexes.subList(0, tenantEndpoints.length),
        CATALOG_CONCURRENCY,
        index -> {
          String tenant = tenants.getName(index);
          tenantEndpoints[index] =
              HttpNodeClient.Endpoint.ofStream(
                  tenant, admin.createToken(tenant, Principal.Role.SEND).secret());
        });
    return new HttpSender.Targets(
        new HttpNodeClient.Endpoint("/v1", admin.createToken(null, Principal.Role.SEND).secret()),
        tenantIndexes.stream().map(index -> tenants.getName(index) + "/" + Tenants.STREAM).toList(),
        List.of(tenantEndpoints));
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
      HttpSender.Targets targets) {
    List<Integer> nodeIds = cluster.getNodeIds();
    int clientCount = Math.min(histories.size(), CLIENTS_PER_NODE * nodeIds.size());
    for (int index = 0; index < clientCount; index++) {
      clients.add(
          new HttpNodeClient(
              cluster.getConfig(nodeIds.get(index % nodeIds.size())).findHttpUrl().orElseThrow()));
    }
    for (SendHistory history : histories) {
      senders.add(
          new HttpSender(
              workload, history, clients.get(senders.size() % clientCount), targets, options));
    }
  }

  private void sendMessages(Timeline timeline, PawlClient client, LocalCluster cluster) {
    CompletableFuture<?> sending =
        CompletableFuture.runAsync(
            () ->
                Concurrently.forEach(
                    senders,
                    senders.size(),
                    sender -> runTask(next -> next.send(timeline), sender)),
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

  private void readEvents(HttpNodeClient.Endpoint endpoint, Workload workload, Checker checker)
      throws IOException, InterruptedException {
    progress.accept("reading the outputs");
    List<String> moduleNames = workload.getModuleNames();
    clients
        .getFirst()
        .readOutputs(
            endpoint,
            event ->
                checker.addOutput(
                    moduleNames.indexOf(event.module()), event.key(), event.payloadBase64()));
  }

  private static void runTask(SenderTask task, HttpSender sender) {
    try {
      task.run(sender);
    } catch (IOException e) {
      throw new UncheckedIOException(e.getMessage(), e);
    } catch (InterruptedException _) {
      throw new CancellationException("the benchmark was interrupted");
    }
  }

  private Result createResult(Verification verification, long readNanos) {
    var latencies = new Latencies();
    senders.forEach(sender -> latencies.add(sender.getLatencies()));
    long acknowledgedCount = senders.stream().mapToLong(HttpSender::getAcknowledgedCount).sum();
    return new Result(
        Math.round(acknowledgedCount * 1e9 / options.duration().toNanos()),
        latencies.getPercentileMillis(50),
        latencies.getPercentileMillis(99),
        Math.round(serverCpuNanos / 10.0 / Math.max(acknowledgedCount, 1)) / 100.0,
        Math.round(verification.outputCount() * 1e9 / readNanos),
        verification);
  }
}
