package dev.pawl.connectors;

import static dev.pawl.connectors.InputFeeder.KEY_COUNT;
import static dev.pawl.connectors.TestBroker.TIMEOUT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.client.ConsumerOptions;
import dev.pawl.client.OutputConsumer;
import dev.pawl.client.PawlClient;
import dev.pawl.protocol.Limits;
import dev.pawl.protocol.Output;
import dev.pawl.protocol.PartitionRequest;
import dev.pawl.protocol.Quotas;
import dev.pawl.sandbox.WatCompiler;
import dev.pawl.server.local.LocalCluster;
import dev.pawl.server.local.LocalClusterSpec;
import dev.pawl.server.local.Polling;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs connector processes between a real Kafka broker and a real Pawl cluster. */
class KafkaConnectorTest {
  private static final int PARTITION_COUNT = 4;
  private static final int ROUNDS_PER_STEP = 10;
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(10);

  @TempDir static Path directory;
  private static TestBroker broker;
  private static LocalCluster cluster;
  private static PawlClient client;
  private static byte[] counterModule;

  private final List<ChildJvm> connectors = new ArrayList<>();
  @TempDir Path testDirectory;

  @BeforeAll
  static void startServers() throws Exception {
    broker = TestBroker.start(directory);
    cluster =
        LocalCluster.startTemporary(
            LocalClusterSpec.ofNodes(3).withSmallFootprint().withPartitionCount(12));
    client = PawlClient.connect(cluster.getClientOptions().withTimeout(TIMEOUT));
    try (InputStream wat = KafkaConnectorTest.class.getResourceAsStream("counter.wat")) {
      counterModule = WatCompiler.compile(new String(wat.readAllBytes(), UTF_8));
    }
    broker.createTopic("dead-letters", 1);
  }

  @AfterAll
  static void stopServers() {
    try (TestBroker _ = broker;
        LocalCluster _ = cluster) {
      if (client != null) {
        client.close();
      }
    }
  }

  @AfterEach
  void killConnectors() {
    connectors.forEach(ChildJvm::close);
  }

  @Test
  void deliversExactlyOnceInKeyOrderWhileConnectorsAndNodeAreKilled() throws Exception {
    Route route = createStream("fleet");
    int streamId = client.findStream(route.tenant(), route.stream()).id();
    client.getAdmin().createSubscription(streamId, "initial", false);
    broker.createTopic("inputs", PARTITION_COUNT);
    broker.createTopic("outputs", PARTITION_COUNT);
    String byHeader = "--route-by-header=" + InputFeeder.ROUTE_HEADER;
    Map<String, Integer> countsByKey = new HashMap<>();
    try (Consumer<byte[], byte[]> outputs = broker.createConsumer("outputs", PARTITION_COUNT);
        InputFeeder feeder = new InputFeeder(broker.kafka(), "inputs", route)) {
      ChildJvm source = startSource("inputs", byHeader);
      ChildJvm sink = startSink(route, "initial");
      waitForRound(outputs, countsByKey, feeder.getRoundCount() + ROUNDS_PER_STEP);

      startSource("inputs", byHeader);
      waitUntil("the group has rebalanced", () -> countAssignedMembers("inputs") == 2);
      waitForRound(outputs, countsByKey, feeder.getRoundCount() + ROUNDS_PER_STEP);

      cluster.kill(1);
      source.close();
      sink.close();
      // This subscription has committed nothing, so only the cursor in Kafka prevents duplicates.
      sink = startSink(route, "default");
      waitUntil("one source is left", () -> countAssignedMembers("inputs") == 1);
      waitForRound(outputs, countsByKey, feeder.getRoundCount() + ROUNDS_PER_STEP);

      cluster.start(1);
      client.getAdmin().deleteSubscription(streamId, "initial");
      startSink(route, "default");
      assertThat(waitForExit(sink)).as("exit status of the fenced sink").isEqualTo(1);
      waitForRound(outputs, countsByKey, feeder.getRoundCount() + ROUNDS_PER_STEP);

      feeder.stop();
      int roundCount = feeder.getRoundCount();
      waitForRound(outputs, countsByKey, roundCount);
      for (int index = 0; index < PARTITION_COUNT; index++) {
        waitForCommitAtEnd(new TopicPartition("inputs", index));
      }
      waitUntil("the subscription is committed", () -> readUncommittedOutputs(route).isEmpty());
      outputs
          .endOffsets(outputs.assignment())
          .forEach(
              (partition, endOffset) -> {
                while (outputs.position(partition) < endOffset) {
                  checkNextOutputs(outputs, countsByKey);
                }
              });
      assertThat(countsByKey.values()).hasSize(KEY_COUNT).containsOnly(roundCount);
    }
  }

  @Test
  void refusedTenantAndDeadLettersDoNotStallOtherTenants() throws Exception {
    Route refused = createStream("refused");
    Route healthy = createStream("healthy");
    Quotas limits = Quotas.DEFAULT;
    client
        .getAdmin()
        .setQuotas(
            "refused",
            new Quotas(
                limits.messagesPerSecond(),
                limits.fuelPerSecond(),
                /* instanceCount= */ 1,
                limits.stateBytes(),
                limits.timerCount(),
                limits.backlogBytes(),
                limits.sourceCount(),
                limits.moduleBytes()));
    broker.createTopic("shared", 1);
    TopicPartition partition = new TopicPartition("shared", 0);
    writeRecords("shared", createKeys(refused + "/"), new byte[0]);
    try (Producer<byte[], byte[]> producer = broker.kafka().createProducer(Map.of())) {
      producer.send(new ProducerRecord<>("shared", null, new byte[0])).get();
      producer.send(new ProducerRecord<>("shared", new byte[] {-1}, new byte[0])).get();
    }
    writeRecords("shared", List.of("no-prefix", "missing/events/key"), new byte[0]);
    writeRecords("shared", List.of(healthy + "/large"), new byte[Limits.MAX_PAYLOAD_BYTES + 1]);
    writeRecords("shared", createKeys(healthy + "/"), null);

    ChildJvm source = startSource("shared", "--route-by-key-prefix");
    waitForOneOutputPerKey(healthy);
    assertThat(readDeadLetters(5))
        .satisfiesExactlyInAnyOrder(
            letter -> assertThat(letter).isEqualTo("shared/0/50 the key is null"),
            letter -> assertThat(letter).isEqualTo("shared/0/51 the key is not UTF-8"),
            letter -> assertThat(letter).startsWith("shared/0/52 the key is not of the form"),
            letter -> assertThat(letter).startsWith("shared/0/53 NOT_FOUND"),
            letter -> assertThat(letter).startsWith("shared/0/54 payload has 1048577 bytes"));
    waitUntil("an offset is committed", () -> broker.fetchCommittedOffset("shared", partition) > 0);
    assertThat(broker.fetchCommittedOffset("shared", partition)).isLessThan(KEY_COUNT);

    source.process().destroy();
    waitForExit(source);
    client.getAdmin().setQuotas("refused", limits);
    startSource("shared", "--route-by-key-prefix");
    waitForCommitAtEnd(partition);
    waitForOneOutputPerKey(refused);
    waitForOneOutputPerKey(healthy);
  }

  @Test
  void recreatedTopicIsAnErrorWhileRunningAndAfterRestart() throws Exception {
    Route route = createStream("recreated");
    broker.createTopic("recreated", 1);
    writeRecords("recreated", createKeys(""), new byte[0]);
    ChildJvm source = startSource("recreated", "--stream=" + route);
    waitForOneOutputPerKey(route);

    KafkaCluster.await(broker.admin().deleteTopics(List.of("recreated")).all());
    broker.createTopic("recreated", 1);
    assertThat(waitForExit(source)).isEqualTo(1);

    Files.delete(getLogFile());
    writeRecords("recreated", createKeys(""), new byte[0]);
    assertThat(waitForExit(startSource("recreated", "--stream=" + route))).isEqualTo(1);
    assertThat(getLogFile()).content().contains("the topic was recreated");
  }

  @Test
  void sinkForAllTenantsNamesEachOutputsStream() throws Exception {
    List<Route> routes = List.of(createStream("first"), createStream("second"));
    client.getAdmin().createSubscription(PartitionRequest.ALL_STREAMS, "all", false);
    broker.createTopic("all-inputs", 1);
    broker.createTopic("all-outputs", 1);
    List<String> expectedKeys =
        routes.stream().flatMap(route -> createKeys(route + "/").stream()).toList();
    writeRecords("all-inputs", expectedKeys, new byte[0]);

    startSource("all-inputs", "--route-by-key-prefix");
    startConnector("sink", "all-outputs", "--all-tenants", "--subscription=all");

    List<String> keys = new ArrayList<>();
    try (Consumer<byte[], byte[]> outputs = broker.createConsumer("all-outputs", 1)) {
      waitUntil(
          "both tenants' outputs are written",
          () -> {
            for (ConsumerRecord<byte[], byte[]> record : outputs.poll(POLL_TIMEOUT)) {
              keys.add(getHeader(record, "pawl-stream") + "/" + new String(record.key(), UTF_8));
            }
            return keys.containsAll(expectedKeys);
          });
    }
    assertThat(keys).containsOnlyOnceElementsOf(expectedKeys);
  }

  @Test
  void sinkExitsAndCommitsNothingWhenKafkaRefusesAnOutput() throws Exception {
    Route route = createStream("oversized");
    broker.createTopic(
        new NewTopic("small", 1, (short) 1).configs(Map.of("max.message.bytes", "200")));
    try (var producer = client.createProducer()) {
      int streamId = client.findStream(route.tenant(), route.stream()).id();
      assertThat(producer.createSource(streamId).send("key", new byte[500]))
          .succeedsWithin(TIMEOUT);
    }

    assertThat(waitForExit(startConnector("sink", "small", "--stream=" + route))).isEqualTo(1);
    assertThat(getLogFile()).content().contains("larger than the max message size");
    assertThat(readUncommittedOutputs(route)).hasSize(1);
  }

  private static Route createStream(String tenant) {
    client.getAdmin().createTenant(tenant);
    client.getAdmin().deployModule(tenant, "events", "counter", counterModule, false);
    return new Route(tenant, "events");
  }

  private ChildJvm startSource(String topic, String routing) throws IOException {
    return startConnector("source", topic, routing, "--dead-letter-topic=dead-letters");
  }

  private ChildJvm startSink(Route route, String subscription) throws IOException {
    return startConnector("sink", "outputs", "--stream=" + route, "--subscription=" + subscription);
  }

  /** The connector's name, and so a source's consumer group, is that of its topic. */
  private ChildJvm startConnector(String kind, String topic, String... options) throws IOException {
    Path configFile = testDirectory.resolve("kafka-" + connectors.size() + ".properties");
    Files.writeString(configFile, "session.timeout.ms=6000\nheartbeat.interval.ms=300\n");
    List<String> arguments =
        new ArrayList<>(List.of("run", kind, "--name", topic, "--topic", topic));
    arguments.add("--bootstrap-servers=" + broker.address());
    arguments.add("--kafka-config=" + configFile);
    arguments.add("--data-dir=" + cluster.getDirectory());
    arguments.addAll(List.of(options));
    connectors.add(ChildJvm.start(getLogFile(), arguments));
    return connectors.getLast();
  }

  private Path getLogFile() {
    return testDirectory.resolve("connectors.log");
  }

  private void waitUntil(String description, Polling.Condition condition) throws IOException {
    boolean isMet = Polling.waitUntil(TIMEOUT, condition);
    assertThat(isMet)
        .as("%s; the connectors logged:%n%s", description, Files.readString(getLogFile()))
        .isTrue();
  }

  private int waitForExit(ChildJvm connector) throws IOException {
    waitUntil("the connector has exited", () -> !connector.process().isAlive());
    return connector.process().exitValue();
  }

  private void waitForCommitAtEnd(TopicPartition partition) throws IOException {
    waitUntil(
        "the end of " + partition + " is committed",
        () ->
            broker.fetchCommittedOffset(partition.topic(), partition)
                == broker.fetchEndOffset(partition));
  }

  private void waitForRound(
      Consumer<byte[], byte[]> outputs, Map<String, Integer> countsByKey, int round)
      throws IOException {
    waitUntil(
        "every key has reached round " + round,
        () -> {
          checkNextOutputs(outputs, countsByKey);
          return countsByKey.values().stream().filter(count -> count >= round).count() == KEY_COUNT;
        });
  }

  /** A key's output number N must hold the count N and the payload of round N. */
  private static void checkNextOutputs(
      Consumer<byte[], byte[]> outputs, Map<String, Integer> countsByKey) {
    for (ConsumerRecord<byte[], byte[]> record : outputs.poll(POLL_TIMEOUT)) {
      String key = new String(record.key(), UTF_8);
      int expectedCount = countsByKey.merge(key, 1, Integer::sum);
      ByteBuffer value = ByteBuffer.wrap(record.value()).order(ByteOrder.LITTLE_ENDIAN);
      assertThat(value.getInt()).as("count of %s", key).isEqualTo(expectedCount);
      assertThat(UTF_8.decode(value).toString())
          .as("payload of %s", key)
          .isEqualTo(Integer.toString(expectedCount));
    }
  }

  private void waitForOneOutputPerKey(Route route) throws IOException {
    waitUntil(route + " has its outputs", () -> readUncommittedOutputs(route).size() >= KEY_COUNT);
    assertThat(readUncommittedOutputs(route))
        .extracting(Output::key)
        .containsExactlyInAnyOrderElementsOf(createKeys(""));
  }

  private static List<Output> readUncommittedOutputs(Route route) {
    int streamId = client.findStream(route.tenant(), route.stream()).id();
    List<Output> outputs = new ArrayList<>();
    try (OutputConsumer consumer =
        client.createConsumer(
            ConsumerOptions.of(streamId).withSubscription("default").withStopAtEnd(true))) {
      while (!consumer.isAtEnd()) {
        outputs.addAll(consumer.poll(POLL_TIMEOUT));
      }
    }
    return outputs;
  }

  /** Returns the origin and the error of each of the first {@code count} dead letters. */
  private List<String> readDeadLetters(int count) throws IOException {
    List<String> letters = new ArrayList<>();
    try (Consumer<byte[], byte[]> consumer = broker.createConsumer("dead-letters", 1)) {
      waitUntil(
          count + " dead letters are written",
          () -> {
            for (ConsumerRecord<byte[], byte[]> record : consumer.poll(POLL_TIMEOUT)) {
              letters.add(getHeader(record, "pawl-origin") + " " + getHeader(record, "pawl-error"));
            }
            return letters.stream().distinct().count() >= count;
          });
    }
    return letters.stream().distinct().toList();
  }

  private static String getHeader(ConsumerRecord<byte[], byte[]> record, String name) {
    return new String(record.headers().lastHeader(name).value(), UTF_8);
  }

  private static long countAssignedMembers(String group) {
    return KafkaCluster.await(broker.admin().describeConsumerGroups(List.of(group)).all())
        .get(group)
        .members()
        .stream()
        .filter(member -> !member.assignment().topicPartitions().isEmpty())
        .count();
  }

  private static List<String> createKeys(String prefix) {
    return IntStream.range(0, KEY_COUNT).mapToObj(index -> prefix + "key-" + index).toList();
  }

  private static void writeRecords(String topic, List<String> keys, byte[] value) {
    try (Producer<byte[], byte[]> producer = broker.kafka().createProducer(Map.of())) {
      keys.stream()
          .map(key -> producer.send(new ProducerRecord<>(topic, key.getBytes(UTF_8), value)))
          .toList()
          .forEach(result -> assertThat(result).succeedsWithin(TIMEOUT));
    }
  }
}
