package dev.pawl.connectors;

import static dev.pawl.connectors.InputFeeder.KEY_COUNT;
import static dev.pawl.connectors.TestKafka.TIMEOUT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.backup.Backups;
import dev.pawl.backup.ClusterAccess;
import dev.pawl.backup.repository.ObjectStore;
import dev.pawl.client.ConsumerOptions;
import dev.pawl.client.OutputConsumer;
import dev.pawl.client.PawlClient;
import dev.pawl.connectors.kafka.CompactedTopic;
import dev.pawl.connectors.kafka.KafkaCluster;
import dev.pawl.connectors.kafka.LogPosition;
import dev.pawl.connectors.kafka.Route;
import dev.pawl.connectors.position.Checkpoint;
import dev.pawl.protocol.Output;
import dev.pawl.protocol.Quotas;
import dev.pawl.sandbox.WatCompiler;
import dev.pawl.server.local.LocalCluster;
import dev.pawl.server.local.LocalClusterSpec;
import dev.pawl.server.local.Polling;
import java.io.IOException;
import java.io.InputStream;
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
import org.apache.kafka.common.errors.BrokerIdNotRegisteredException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;

/** Gives each test class a real Kafka broker and a real Pawl cluster, and runs connectors. */
abstract class ConnectorTestBase {
  static final int SOURCE_THREAD_COUNT = 2;
  static final String BY_PREFIX = "--route-by-key-prefix";
  static final Duration POLL_TIMEOUT = Duration.ofMillis(10);

  @TempDir static Path directory;
  static TestKafka kafka;
  static LocalCluster cluster;
  static PawlClient client;

  private final List<ChildJvm> connectors = new ArrayList<>();
  @TempDir Path testDirectory;
  String bootstrapServers = kafka.getBootstrapServers();
  String kafkaProperties = "session.timeout.ms=6000\nheartbeat.interval.ms=300\n";

  @BeforeAll
  static void startServers() throws Exception {
    kafka = TestKafka.start(directory, ChildJvm.SMALL_FOOTPRINT);
    cluster =
        LocalCluster.startTemporary(
            LocalClusterSpec.ofNodes(3).withSmallFootprint().withPartitionCount(12));
    client = PawlClient.connect(cluster.getClientOptions().withTimeout(TIMEOUT));
    kafka.createTopic("dead-letters", 1);
  }

  @AfterAll
  static void stopServers() {
    try (TestKafka _ = kafka;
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

  static void startReplica(int nodeId) throws IOException {
    try {
      // Otherwise the controller refuses the new process until the earlier one's session expires.
      KafkaCluster.await(kafka.getAdmin().unregisterBroker(nodeId).all());
    } catch (BrokerIdNotRegisteredException _) {
      // This is its first start.
    }
    kafka.startNode(nodeId);
  }

  static byte[] compileCounterModule() throws Exception {
    try (InputStream wat = ConnectorTestBase.class.getResourceAsStream("counter.wat")) {
      return WatCompiler.compile(new String(wat.readAllBytes(), UTF_8));
    }
  }

  static Route createStream(String tenant) throws Exception {
    return createStream(client, tenant);
  }

  static Route createStream(PawlClient client, String tenant) throws Exception {
    client.getAdmin().createTenant(tenant);
    client.getAdmin().deployModule(tenant, "events", "counter", compileCounterModule(), false);
    return new Route(tenant, "events");
  }

  static void refuseNewInstances(Route route) {
    refuseNewInstances(client, route);
  }

  static void refuseNewInstances(PawlClient client, Route route) {
    client
        .getAdmin()
        .setQuotas(
            route.tenant(),
            createQuotas(Quotas.DEFAULT.messagesPerSecond(), /* instanceCount= */ 1));
  }

  private static Quotas createQuotas(long messagesPerSecond, long instanceCount) {
    Quotas limits = Quotas.DEFAULT;
    return new Quotas(
        messagesPerSecond,
        limits.fuelPerSecond(),
        instanceCount,
        limits.stateBytes(),
        limits.timerCount(),
        limits.backlogBytes(),
        limits.sourceCount(),
        limits.moduleBytes());
  }

  static void setMessageRate(String tenant, long messagesPerSecond) {
    Quotas limits = Quotas.DEFAULT;
    client.getAdmin().setQuotas(tenant, createQuotas(messagesPerSecond, limits.instanceCount()));
  }

  static long countAssignedMembers(String group) {
    return KafkaCluster.await(kafka.getAdmin().describeConsumerGroups(List.of(group)).all())
        .get(group)
        .members()
        .stream()
        .filter(member -> !member.assignment().topicPartitions().isEmpty())
        .count();
  }

  void runSourceToEnd(TopicPartition partition, String routing) throws IOException {
    ChildJvm source = startSource(partition.topic(), routing);
    waitForCommitAtEnd(partition.topic(), partition);
    source.stop();
  }

  static TopicPartition createPartition(String topic) throws IOException {
    kafka.createTopic(topic, 1);
    return new TopicPartition(topic, 0);
  }

  static void createCompactedTopic(String topic) throws IOException {
    kafka.createTopic(
        new NewTopic(topic, Map.of(0, List.of(1))).configs(Map.of("cleanup.policy", "compact")));
  }

  static void deployCounter(Route route) throws Exception {
    client
        .getAdmin()
        .deployModule(route.tenant(), route.stream(), "counter", compileCounterModule(), false);
  }

  private Backups openBackups() throws Exception {
    return new Backups(ObjectStore.open(testDirectory.resolve("backups").toString()));
  }

  String createBackup() throws Exception {
    return openBackups().createBackup(ClusterAccess.of(client), false).id();
  }

  void restoreTenant(String backupId, String tenant) throws Exception {
    openBackups().restoreBackup(ClusterAccess.of(client), backupId, tenant);
  }

  void replaceTenant(String backupId, String tenant) throws Exception {
    client.getAdmin().removeTenant(tenant, /* discardsUnread= */ true);
    restoreTenant(backupId, tenant);
  }

  ChildJvm startSource(String topic, String routing) throws IOException {
    return startNamedSource(topic, topic, routing);
  }

  /** {@code name} is also the consumer group. */
  ChildJvm startNamedSource(String name, String topic, String routing) throws IOException {
    return startNamedSource(name, topic, routing, SOURCE_THREAD_COUNT);
  }

  ChildJvm startNamedSource(String name, String topic, String routing, int threadCount)
      throws IOException {
    return startConnector(
        "source",
        name,
        topic,
        routing,
        "--dead-letter-topic=dead-letters",
        "--buffer-mib=1",
        "--threads=" + threadCount);
  }

  ChildJvm startConnector(String kind, String name, String topic, String... options)
      throws IOException {
    Path configFile = testDirectory.resolve("kafka-" + connectors.size() + ".properties");
    Files.writeString(configFile, kafkaProperties);
    List<String> arguments =
        new ArrayList<>(List.of("run", kind, "--name", name, "--topic", topic));
    arguments.add("--bootstrap-servers=" + bootstrapServers);
    arguments.add("--kafka-config=" + configFile);
    arguments.add("--data-dir=" + cluster.getDirectory());
    arguments.addAll(List.of(options));
    connectors.add(ChildJvm.start(getLogFile(), ChildJvm.SMALL_FOOTPRINT, arguments));
    return connectors.getLast();
  }

  Path getLogFile() {
    return testDirectory.resolve("connectors.log");
  }

  String getLogText() throws IOException {
    return Files.readString(getLogFile());
  }

  long countFailedCommits() throws IOException {
    return getLogText().lines().filter(line -> line.contains("commit its offsets later")).count();
  }

  void waitUntil(String description, Polling.Condition condition) throws IOException {
    boolean isMet = Polling.waitUntil(TIMEOUT, condition);
    assertThat(isMet).as("%s; the connectors logged:%n%s", description, getLogText()).isTrue();
  }

  int waitForExit(ChildJvm connector) throws IOException {
    waitUntil("the connector has exited", () -> !connector.process().isAlive());
    return connector.process().exitValue();
  }

  /** Checks that {@code connector} fails with {@code messageParts}, and clears the log. */
  void checkFailure(ChildJvm connector, String... messageParts) throws IOException {
    assertThat(waitForExit(connector)).isEqualTo(1);
    assertThat(getLogFile()).content().contains(messageParts);
    Files.writeString(getLogFile(), "");
  }

  void waitForCommitAtEnd(String group, TopicPartition partition) throws IOException {
    waitUntil(
        "the end of " + partition + " is committed",
        () -> kafka.fetchCommittedOffset(group, partition) == kafka.fetchEndOffset(partition));
  }

  static List<Output> readUncommittedOutputs(Route route) {
    int streamId = client.findStream(route.tenant(), route.stream()).id();
    return readUncommittedOutputs(client, streamId, "default");
  }

  static List<Output> readUncommittedOutputs(PawlClient client, int streamId, String subscription) {
    List<Output> outputs = new ArrayList<>();
    try (OutputConsumer consumer =
        client.createConsumer(
            ConsumerOptions.of(streamId).withSubscription(subscription).withStopAtEnd(true))) {
      while (!consumer.isAtEnd()) {
        outputs.addAll(consumer.poll(POLL_TIMEOUT));
      }
    }
    return outputs;
  }

  /** Returns the origin and the error of each of the first {@code count} dead letters. */
  List<String> readDeadLetters(int count) throws IOException {
    List<String> letters = new ArrayList<>();
    try (Consumer<byte[], byte[]> consumer = kafka.createConsumer("dead-letters", 1)) {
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

  /**
   * Returns the {@code pawl-id} of each committed record in the first partition of {@code topic}.
   */
  static List<String> readOutputIds(String topic) {
    List<String> ids = new ArrayList<>();
    kafka.readRecords(
        List.of(new TopicPartition(topic, 0)),
        new HashMap<>(),
        record -> ids.add(getHeader(record, "pawl-id")));
    return ids;
  }

  static List<ConsumerRecord<byte[], byte[]>> readDeadLettersOf(String topic) {
    List<ConsumerRecord<byte[], byte[]>> letters = new ArrayList<>();
    kafka.readRecords(
        List.of(new TopicPartition("dead-letters", 0)), new HashMap<>(), letters::add);
    letters.removeIf(letter -> !getHeader(letter, "pawl-origin").startsWith(topic + "/"));
    return letters;
  }

  static List<String> readDeadLetterErrors(String topic) {
    return readDeadLettersOf(topic).stream()
        .map(letter -> getHeader(letter, "pawl-error"))
        .toList();
  }

  /** Rewrites a stopped source's offset and its copy as build b222fc28 and release 0.2.0 would. */
  static void convertToVersion2(TopicPartition partition, String copyPrefix) throws Exception {
    String name = partition.topic();
    Checkpoint checkpoint = Checkpoint.parse(kafka.fetchCommit(name, partition));
    String metadata = "2 %s 0 false %d".formatted(checkpoint.topicId(), checkpoint.historyId());
    kafka.commitOffset(name, partition, LogPosition.toKafkaOffset(checkpoint.position(), metadata));
    writeProgress(
        name, name + "/" + name + "/0", copyPrefix + checkpoint.position() + " " + metadata);
  }

  static void writeProgress(String name, String key, String value) {
    sendRecords(
        List.of(
            new CompactedTopic(kafka.getClients(), "pawl-offsets-" + name)
                .createRecord(key, value)));
  }

  static String getHeader(ConsumerRecord<byte[], byte[]> record, String name) {
    return new String(record.headers().lastHeader(name).value(), UTF_8);
  }

  /** Writes each round's number to every key with each of the {@code keyPrefixes}. */
  static void writeRounds(String topic, List<String> keyPrefixes, int firstRound, int lastRound) {
    sendRecords(createRounds(topic, null, keyPrefixes, firstRound, lastRound));
  }

  static void writeRounds(
      TopicPartition partition, String keyPrefix, int firstRound, int lastRound) {
    sendRecords(
        createRounds(
            partition.topic(), partition.partition(), List.of(keyPrefix), firstRound, lastRound));
  }

  /** If {@code partition} is null, each key chooses its own. */
  static List<ProducerRecord<byte[], byte[]>> createRounds(
      String topic, Integer partition, List<String> keyPrefixes, int firstRound, int lastRound) {
    List<String> keys =
        keyPrefixes.stream().flatMap(prefix -> createKeys(prefix).stream()).toList();
    List<ProducerRecord<byte[], byte[]>> records = new ArrayList<>();
    for (int round = firstRound; round <= lastRound; round++) {
      records.addAll(
          createRecords(topic, partition, keys, Integer.toString(round).getBytes(UTF_8)));
    }
    return records;
  }

  /** Checks that every key of {@code route} has applied exactly {@code rounds}, in that order. */
  void waitForRounds(Route route, int... rounds) throws IOException {
    waitUntil(
        route + " has applied " + rounds.length + " rounds",
        () -> readUncommittedOutputs(route).size() >= KEY_COUNT * rounds.length);
    Map<String, List<Integer>> roundsByKey = new HashMap<>();
    for (Output output : readUncommittedOutputs(route)) {
      byte[] payload = output.payload();
      String round = new String(payload, Integer.BYTES, payload.length - Integer.BYTES, UTF_8);
      roundsByKey.computeIfAbsent(output.key(), _ -> new ArrayList<>()).add(Integer.valueOf(round));
    }
    assertThat(roundsByKey.values())
        .as("the rounds of %s", route)
        .containsOnly(IntStream.of(rounds).boxed().toList());
  }

  static List<String> createKeys(String prefix) {
    return IntStream.range(0, KEY_COUNT).mapToObj(index -> prefix + "key-" + index).toList();
  }

  static void writeRecords(String topic, List<String> keys, byte[] value) {
    sendRecords(createRecords(topic, null, keys, value));
  }

  private static List<ProducerRecord<byte[], byte[]>> createRecords(
      String topic, Integer partition, List<String> keys, byte[] value) {
    return keys.stream()
        .map(key -> new ProducerRecord<>(topic, partition, key.getBytes(UTF_8), value))
        .toList();
  }

  private static void sendRecords(List<ProducerRecord<byte[], byte[]>> records) {
    try (Producer<byte[], byte[]> producer = kafka.getClients().createProducer(Map.of())) {
      records.stream()
          .map(producer::send)
          .toList()
          .forEach(result -> assertThat(result).succeedsWithin(TIMEOUT));
    }
  }
}
