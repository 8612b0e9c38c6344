package dev.pawl.connectors;

import static dev.pawl.connectors.TestKafka.TIMEOUT;
import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.client.PawlClient;
import dev.pawl.protocol.PartitionRequest;
import dev.pawl.protocol.Quotas;
import dev.pawl.server.local.LocalCluster;
import dev.pawl.server.local.LocalClusterSpec;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Measures how fast one source process drains a topic that many tenants share, and then how fast
 * one sink process drains the outputs, and verifies every output. {@code bin/bench-connectors} runs
 * it; the test suite does not.
 */
class ConnectorBenchmark {
  private static final int RECORD_COUNT = Integer.getInteger("records", 12_000_000);
  private static final int TENANT_COUNT = Integer.getInteger("tenants", 1000);
  private static final int KEY_COUNT = Integer.getInteger("keys", 200_000);
  private static final int PARTITION_COUNT = Integer.getInteger("kafkaPartitions", 8);
  private static final String CONNECTOR_JVM_OPTIONS =
      System.getProperty("connectorJvmOptions", "-XX:+UseG1GC -XX:MaxGCPauseMillis=20");
  private static final int PAYLOAD_BYTES = 200;
  private static final Duration SAMPLE_INTERVAL = Duration.ofMillis(100);

  /** How many records a connector had completed, at a time after its start. */
  private record Sample(double seconds, long recordCount) {}

  @TempDir Path directory;
  private TestKafka kafka;
  private LocalCluster cluster;

  @Test
  void measureSourceAndSink() throws Exception {
    try (TestKafka startedKafka = TestKafka.start(directory, List.of("-Xmx2g"));
        LocalCluster startedCluster = LocalCluster.startTemporary(LocalClusterSpec.ofNodes(3))) {
      kafka = startedKafka;
      cluster = startedCluster;
      createTenants();
      for (String topic : List.of("inputs", "outputs", "dead-letters")) {
        kafka.createTopic(topic, PARTITION_COUNT);
      }
      int[] expectedCounts = writeInputs();
      String sourceResult =
          measureConnector(
              "source",
              () -> sumPartitions("inputs", this::fetchSourceOffset),
              "--topic=inputs",
              "--route-by-header=route",
              "--dead-letter-topic=dead-letters");
      String sinkResult =
          measureConnector(
              "sink",
              () -> sumPartitions("outputs", kafka::fetchEndOffset),
              "--topic=outputs",
              "--all-tenants",
              "--subscription=kafka");
      assertThat(readOutputCounts()).isEqualTo(expectedCounts);
      System.out.printf(
          "%s%n%s%nverified: %d records of %d tenants, each once and in key order%n",
          sourceResult, sinkResult, RECORD_COUNT, TENANT_COUNT);
    }
  }

  private void createTenants() throws Exception {
    byte[] module = ConnectorTestBase.compileCounterModule();
    // The sink starts after the source has ended, so a tenant's backlog must hold all its outputs.
    Quotas limits = Quotas.DEFAULT;
    Quotas quotas =
        new Quotas(
            limits.messagesPerSecond(),
            limits.fuelPerSecond(),
            limits.instanceCount(),
            limits.stateBytes(),
            limits.timerCount(),
            /* backlogBytes= */ 1L << 40,
            limits.sourceCount(),
            limits.moduleBytes());
    try (PawlClient client = cluster.connect()) {
      client.getAdmin().createSubscription(PartitionRequest.ALL_STREAMS, "kafka", true);
      IntStream.range(0, TENANT_COUNT)
          .parallel()
          .forEach(
              index -> {
                client.getAdmin().createTenant("t" + index);
                client.getAdmin().setQuotas("t" + index, quotas);
                client.getAdmin().deployModule("t" + index, "events", "counter", module, false);
              });
    }
  }

  /** Returns the number of records per key. The busiest 1% of the keys get 22% of the records. */
  private int[] writeInputs() {
    int[] counts = new int[KEY_COUNT];
    SplittableRandom random = new SplittableRandom(1);
    try (Producer<byte[], byte[]> producer = kafka.getClients().createProducer(Map.of())) {
      for (int index = 0; index < RECORD_COUNT; index++) {
        int key = (int) (KEY_COUNT * Math.pow(random.nextDouble(), 3));
        ProducerRecord<byte[], byte[]> record =
            new ProducerRecord<>(
                "inputs", Integer.toString(key).getBytes(UTF_8), createPayload(key, ++counts[key]));
        record.headers().add("route", ("t" + key % TENANT_COUNT + "/events").getBytes(UTF_8));
        var _ = producer.send(record);
      }
    }
    return counts;
  }

  private static byte[] createPayload(int key, int ordinal) {
    byte[] payload = new byte[PAYLOAD_BYTES];
    new SplittableRandom((long) key << Integer.SIZE | ordinal).nextBytes(payload);
    return payload;
  }

  /** The total includes the start of the process; the sustained rate omits the first quarter. */
  private String measureConnector(String kind, LongSupplier progress, String... options)
      throws Exception {
    List<String> arguments = new ArrayList<>(List.of("run", kind, "--name=" + kind));
    arguments.add("--bootstrap-servers=" + kafka.getBootstrapServers());
    arguments.add("--data-dir=" + cluster.getDirectory());
    arguments.addAll(List.of(options));
    Path logFile = directory.resolve(kind + ".log");
    List<String> jvmOptions = List.of(CONNECTOR_JVM_OPTIONS.split(" "));
    try (ChildJvm connector = ChildJvm.start(logFile, jvmOptions, arguments)) {
      List<Sample> samples = sampleProgress(progress, connector, logFile);
      Duration cpuTime = connector.process().info().totalCpuDuration().orElseThrow();
      connector.stop();
      Sample first =
          samples.stream().filter(s -> s.recordCount() >= RECORD_COUNT / 4).findFirst().get();
      Sample last = samples.getLast();
      return "%s: %.0f messages/s sustained, %.0f in total (%.1f s), %.2f us of connector CPU per message"
          .formatted(
              kind,
              (last.recordCount() - first.recordCount()) / (last.seconds() - first.seconds()),
              RECORD_COUNT / last.seconds(),
              last.seconds(),
              cpuTime.toNanos() / 1e3 / RECORD_COUNT);
    }
  }

  /** Samples each change. Transaction markers count too, so the end is when the changes stop. */
  private static List<Sample> sampleProgress(LongSupplier progress, ChildJvm connector, Path log)
      throws Exception {
    long startNanos = System.nanoTime();
    List<Sample> samples = new ArrayList<>(List.of(new Sample(0, 0)));
    while (true) {
      Thread.sleep(SAMPLE_INTERVAL);
      Sample sample = new Sample((System.nanoTime() - startNanos) / 1e9, progress.getAsLong());
      double idleSeconds = sample.seconds() - samples.getLast().seconds();
      if (sample.recordCount() > samples.getLast().recordCount()) {
        samples.add(sample);
      } else if (sample.recordCount() >= RECORD_COUNT && idleSeconds > 1) {
        return samples;
      } else if (!connector.process().isAlive() || idleSeconds > TIMEOUT.toSeconds()) {
        throw new AssertionError("the connector stopped at " + sample + Files.readString(log));
      }
    }
  }

  private long fetchSourceOffset(TopicPartition partition) {
    return Math.max(0, kafka.fetchCommittedOffset("source", partition));
  }

  private static long sumPartitions(String topic, ToLongFunction<TopicPartition> function) {
    return IntStream.range(0, PARTITION_COUNT)
        .mapToObj(index -> new TopicPartition(topic, index))
        .mapToLong(function)
        .sum();
  }

  /** Returns the number of outputs per key. Output N must hold the count N and payload N. */
  private int[] readOutputCounts() {
    int[] counts = new int[KEY_COUNT];
    long endOffsetSum = sumPartitions("outputs", kafka::fetchEndOffset);
    try (Consumer<byte[], byte[]> consumer = kafka.createConsumer("outputs", PARTITION_COUNT)) {
      while (sumPartitions("outputs", consumer::position) < endOffsetSum) {
        ConsumerRecords<byte[], byte[]> records = consumer.poll(SAMPLE_INTERVAL);
        for (ConsumerRecord<byte[], byte[]> record : records) {
          int key = Integer.parseInt(new String(record.key(), UTF_8));
          ByteBuffer expected = ByteBuffer.allocate(Integer.BYTES + PAYLOAD_BYTES);
          expected.order(LITTLE_ENDIAN).putInt(++counts[key]).put(createPayload(key, counts[key]));
          if (!Arrays.equals(record.value(), expected.array())) {
            throw new AssertionError("output " + counts[key] + " of key " + key + " differs");
          }
        }
      }
    }
    return counts;
  }
}
