package dev.pawl.peer;

import static dev.pawl.peer.ZipfApplication.APPLICATION_ID;
import static dev.pawl.peer.ZipfApplication.INPUT_TOPIC;
import static dev.pawl.peer.ZipfApplication.OUTPUT_TOPIC;
import static java.util.stream.Collectors.joining;

import dev.pawl.protocol.NodeStatus.ProcessUsage;
import dev.pawl.server.ProcessCounters;
import dev.pawl.server.local.Polling;
import dev.pawl.server.local.Ports;
import dev.pawl.storage.local.LocalPlatform;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;

/**
 * Three brokers, each also a KRaft controller, and the instances of the Streams application:
 * processes on loopback, with their data in a temporary directory. One thread uses it.
 */
final class KafkaDeployment implements AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofMinutes(3);
  private static final int MAX_INSTANCE_COUNT = 8;
  static final short BROKER_COUNT = 3;

  private final Settings settings;
  private final int partitionCount;
  private final int firstPort = Ports.findFreeRange(2 * BROKER_COUNT);
  private final Path directory = Files.createTempDirectory("pawl-peer-");
  private final List<KafkaProcess> processes = new CopyOnWriteArrayList<>();
  private final Thread shutdownHook = new Thread(this::destroy);
  private final Admin admin;

  KafkaDeployment(Settings settings, int partitionCount) throws IOException {
    this.settings = settings;
    this.partitionCount = partitionCount;
    Runtime.getRuntime().addShutdownHook(shutdownHook);
    admin =
        Admin.create(
            Map.of(
                "bootstrap.servers",
                getBootstrapServers(),
                "default.api.timeout.ms",
                (int) TIMEOUT.toMillis()));
  }

  /** Starts the brokers, creates the topics and starts the application. */
  void start() throws IOException {
    String clusterId = Uuid.randomUuid().toString();
    for (int brokerId = 0; brokerId < BROKER_COUNT; brokerId++) {
      startBroker(brokerId, clusterId);
    }
    waitUntil(
        "the brokers to register",
        () -> await(admin.describeCluster().nodes()).size() == BROKER_COUNT);
    List<NewTopic> topics =
        Stream.of(INPUT_TOPIC, OUTPUT_TOPIC)
            .map(name -> new NewTopic(name, partitionCount, BROKER_COUNT))
            .toList();
    await(admin.createTopics(topics).all());
    for (int index = 0;
        index < settings.getCount("run.streams.instances", MAX_INSTANCE_COUNT);
        index++) {
      startApplication(index);
    }
  }

  String getBootstrapServers() {
    return IntStream.range(0, BROKER_COUNT).mapToObj(this::getBrokerAddress).collect(joining(","));
  }

  /** Returns each input partition's number of messages whose transaction has committed. */
  long[] fetchCommittedCounts() throws IOException {
    long[] counts = new long[partitionCount];
    await(admin.listConsumerGroupOffsets(APPLICATION_ID).partitionsToOffsetAndMetadata())
        .forEach((partition, committed) -> counts[partition.partition()] = committed.offset());
    return counts;
  }

  /** Returns the output topic's high watermarks, which include open transactions. */
  Map<TopicPartition, Long> fetchOutputEndOffsets() throws IOException {
    Map<TopicPartition, OffsetSpec> request = new HashMap<>();
    listOutputPartitions().forEach(partition -> request.put(partition, OffsetSpec.latest()));
    Map<TopicPartition, Long> offsets = new HashMap<>();
    await(admin.listOffsets(request).all())
        .forEach((partition, end) -> offsets.put(partition, end.offset()));
    return offsets;
  }

  List<TopicPartition> listOutputPartitions() {
    return IntStream.range(0, partitionCount)
        .mapToObj(index -> new TopicPartition(OUTPUT_TOPIC, index))
        .toList();
  }

  /** Returns the application's active stores, in the format of {@link ZipfApplication}. */
  byte[] fetchStates() throws IOException {
    var states = new ByteArrayOutputStream();
    for (int index = 0; index < processes.size() - BROKER_COUNT; index++) {
      OutputStream commands = processes.get(BROKER_COUNT + index).process().getOutputStream();
      commands.write('\n');
      commands.flush();
      Path file = getStatesFile(index);
      waitUntil("the application to write its states", () -> Files.exists(file));
      Files.copy(file, states);
    }
    return states.toByteArray();
  }

  /**
   * Reads the operating system's counters of each broker, and then of the application's instances.
   */
  List<ProcessUsage> readUsage() {
    return processes.stream()
        .map(child -> ProcessCounters.readUsage(child.process().toHandle()))
        .toList();
  }

  /** Throws if a process exits, or if {@code condition} is not met within the timeout. */
  void waitUntil(String description, Polling.Condition condition) throws IOException {
    Polling.Condition checkedCondition =
        () -> {
          for (KafkaProcess process : processes) {
            process.checkAlive();
          }
          return condition.isMet();
        };
    if (!Polling.waitUntil(TIMEOUT, checkedCondition)) {
      throw new IOException("waited %d s for %s".formatted(TIMEOUT.toSeconds(), description));
    }
  }

  @Override
  public void close() {
    admin.close(Duration.ZERO);
    destroy();
    Runtime.getRuntime().removeShutdownHook(shutdownHook);
  }

  private void startBroker(int brokerId, String clusterId) throws IOException {
    Path brokerDirectory = directory.resolve("broker-" + brokerId);
    Properties properties = settings.getSection("broker");
    properties.setProperty("process.roles", "broker,controller");
    properties.setProperty("node.id", Integer.toString(brokerId));
    properties.setProperty("log.dirs", brokerDirectory.resolve("data").toString());
    properties.setProperty("controller.listener.names", "CONTROLLER");
    properties.setProperty(
        "listeners",
        "PLAINTEXT://%s,CONTROLLER://%s"
            .formatted(getBrokerAddress(brokerId), getControllerAddress(brokerId)));
    properties.setProperty(
        "controller.quorum.voters",
        IntStream.range(0, BROKER_COUNT)
            .mapToObj(id -> id + "@" + getControllerAddress(id))
            .collect(joining(",")));
    List<String> jvmOptions = settings.getWords("run.broker.jvm.options");
    processes.add(
        KafkaProcess.start(brokerDirectory, jvmOptions, BrokerMain.class, properties, clusterId));
  }

  private void startApplication(int index) throws IOException {
    Path applicationDirectory = directory.resolve("application-" + index);
    Properties properties = settings.getSection("streams");
    properties.setProperty("application.id", APPLICATION_ID);
    properties.setProperty("bootstrap.servers", getBootstrapServers());
    properties.setProperty("state.dir", applicationDirectory.resolve("state").toString());
    processes.add(
        KafkaProcess.start(
            applicationDirectory,
            settings.getWords("run.streams.jvm.options"),
            ZipfApplication.class,
            properties,
            settings.getText("run.cache.enabled"),
            getStatesFile(index).toString()));
  }

  private Path getStatesFile(int instanceIndex) {
    return directory.resolve("states-" + instanceIndex);
  }

  private String getBrokerAddress(int brokerId) {
    return "127.0.0.1:" + (firstPort + brokerId);
  }

  private String getControllerAddress(int brokerId) {
    return "127.0.0.1:" + (firstPort + BROKER_COUNT + brokerId);
  }

  private <T> T await(KafkaFuture<T> future) throws IOException {
    waitUntil("a broker's response", future::isDone);
    return future.toCompletionStage().toCompletableFuture().join();
  }

  private synchronized void destroy() {
    processes.forEach(child -> child.process().destroyForcibly());
    processes.forEach(child -> child.process().onExit().join());
    try {
      LocalPlatform.deleteRecursively(directory);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
