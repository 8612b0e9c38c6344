package dev.pawl.connectors;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.connectors.kafka.KafkaCluster;
import dev.pawl.server.local.Polling;
import dev.pawl.server.local.Ports;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import kafka.tools.StorageTool;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.GroupIdNotFoundException;
import org.apache.kafka.common.errors.GroupNotEmptyException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.UnknownMemberIdException;
import org.apache.kafka.common.utils.Utils;

/** A real Kafka cluster on loopback, whose node 1 is the KRaft controller. */
public final class TestKafka implements AutoCloseable {
  public static final Duration TIMEOUT = Duration.ofSeconds(Long.getLong("timeoutSeconds", 180));

  private static final String CLUSTER_ID = Uuid.randomUuid().toString();
  private static final int CONTROLLER_ID = 1;
  private static final int MAX_NODE_ID = 4;

  private final Path directory;
  private final List<String> jvmOptions;
  private final List<Integer> bootstrapIds;
  private final UnaryOperator<String> configEditor;
  private final int firstPort = Ports.findFreeRange(MAX_NODE_ID + 1);
  private final Map<Integer, ChildJvm> processesByNodeId = new HashMap<>();
  private final KafkaCluster clients;
  private final Admin admin;

  /** Kafka's internal topics have a replica on each of {@code bootstrapIds}. */
  private TestKafka(
      Path directory,
      List<String> jvmOptions,
      List<Integer> bootstrapIds,
      UnaryOperator<String> configEditor)
      throws IOException {
    this.configEditor = configEditor;
    this.directory = directory;
    this.jvmOptions = jvmOptions;
    this.bootstrapIds = bootstrapIds;
    startNode(CONTROLLER_ID);
    for (int nodeId : bootstrapIds) {
      startNode(nodeId);
    }
    clients =
        new KafkaCluster(
            Map.of(
                "bootstrap.servers",
                getBootstrapServers(),
                "max.poll.records",
                5000,
                "default.api.timeout.ms",
                (int) TIMEOUT.toMillis()));
    admin = clients.createAdmin();
  }

  /** Starts one process, as both broker and controller. */
  public static TestKafka start(Path directory, List<String> jvmOptions) throws IOException {
    return start(directory, jvmOptions, UnaryOperator.identity());
  }

  public static TestKafka start(
      Path directory, List<String> jvmOptions, UnaryOperator<String> configEditor)
      throws IOException {
    return new TestKafka(directory, jvmOptions, List.of(CONTROLLER_ID), configEditor);
  }

  /** Starts {@code brokerIds}, of which any one may fail, and a controller that is no broker. */
  static TestKafka startReplicated(Path directory, List<Integer> brokerIds) throws IOException {
    return new TestKafka(directory, ChildJvm.SMALL_FOOTPRINT, brokerIds, UnaryOperator.identity());
  }

  public KafkaCluster getClients() {
    return clients;
  }

  public Admin getAdmin() {
    return admin;
  }

  String getBootstrapServers() {
    return bootstrapIds.stream().map(this::getAddress).collect(joining(","));
  }

  /** Starts {@code nodeId}, with the data that it had before, unless it is running. */
  public void startNode(int nodeId) throws IOException {
    if (isRunning(nodeId)) {
      return;
    }
    String name = "broker-" + nodeId;
    Path configFile =
        Files.writeString(
            directory.resolve(name + ".properties"),
            configEditor.apply(createConfig(nodeId, name)));
    String[] format = {
      "format", "--ignore-formatted", "--cluster-id=" + CLUSTER_ID, "--config=" + configFile
    };
    assertThat(StorageTool.execute(format, new PrintStream(OutputStream.nullOutputStream())))
        .isZero();
    processesByNodeId.put(
        nodeId, ChildJvm.startBroker(directory.resolve(name + ".log"), configFile, jvmOptions));
  }

  boolean isRunning(int nodeId) {
    return processesByNodeId.containsKey(nodeId);
  }

  /** Shuts {@code nodeId} down cleanly. */
  void stopNode(int nodeId) {
    processesByNodeId.remove(nodeId).stop();
  }

  public void pauseNode(int nodeId) throws Exception {
    processesByNodeId.get(nodeId).sendSignal("STOP");
  }

  void killNode(int nodeId) {
    processesByNodeId.remove(nodeId).close();
  }

  /** Returns the size of node 1's first segment of the first partition of {@code topic}. */
  long getSegmentBytes(String topic) throws IOException {
    return Files.size(getSegmentFile(topic));
  }

  /** Does what a power loss does: node 1 restarts with only {@code sizeBytes} of that segment. */
  void truncateSegment(String topic, long sizeBytes) throws IOException {
    truncateSegments(Map.of(topic, sizeBytes));
  }

  void truncateSegments(Map<String, Long> sizeBytesByTopic) throws IOException {
    // The controller would refuse a killed broker until its session has expired.
    stopNode(CONTROLLER_ID);
    Files.delete(directory.resolve("broker-1/.kafka_cleanshutdown"));
    Files.delete(directory.resolve("broker-1/recovery-point-offset-checkpoint"));
    for (Map.Entry<String, Long> entry : sizeBytesByTopic.entrySet()) {
      try (var segment =
          FileChannel.open(getSegmentFile(entry.getKey()), StandardOpenOption.WRITE)) {
        segment.truncate(entry.getValue());
      }
    }
    startNode(CONTROLLER_ID);
  }

  /** Restarts node 1 after it has copied its files, as for a snapshot of its disk. */
  void createSnapshot() throws IOException {
    stopNode(CONTROLLER_ID);
    copyDirectory(directory.resolve("broker-1"), directory.resolve("snapshot"));
    startNode(CONTROLLER_ID);
  }

  /**
   * Restarts node 1 with the snapshot's metadata, so that it repeats the leader epochs since. Only
   * the first partitions of {@code topics} lose their later records, or all if there are none.
   */
  void restoreSnapshot(String... topics) throws IOException {
    stopNode(CONTROLLER_ID);
    List<String> names =
        topics.length == 0
            ? List.of("")
            : Stream.concat(Stream.of("__cluster_metadata"), Stream.of(topics))
                .map(topic -> topic + "-0")
                .toList();
    for (String name : names) {
      copyDirectory(
          directory.resolve("snapshot").resolve(name), directory.resolve("broker-1").resolve(name));
    }
    for (String name :
        List.of(
            ".kafka_cleanshutdown",
            "cleaner-offset-checkpoint",
            "recovery-point-offset-checkpoint",
            "replication-offset-checkpoint")) {
      Files.copy(
          directory.resolve("snapshot").resolve(name),
          directory.resolve("broker-1").resolve(name),
          StandardCopyOption.REPLACE_EXISTING);
    }
    startNode(CONTROLLER_ID);
  }

  private static void copyDirectory(Path source, Path target) throws IOException {
    Utils.delete(target.toFile());
    try (Stream<Path> files = Files.walk(source)) {
      for (Path file : files.toList()) {
        Files.copy(file, target.resolve(source.relativize(file)));
      }
    }
  }

  private Path getSegmentFile(String topic) {
    return directory.resolve("broker-1/" + topic + "-0/00000000000000000000.log");
  }

  String getAddress(int nodeId) {
    return "127.0.0.1:" + (firstPort + nodeId);
  }

  private String createConfig(int nodeId, String name) {
    Map<String, String> listenersByRole = new TreeMap<>();
    if (nodeId != CONTROLLER_ID || bootstrapIds.contains(nodeId)) {
      listenersByRole.put("broker", "PLAINTEXT://" + getAddress(nodeId));
    }
    if (nodeId == CONTROLLER_ID) {
      listenersByRole.put("controller", "CONTROLLER://" + getAddress(0));
    }
    return """
    node.id=%d
    process.roles=%s
    listeners=%s
    controller.quorum.voters=1@%s
    controller.listener.names=CONTROLLER
    log.dirs=%s
    offsets.topic.replication.factor=%6$d
    transaction.state.log.replication.factor=%6$d
    transaction.state.log.min.isr=%7$d
    auto.create.topics.enable=false
    message.max.bytes=4194304
    log.cleaner.backoff.ms=500
    log.cleaner.dedupe.buffer.size=4194304
    offsets.topic.num.partitions=1
    transaction.state.log.num.partitions=1
    group.initial.rebalance.delay.ms=0
    broker.heartbeat.interval.ms=500
    broker.session.timeout.ms=%8$d
    """
        .formatted(
            nodeId,
            String.join(",", listenersByRole.keySet()),
            String.join(",", listenersByRole.values()),
            getAddress(0),
            directory.resolve(name),
            bootstrapIds.size(),
            bootstrapIds.size() / 2 + 1,
            // Only a replicated cluster must notice a killed broker.
            bootstrapIds.size() > 1 ? 5000 : 120_000);
  }

  /** Returns once the broker serves the topic. */
  public void createTopic(String topic, int partitionCount) throws IOException {
    createTopic(new NewTopic(topic, partitionCount, (short) 1));
  }

  public void createTopic(NewTopic definition) throws IOException {
    KafkaCluster.await(admin.createTopics(List.of(definition)).all());
    waitUntilServing(new TopicPartition(definition.name(), 0));
  }

  /** Adds {@code partition} as the last one of its topic, and returns once it is served. */
  void addPartition(TopicPartition partition) throws IOException {
    NewPartitions count = NewPartitions.increaseTo(partition.partition() + 1);
    KafkaCluster.await(admin.createPartitions(Map.of(partition.topic(), count)).all());
    waitUntilServing(partition);
  }

  /** Does what retention does. */
  void deleteRecordsBefore(TopicPartition partition, long offset) {
    KafkaCluster.await(
        admin.deleteRecords(Map.of(partition, RecordsToDelete.beforeOffset(offset))).all());
  }

  /** Does what the expiry of a group's offsets does, once the group is empty. */
  void deleteGroup(String group) throws IOException {
    assertThat(Polling.waitUntil(TIMEOUT, () -> tryDeleteGroup(group))).isTrue();
  }

  Consumer<byte[], byte[]> createConsumer(String topic, int partitionCount) {
    Consumer<byte[], byte[]> consumer =
        clients.createConsumer(IsolationLevel.READ_COMMITTED, Map.of());
    consumer.assign(
        IntStream.range(0, partitionCount)
            .mapToObj(index -> new TopicPartition(topic, index))
            .toList());
    consumer.seekToBeginning(consumer.assignment());
    return consumer;
  }

  /** Reads the committed records from {@code offsets}, or from 0, and advances those offsets. */
  void readRecords(
      List<TopicPartition> partitions,
      Map<TopicPartition, Long> offsets,
      java.util.function.Consumer<ConsumerRecord<byte[], byte[]>> action) {
    try (Consumer<byte[], byte[]> consumer =
        clients.createConsumer(IsolationLevel.READ_COMMITTED, Map.of())) {
      consumer.assign(partitions);
      partitions.forEach(
          partition -> consumer.seek(partition, offsets.getOrDefault(partition, 0L)));
      consumer
          .endOffsets(partitions)
          .forEach(
              (partition, endOffset) -> {
                while (consumer.position(partition) < endOffset) {
                  consumer.poll(Duration.ofMillis(10)).forEach(action);
                }
              });
      partitions.forEach(partition -> offsets.put(partition, consumer.position(partition)));
    }
  }

  /** Returns null if the group has no offset for {@code partition}. */
  OffsetAndMetadata fetchCommit(String group, TopicPartition partition) {
    return KafkaCluster.await(admin.listConsumerGroupOffsets(group).partitionsToOffsetAndMetadata())
        .get(partition);
  }

  /** Returns -1 if the group has no offset for {@code partition}. */
  long fetchCommittedOffset(String group, TopicPartition partition) {
    OffsetAndMetadata committed = fetchCommit(group, partition);
    return committed == null ? -1 : committed.offset();
  }

  /** Does what {@code kafka-consumer-groups.sh --reset-offsets} does, once the group is empty. */
  void commitOffset(String group, TopicPartition partition, OffsetAndMetadata offset)
      throws IOException {
    assertThat(Polling.waitUntil(TIMEOUT, () -> tryCommit(group, Map.of(partition, offset))))
        .isTrue();
  }

  long fetchEndOffset(TopicPartition partition) {
    return KafkaCluster.await(
            admin.listOffsets(Map.of(partition, OffsetSpec.latest())).partitionResult(partition))
        .offset();
  }

  @Override
  public void close() {
    admin.close(Duration.ZERO);
    processesByNodeId.values().forEach(ChildJvm::close);
  }

  private boolean tryCommit(String group, Map<TopicPartition, OffsetAndMetadata> offsets) {
    try {
      KafkaCluster.await(admin.alterConsumerGroupOffsets(group, offsets).all());
      return true;
    } catch (UnknownMemberIdException _) {
      return false;
    }
  }

  private boolean tryDeleteGroup(String group) {
    try {
      KafkaCluster.await(admin.deleteConsumerGroups(Set.of(group)).all());
      return true;
    } catch (GroupNotEmptyException | GroupIdNotFoundException e) {
      return e instanceof GroupIdNotFoundException;
    }
  }

  private void waitUntilServing(TopicPartition partition) throws IOException {
    assertThat(Polling.waitUntil(TIMEOUT, () -> isServing(partition))).isTrue();
  }

  private boolean isServing(TopicPartition partition) {
    try {
      return fetchEndOffset(partition) == 0;
    } catch (RetriableException _) {
      return false;
    }
  }
}
