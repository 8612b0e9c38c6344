package dev.pawl.bench.run;

import dev.pawl.bench.measurement.MachineMonitor;
import dev.pawl.bench.measurement.ResourceMonitor;
import dev.pawl.bench.measurement.ResourceUsage;
import dev.pawl.bench.measurement.Timeline;
import dev.pawl.bench.measurement.TrafficMeasurements;
import dev.pawl.bench.measurement.TrafficRecorder;
import dev.pawl.bench.verification.Checker;
import dev.pawl.bench.verification.SendHistory;
import dev.pawl.bench.verification.Verification;
import dev.pawl.bench.workload.Workload;
import dev.pawl.bench.workload.WorkloadKind;
import dev.pawl.client.PawlClient;
import dev.pawl.client.Producer;
import dev.pawl.client.ProducerOptions;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;

/** The threads and connections of one client, for one preload and any number of timed runs. */
public final class Session implements AutoCloseable {
  private static final int CORES_PER_SENDING_THREAD = 2;
  private static final int MESSAGES_PER_SECOND_PER_SENDING_THREAD = 200_000;
  private static final int MAX_SENDING_THREAD_COUNT = 8;
  private static final long SAMPLE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** A first message can wait for the loads of thousands of other tenants' modules. */
  private static final Duration PRELOAD_TIMEOUT = Duration.ofMinutes(5);

  /** What one timed run measured. */
  public record Measurements(TrafficMeasurements traffic, ResourceUsage usage) {
    public Measurements merge(Measurements other) {
      return new Measurements(traffic.merge(other.traffic), usage.merge(other.usage));
    }
  }

  private final BenchmarkOptions options;
  private final TargetCluster cluster;
  private final Workload workload;
  private final Tenants tenants;
  private final PawlClient client;
  private final Consumer<String> progress;
  private final DeployLoad deployLoad;
  private final KeyPlacement placement;
  private final List<SendHistory> histories;
  private final Checker checker;
  private final OutputCollector outputs;
  private final List<KeySender> senders = new ArrayList<>();
  private final List<LoadGenerator> generators = new ArrayList<>();
  private final ExecutorService executor =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("pawl-bench-", 0).daemon().factory());

  Session(
      BenchmarkOptions options,
      TargetCluster cluster,
      Workload workload,
      Tenants tenants,
      PawlClient client,
      Consumer<String> progress) {
    this.progress = progress;
    deployLoad = new DeployLoad(workload, tenants, options.seed());
    this.options = options;
    this.cluster = cluster;
    this.workload = workload;
    this.tenants = tenants;
    this.client = client;
    int threadCount = computeThreadCount(options);
    placement = new KeyPlacement(workload, tenants, client);
    histories =
        placement.divideKeys(threadCount, options.sendsToAllPartitions(), options.seed()).stream()
            .map(SendHistory::new)
            .toList();
    checker = new Checker(workload, histories);
    outputs = new OutputCollector(client, workload, tenants, checker);
  }

  /** Uses no more threads than the rate needs, because each makes its own socket writes. */
  private static int computeThreadCount(BenchmarkOptions options) {
    if (options.generatorThreadCount() != BenchmarkOptions.AUTOMATIC) {
      return options.generatorThreadCount();
    }
    long highestRate =
        options.messagesPerSecond() == BenchmarkOptions.MAX_RATE
            ? Long.MAX_VALUE
            : options.trialRates().stream().reduce(options.messagesPerSecond(), Math::max);
    long neededCount =
        Math.ceilDiv(highestRate / options.clientCount(), MESSAGES_PER_SECOND_PER_SENDING_THREAD);
    int availableCount = Runtime.getRuntime().availableProcessors() / CORES_PER_SENDING_THREAD;
    return Math.clamp(Math.min(neededCount, availableCount), 1, MAX_SENDING_THREAD_COUNT);
  }

  /** Starts the senders, and creates every instance at its full size. */
  void preload() {
    Integer faultyNodeId = options.faultyNodeId();
    BitSet unaffectedKeys =
        faultyNodeId == null
            ? new BitSet()
            : placement.findKeysWithoutReplica(client.getRouting(), faultyNodeId);
    List<CompletableFuture<?>> tasks = new ArrayList<>();
    for (SendHistory history : histories) {
      var sender =
          new KeySender(workload, history, unaffectedKeys, tenants, client.createProducer());
      senders.add(sender);
      var generator =
          new LoadGenerator(
              sender, history, workload.createKeySelector(history.getKeys()), options.seed());
      generators.add(generator);
      tasks.add(startTask(() -> preloadKeys(history)));
    }
    tasks.forEach(PawlClient::await);
    // Promotes the long-lived objects now, so that no pause in the timed part has to copy them.
    System.gc();
  }

  /**
   * A bulk load waits at a tenant's rate quota. The timed traffic's refusals are counted instead.
   */
  private void preloadKeys(SendHistory history) throws InterruptedException {
    Producer producer =
        client.createProducer(
            ProducerOptions.DEFAULT.withQuotaRetries(true).withDeliveryTimeout(PRELOAD_TIMEOUT));
    try (var sender = new KeySender(workload, history, new BitSet(), tenants, producer)) {
      LoadGenerator.preload(sender, history);
    }
  }

  /** Sends at a fixed rate, with the options' fault, until every answer and output has arrived. */
  Measurements measure(Timeline timeline, long messagesPerSecond) throws InterruptedException {
    boolean hasOutage = options.workload() == WorkloadKind.BURST;
    var unsentCount = new LongAdder();
    List<TrafficRecorder> recorders = new ArrayList<>();
    List<CompletableFuture<?>> sends = new ArrayList<>();
    for (LoadGenerator generator : generators) {
      var recorder = new TrafficRecorder(timeline, workload.getTenantCount());
      recorders.add(recorder);
      sends.add(
          startTask(
              () ->
                  unsentCount.add(
                      generator.run(timeline, messagesPerSecond, hasOutage, recorder))));
    }
    CompletableFuture<?> sending =
        CompletableFuture.allOf(sends.toArray(CompletableFuture<?>[]::new));
    var total = new TrafficRecorder(timeline, workload.getTenantCount());
    CompletableFuture<?> collecting = startTask(() -> outputs.collect(total, sending::isDone));
    CompletableFuture<?> fault = startTask(() -> injectFault(timeline));
    CompletableFuture<?> deploying = startTask(() -> replaceModules(timeline));

    var machines = new MachineMonitor(client);
    CompletableFuture<?> observing = startTask(() -> machines.observeWindows(timeline));

    Timeline.sleepUntil(timeline.startNanos());
    var monitor = new ResourceMonitor(client, cluster.local());
    long nextSampleNanos = timeline.startNanos() + SAMPLE_INTERVAL_NANOS;
    while (!sending.isDone()) {
      Thread.sleep(10);
      if (Timeline.getNowNanos() >= nextSampleNanos) {
        monitor.sample();
        nextSampleNanos += SAMPLE_INTERVAL_NANOS;
      }
    }
    monitor.sample();
    PawlClient.await(observing);
    ResourceUsage usage = monitor.getUsage(machines.getWindows());

    PawlClient.await(sending);
    PawlClient.await(collecting);
    PawlClient.await(fault);
    PawlClient.await(deploying);
    recorders.forEach(total::add);
    return new Measurements(total.createMeasurements(unsentCount.sum()), usage);
  }

  private void replaceModules(Timeline timeline) throws InterruptedException {
    int deploysPerSecond = options.scaleOptions().deploysPerSecond();
    if (deploysPerSecond > 0) {
      progress.accept(deployLoad.run(timeline, deploysPerSecond));
    }
  }

  private void injectFault(Timeline timeline) throws IOException, InterruptedException {
    Fault fault = options.fault();
    if (fault == null || !tenants.isOwned(0)) {
      return;
    }
    if (fault.needsLocalCluster()) {
      NodeFault.inject(fault, Objects.requireNonNull(cluster.local()), timeline);
    } else {
      HostileTenant.run(client, tenants, timeline);
    }
  }

  /** Compares all instances and outputs with the model. Call it once, after the last run. */
  Verification verify() {
    return new InstanceReader(client, workload, tenants, checker).verify(placement);
  }

  /** Interrupts the threads, and waits until they have undone their fault. */
  @Override
  public void close() {
    executor.shutdownNow();
    executor.close();
    senders.forEach(KeySender::close);
  }

  private interface Task {
    void run() throws IOException, InterruptedException;
  }

  private CompletableFuture<?> startTask(Task task) {
    return CompletableFuture.runAsync(
        () -> {
          try {
            task.run();
          } catch (IOException e) {
            throw new UncheckedIOException(e.getMessage(), e);
          } catch (InterruptedException _) {
            throw new CancellationException("the benchmark was interrupted");
          }
        },
        executor);
  }
}
