package dev.pawl.connectors;

import static dev.pawl.connectors.TestKafka.TIMEOUT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.bench.measurement.Latencies;
import dev.pawl.bench.verification.Checker;
import dev.pawl.bench.verification.SendHistory;
import dev.pawl.bench.verification.Verification;
import dev.pawl.bench.workload.GuestMath;
import dev.pawl.bench.workload.KeySelector;
import dev.pawl.bench.workload.Keys;
import dev.pawl.bench.workload.Workload;
import dev.pawl.bench.workload.WorkloadKind;
import dev.pawl.bench.workload.ZipfWorkload;
import dev.pawl.client.Admin;
import dev.pawl.client.ConsumerOptions;
import dev.pawl.client.OutputConsumer;
import dev.pawl.client.PawlClient;
import dev.pawl.protocol.Output;
import dev.pawl.protocol.PartitionRequest;
import dev.pawl.protocol.Quotas;
import dev.pawl.server.local.LocalCluster;
import dev.pawl.server.local.LocalClusterSpec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Measures one source process on a topic that all tenants of a workload share, the nodes' memory
 * across kills of that process, and one sink process. It verifies every state and output. {@code
 * bin/bench-connectors} runs it; the test suite does not.
 */
class ConnectorBenchmark {
  private static final WorkloadKind WORKLOAD =
      WorkloadKind.valueOf(System.getProperty("workload", "fleet").toUpperCase(Locale.ROOT));
  private static final long SEED = Long.getLong("seed", System.currentTimeMillis());
  private static final int RECORD_COUNT = Integer.getInteger("records", 20_000_000);
  private static final int RATE = Integer.getInteger("rate", 0);
  private static final int KEY_COUNT = Integer.getInteger("keys", WORKLOAD.getDefaultKeyCount());
  private static final int KILL_COUNT = Integer.getInteger("kills", 0);
  private static final int WINDOW_MILLIS = 10_000;
  private static final int RECORDS_PER_KILL = 1_000_000;
  private static final int PARTITION_COUNT = Integer.getInteger("kafkaPartitions", 24);
  private static final String CONNECTOR_JVM_OPTIONS =
      System.getProperty("connectorJvmOptions", "-XX:+UseParallelGC -XX:ParallelGCThreads=4");
  private static final Duration SAMPLE_INTERVAL = Duration.ofMillis(100);

  /** How many records a connector had completed, at a time after its start. */
  private record Sample(double seconds, long recordCount) {}

  @TempDir Path directory;
  private final Workload workload =
      Boolean.getBoolean("emitAlways")
          ? new ZipfWorkload(SEED, KEY_COUNT, 1, /* emitsAlways= */ true)
          : WORKLOAD.createWorkload(SEED, KEY_COUNT, 1);
  private final int[] keys = IntStream.range(0, KEY_COUNT).toArray();
  private final KeySelector selector = workload.createKeySelector(keys);
  private final SendHistory history = new SendHistory(keys);
  private final Checker checker = new Checker(workload, List.of(history));
  private final List<String> results = new ArrayList<>();
  private TestKafka kafka;
  private LocalCluster cluster;
  private long writtenCount;

  @Test
  void measureSourceAndSink() throws Exception {
    try (TestKafka startedKafka = TestKafka.start(directory, List.of("-Xmx2g"));
        LocalCluster startedCluster = LocalCluster.startTemporary(LocalClusterSpec.ofNodes(3));
        PawlClient client = startedCluster.connect()) {
      kafka = startedKafka;
      cluster = startedCluster;
      createTenants(client.getAdmin());
      for (String topic : List.of("inputs", "outputs", "dead-letters")) {
        kafka.createTopic(topic, PARTITION_COUNT);
      }
      measureSource();
      for (int count = 1; count <= KILL_COUNT; count++) {
        killAndRestartSource(count);
      }
      measureSink(client.getAdmin());
      verifyStates(client.getAdmin());
    } finally {
      results.forEach(System.out::println);
    }
  }

  private void createTenants(Admin admin) {
    // The sink starts after the source has ended, so a tenant's backlog must hold all its outputs.
    admin.changeDefaultQuotas(List.of(new Quotas.Limit(Quotas.Kind.BACKLOG_BYTES, 1L << 40)));
    admin.createSubscription(PartitionRequest.ALL_STREAMS, "kafka", true);
    IntStream.range(0, workload.getTenantCount())
        .parallel()
        .forEach(tenant -> admin.createTenant("t" + tenant));
    forEachModule(
        (tenant, module) ->
            admin.deployModule(
                "t" + tenant,
                "events",
                workload.getModuleNames().get(module),
                workload.createModule(tenant, module),
                false));
  }

  private void forEachModule(BiConsumer<Integer, Integer> action) {
    IntStream.range(0, workload.getTenantCount())
        .parallel()
        .forEach(
            tenant ->
                IntStream.range(0, workload.getModuleNames().size())
                    .forEach(module -> action.accept(tenant, module)));
  }

  /** After a preload, the source keeps up with a rate or, without one, drains a backlog. */
  private void measureSource() throws Exception {
    try (ChildJvm source = startSource()) {
      writeInputs(IntStream.of(keys), 0);
      sampleProgress("source", source, this::fetchSourceOffsets, writtenCount);
      if (RATE > 0) {
        AtomicBoolean isDone = new AtomicBoolean();
        var latencies =
            CompletableFuture.supplyAsync(
                () -> measureLatencies(isDone::get), Thread::startVirtualThread);
        Duration cpuBefore = getCpuTime(source.process().toHandle());
        Duration nodesBefore = getNodesCpuTime();
        long startNanos = System.nanoTime();
        writeInputs(selectKeys(RECORD_COUNT), RATE);
        double seconds = (System.nanoTime() - startNanos) / 1e9;
        double lagSeconds =
            sampleProgress("source", source, this::fetchSourceOffsets, writtenCount)
                .getLast()
                .seconds();
        results.add(
            "source: %.0f messages/s for %.0f s, all committed %.1f s later, %s"
                .formatted(
                    RECORD_COUNT / seconds,
                    seconds,
                    lagSeconds,
                    describeCpu(source, cpuBefore, nodesBefore, RECORD_COUNT)));
        isDone.set(true);
        results.add(latencies.join());
        return;
      }
    }
    writeInputs(selectKeys(RECORD_COUNT), 0);
    try (ChildJvm source = startSource()) {
      measureDrain("source", source, () -> fetchSourceOffsets() - KEY_COUNT, RECORD_COUNT);
    }
  }

  /** Kills the source while it sends. The heap is measured once its successor has caught up. */
  private void killAndRestartSource(int killNumber) throws Exception {
    writeInputs(selectKeys(RECORDS_PER_KILL), 0);
    try (ChildJvm source = startSource()) {
      while (fetchSourceOffsets() == writtenCount - RECORDS_PER_KILL
          && source.process().isAlive()) {
        Thread.sleep(SAMPLE_INTERVAL);
      }
    }
    long uncommittedCount = writtenCount - fetchSourceOffsets();
    try (ChildJvm source = startSource()) {
      sampleProgress("source", source, this::fetchSourceOffsets, writtenCount);
      results.add(
          "kill %d, with %d records uncommitted: live heap of node 1 %d MiB, and of the source %d MiB"
              .formatted(
                  killNumber,
                  uncommittedCount,
                  measureLiveMib(cluster.findProcess(1).orElseThrow().pid()),
                  measureLiveMib(source.process().pid())));
    }
  }

  private static long measureLiveMib(long processId) throws IOException {
    String jcmd = Path.of(System.getProperty("java.home"), "bin", "jcmd").toString();
    Process histogram =
        new ProcessBuilder(jcmd, Long.toString(processId), "GC.class_histogram").start();
    String total = histogram.inputReader().lines().toList().getLast();
    return Long.parseLong(total.substring(total.lastIndexOf(' ') + 1)) >> 20;
  }

  private void measureSink(Admin admin) throws Exception {
    long outputCount =
        admin.describeSubscriptions(PartitionRequest.ALL_STREAMS).getFirst().lag().pendingCount();
    try (ChildJvm sink =
        startConnector("sink", "--topic=outputs", "--all-tenants", "--subscription=kafka")) {
      measureDrain(
          "sink", sink, () -> sumPartitions("outputs", kafka::fetchEndOffset), outputCount);
    }
    readOutputs();
  }

  private void verifyStates(Admin admin) {
    forEachModule(
        (tenant, module) ->
            admin.forEachInstance(
                "t" + tenant,
                "events",
                workload.getModuleNames().get(module),
                instance -> checker.addInstance(tenant, module, instance.key(), instance.state())));
    Verification verification = checker.finish();
    assertThat(verification.mismatches()).as("seed " + SEED).isEmpty();
    results.add(
        "verified: %d instances of %d tenants and %d outputs, with seed %d"
            .formatted(
                verification.instanceCount(),
                workload.getTenantCount(),
                verification.outputCount(),
                SEED));
  }

  private IntStream selectKeys(int count) {
    return IntStream.generate(selector::selectIndex).limit(count);
  }

  /** With a {@code rate}, each payload has the wall-clock time at which it was due. */
  private void writeInputs(IntStream selectedKeys, int rate) {
    long startMillis = System.currentTimeMillis();
    long startCount = writtenCount;
    try (Producer<byte[], byte[]> producer = kafka.getClients().createProducer(Map.of())) {
      selectedKeys.forEach(
          key -> {
            long dueMillis =
                rate == 0 ? 0 : startMillis + (writtenCount - startCount) * 1000 / rate;
            while (rate > 0 && System.currentTimeMillis() < dueMillis) {
              LockSupport.parkUntil(dueMillis);
            }
            byte[] payload = new byte[workload.getMaxPayloadSize()];
            workload.writePayload(key, history.takeOrdinal(key), dueMillis, payload);
            String route = "t" + workload.getTenant(key) + "/events/" + Keys.formatName(key);
            var _ = producer.send(new ProducerRecord<>("inputs", route.getBytes(UTF_8), payload));
            writtenCount++;
          });
    }
  }

  private ChildJvm startSource() throws IOException {
    // A static member takes over from its killed predecessor without waiting for a timeout.
    Path config =
        Files.writeString(directory.resolve("source.properties"), "group.instance.id=source\n");
    return startConnector(
        "source",
        "--topic=inputs",
        "--route-by-key-prefix",
        "--dead-letter-topic=dead-letters",
        "--kafka-config=" + config);
  }

  private ChildJvm startConnector(String kind, String... options) throws IOException {
    List<String> arguments = new ArrayList<>(List.of("run", kind, "--name=" + kind));
    arguments.add("--bootstrap-servers=" + kafka.getBootstrapServers());
    arguments.add("--data-dir=" + cluster.getDirectory());
    arguments.addAll(List.of(options));
    return ChildJvm.start(
        directory.resolve(kind + ".log"), List.of(CONNECTOR_JVM_OPTIONS.split(" ")), arguments);
  }

  /** The total includes the start of the process; the sustained rate omits the first quarter. */
  private void measureDrain(String kind, ChildJvm connector, LongSupplier progress, long count)
      throws Exception {
    Duration nodesBefore = getNodesCpuTime();
    List<Sample> samples = sampleProgress(kind, connector, progress, count);
    String cpu = describeCpu(connector, Duration.ZERO, nodesBefore, count);
    connector.stop();
    Sample first = samples.stream().filter(s -> s.recordCount() <= count / 4).toList().getLast();
    Sample last = samples.getLast();
    results.add(
        "%s: %.0f messages/s sustained, %.0f in total (%.1f s), %s"
            .formatted(
                kind,
                (last.recordCount() - first.recordCount()) / (last.seconds() - first.seconds()),
                count / last.seconds(),
                last.seconds(),
                cpu));
  }

  private String describeCpu(
      ChildJvm connector, Duration connectorBefore, Duration nodesBefore, long count) {
    return "CPU per message %.2f us in the connector and %.2f us in the nodes"
        .formatted(
            getCpuTime(connector.process().toHandle()).minus(connectorBefore).toNanos()
                / 1e3
                / count,
            getNodesCpuTime().minus(nodesBefore).toNanos() / 1e3 / count);
  }

  private Duration getNodesCpuTime() {
    return cluster.getNodeIds().stream()
        .map(id -> getCpuTime(cluster.findProcess(id).orElseThrow()))
        .reduce(Duration.ZERO, Duration::plus);
  }

  private static Duration getCpuTime(ProcessHandle process) {
    return process.info().totalCpuDuration().orElseThrow();
  }

  /** Samples each change. Transaction markers count too, so the end is when the changes stop. */
  private List<Sample> sampleProgress(
      String kind, ChildJvm connector, LongSupplier progress, long endCount) throws Exception {
    long startNanos = System.nanoTime();
    List<Sample> samples = new ArrayList<>(List.of(new Sample(0, 0)));
    while (true) {
      Thread.sleep(SAMPLE_INTERVAL);
      Sample sample = new Sample((System.nanoTime() - startNanos) / 1e9, progress.getAsLong());
      double idleSeconds = sample.seconds() - samples.getLast().seconds();
      if (sample.recordCount() > samples.getLast().recordCount()) {
        samples.add(sample);
      } else if (sample.recordCount() >= endCount && idleSeconds > 1) {
        return samples;
      } else if (!connector.process().isAlive() || idleSeconds > TIMEOUT.toSeconds()) {
        throw new AssertionError(
            "the connector stopped at "
                + sample
                + Files.readString(directory.resolve(kind + ".log")));
      }
    }
  }

  private long fetchSourceOffsets() {
    return sumPartitions(
        "inputs", partition -> Math.max(0, kafka.fetchCommittedOffset("source", partition)));
  }

  private static long sumPartitions(String topic, ToLongFunction<TopicPartition> function) {
    return IntStream.range(0, PARTITION_COUNT)
        .mapToObj(index -> new TopicPartition(topic, index))
        .mapToLong(function)
        .sum();
  }

  private void readOutputs() {
    long endOffsetSum = sumPartitions("outputs", kafka::fetchEndOffset);
    try (Consumer<byte[], byte[]> consumer = kafka.createConsumer("outputs", PARTITION_COUNT)) {
      while (sumPartitions("outputs", consumer::position) < endOffsetSum) {
        for (ConsumerRecord<byte[], byte[]> record : consumer.poll(SAMPLE_INTERVAL)) {
          String module = new String(record.headers().lastHeader("pawl-module").value(), UTF_8);
          checker.addOutput(
              workload.getModuleNames().indexOf(module),
              new String(record.key(), UTF_8),
              record.value());
        }
      }
    }
  }

  /** Follows the outputs, and commits none. Returns their latencies from the intended writes. */
  private String measureLatencies(BooleanSupplier isDone) {
    Latencies all = new Latencies();
    Map<Long, Latencies> windows = new TreeMap<>();
    try (PawlClient client = cluster.connect();
        OutputConsumer consumer =
            client.createConsumer(ConsumerOptions.of(PartitionRequest.ALL_STREAMS))) {
      while (!isDone.getAsBoolean()) {
        for (Output output : consumer.poll(SAMPLE_INTERVAL)) {
          long dueMillis = GuestMath.getSendTime(output.payload());
          if (dueMillis > 0) {
            long latencyNanos = Duration.ofMillis(System.currentTimeMillis() - dueMillis).toNanos();
            all.recordNanos(latencyNanos);
            windows
                .computeIfAbsent(dueMillis / WINDOW_MILLIS, _ -> new Latencies())
                .recordNanos(latencyNanos);
          }
        }
      }
    }
    return "from write to output: p50 %.0f ms, p99 %.0f ms, and by window %s"
        .formatted(
            all.getPercentileMillis(50),
            all.getPercentileMillis(99),
            windows.values().stream()
                .map(window -> Math.round(window.getPercentileMillis(99)))
                .toList());
  }
}
