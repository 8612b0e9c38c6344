package dev.pawl.connectors;

import static dev.pawl.connectors.TestKafka.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.client.PawlClient;
import dev.pawl.connectors.kafka.KafkaCluster;
import dev.pawl.connectors.kafka.Route;
import dev.pawl.protocol.Output;
import dev.pawl.protocol.PartitionRequest;
import dev.pawl.protocol.Quotas;
import dev.pawl.server.local.LocalCluster;
import dev.pawl.server.local.LocalClusterSpec;
import dev.pawl.server.local.Polling;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListTopicsOptions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * Injects faults into three real Kafka brokers, three Pawl nodes and the connectors between them,
 * and checks that every record and output is delivered once, in order per key, or is reported. The
 * seed chooses the faults, but not how they interleave with the load. See {@code
 * bin/test-kafka-faults}.
 */
class KafkaFaultRun {
  private static final long SEED = Long.getLong("seed", 1);
  private static final int ROUND_COUNT = Integer.getInteger("rounds", 2);
  private static final List<Integer> BROKER_IDS = List.of(2, 3, 4);
  private static final List<Integer> NODE_IDS = List.of(1, 2, 3);
  private static final List<Route> ROUTES =
      List.of(
          new Route("first", "events"),
          new Route("second", "events"),
          new Route("third", "events"));
  private static final String CHECKER_SUBSCRIPTION = "checker";

  /** Each round has every fault once, in a random order. */
  private enum Fault {
    RESTART_BROKER,
    KILL_BROKER,
    ELECT_STALE_REPLICAS,
    ELECT_STALE_REPLICAS_WHILE_SOURCES_ARE_DOWN,
    STOP_SOURCES,
    KILL_SOURCES,
    KILL_SINKS,
    KILL_NODE,
    DROP_COMMITTED_RECORDS,
    DROP_UNREAD_RECORDS,
    EXPIRE_GROUPS,
    ADD_PARTITIONS
  }

  private final Random random = new Random(SEED);
  private final DeliveryChecker checker = new DeliveryChecker(Set.of("unsafe-in", "unsafe-out"));

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  private Path directory;

  private TestKafka kafka;
  private LocalCluster cluster;
  private PawlClient client;
  private List<FaultPipeline> pipelines;

  @Test
  void everyRecordIsDeliveredOnceOrReported() throws Exception {
    System.out.printf("Seed %d, %d rounds; logs are in %s%n", SEED, ROUND_COUNT, directory);
    LocalClusterSpec spec = LocalClusterSpec.ofNodes(3).withSmallFootprint().withPartitionCount(12);
    try (TestKafka startedKafka = TestKafka.startReplicated(directory, BROKER_IDS);
        LocalCluster startedCluster = LocalCluster.startTemporary(spec);
        PawlClient connectedClient =
            PawlClient.connect(startedCluster.getClientOptions().withTimeout(TIMEOUT))) {
      kafka = startedKafka;
      cluster = startedCluster;
      client = connectedClient;
      FaultPipeline.Environment environment = createEnvironment();
      try (FaultPipeline safe = new FaultPipeline(environment, "safe", true, random.nextLong());
          FaultPipeline unsafe =
              new FaultPipeline(environment, "unsafe", false, random.nextLong())) {
        pipelines = List.of(safe, unsafe);
        injectFaults();
        drainPipelines();
        checkDeliveries();
      }
    }
    checker.getEventCounts().forEach((kind, count) -> System.out.printf("%9d %s%n", count, kind));
    assertThat(checker.describeViolations()).as("violations with seed %d", SEED).isEmpty();
  }

  private FaultPipeline.Environment createEnvironment() throws Exception {
    for (Route route : ROUTES) {
      ConnectorTestBase.createStream(client, route.tenant());
    }
    for (String subscription : List.of(CHECKER_SUBSCRIPTION, "safe-out", "unsafe-out")) {
      client.getAdmin().createSubscription(PartitionRequest.ALL_STREAMS, subscription, false);
    }
    waitUntil("the brokers are registered", () -> countBrokers() == BROKER_IDS.size());
    kafka.createTopic(new NewTopic("dead-letters", 1, (short) BROKER_IDS.size()));
    Path configFile =
        Files.writeString(
            directory.resolve("client.properties"),
            "session.timeout.ms=6000\nheartbeat.interval.ms=300\nmetadata.max.age.ms=3000\n");
    List<String> options =
        List.of(
            "--bootstrap-servers=" + kafka.getBootstrapServers(),
            "--kafka-config=" + configFile,
            "--data-dir=" + cluster.getDirectory());
    return new FaultPipeline.Environment(
        kafka, checker, directory, options, ROUTES, new AtomicLong());
  }

  private void injectFaults() throws IOException, InterruptedException {
    // Retention before a source's first start is no loss, so it must have started.
    superviseUntil("the sources have started", () -> !readOutputs(CHECKER_SUBSCRIPTION).isEmpty());
    superviseFor(Duration.ofSeconds(10));
    for (int round = 1; round <= ROUND_COUNT; round++) {
      List<Fault> faults = new ArrayList<>(List.of(Fault.values()));
      Collections.shuffle(faults, random);
      for (Fault fault : faults) {
        // One tenant is refused during about half of the faults.
        int refusedIndex = random.nextInt(2 * ROUTES.size());
        System.out.printf("Round %d: %s, refused tenant %d%n", round, fault, refusedIndex);
        refuseTenant(refusedIndex);
        superviseFor(Duration.ofMillis(random.nextInt(1000, 3000)));
        injectFault(fault);
        checker.countEvent("faults");
        waitUntil("every replica is in sync", this::isEveryReplicaInSync);
        superviseFor(Duration.ofMillis(random.nextInt(3000, 8000)));
      }
    }
  }

  private void injectFault(Fault fault) throws IOException, InterruptedException {
    List<Integer> brokerIds = new ArrayList<>(BROKER_IDS);
    Collections.shuffle(brokerIds, random);
    switch (fault) {
      case RESTART_BROKER -> {
        kafka.stopNode(brokerIds.getFirst());
        kafka.startNode(brokerIds.getFirst());
      }
      case KILL_BROKER -> {
        kafka.killNode(brokerIds.getFirst());
        waitUntilFenced(brokerIds.getFirst());
        kafka.startNode(brokerIds.getFirst());
      }
      case ELECT_STALE_REPLICAS -> electStaleReplicas(brokerIds, /* stopsSources= */ false);
      case ELECT_STALE_REPLICAS_WHILE_SOURCES_ARE_DOWN ->
          electStaleReplicas(brokerIds, /* stopsSources= */ true);
      case STOP_SOURCES -> {
        pipelines.forEach(pipeline -> chooseElement(pipeline.sources).stop());
        Thread.sleep(3000);
      }
      case KILL_SOURCES -> pipelines.forEach(pipeline -> chooseElement(pipeline.sources).close());
      case KILL_SINKS -> pipelines.forEach(pipeline -> pipeline.sink.close());
      case KILL_NODE -> {
        int nodeId = chooseElement(NODE_IDS);
        cluster.kill(nodeId);
        Thread.sleep(2000);
        cluster.start(nodeId);
        cluster.waitUntilReady();
      }
      case DROP_COMMITTED_RECORDS -> pipelines.forEach(this::dropCommittedRecords);
      case DROP_UNREAD_RECORDS -> {
        stopSources();
        dropUnreadRecords(random.nextInt(FaultPipeline.PARTITION_COUNT));
      }
      case EXPIRE_GROUPS -> {
        stopSources();
        for (FaultPipeline pipeline : pipelines) {
          kafka.deleteGroup(pipeline.inputTopic);
        }
        dropUnreadRecords(random.nextInt(FaultPipeline.PARTITION_COUNT));
      }
      case ADD_PARTITIONS -> {
        stopSources();
        int index = pipelines.getFirst().workload.getPartitionCount();
        for (FaultPipeline pipeline : pipelines) {
          kafka.addPartition(new TopicPartition(pipeline.inputTopic, index));
          pipeline.workload.setPartitionCount(index + 1);
        }
        dropUnreadRecords(index);
      }
    }
  }

  /** The unsafe partitions on the first two of {@code brokerIds} lose a few seconds of records. */
  private void electStaleReplicas(List<Integer> brokerIds, boolean stopsSources)
      throws IOException, InterruptedException {
    int staleId = brokerIds.get(0);
    int leaderId = brokerIds.get(1);
    kafka.stopNode(staleId);
    Thread.sleep(4000);
    if (stopsSources) {
      stopSources();
    }
    kafka.killNode(leaderId);
    waitUntilFenced(leaderId);
    kafka.startNode(staleId);
    waitUntil("the stale broker is back", () -> countBrokers() == BROKER_IDS.size() - 1);
    Thread.sleep(2000);
    kafka.startNode(leaderId);
  }

  private void dropCommittedRecords(FaultPipeline pipeline) {
    pipeline.recordInputs();
    for (TopicPartition partition : pipeline.getInputPartitions()) {
      // The record before the offset shows whether an election has since replaced it.
      long committedOffset =
          kafka.fetchCommittedOffset(pipeline.inputTopic, partition) - (pipeline.isSafe ? 0 : 1);
      kafka.deleteRecordsBefore(
          partition, Math.clamp(committedOffset, 0, pipeline.getRecordedOffset(partition)));
    }
  }

  private void dropUnreadRecords(int partitionIndex) throws InterruptedException {
    Thread.sleep(3000);
    for (FaultPipeline pipeline : pipelines) {
      pipeline.recordInputs();
      TopicPartition partition = new TopicPartition(pipeline.inputTopic, partitionIndex);
      checker.addHarmfulRetention(partition, pipeline.getRecordedOffset(partition));
      kafka.deleteRecordsBefore(partition, pipeline.getRecordedOffset(partition));
    }
  }

  private void stopSources() {
    pipelines.forEach(pipeline -> pipeline.sources.forEach(SupervisedConnector::stop));
  }

  /** Accepts every tenant but that of {@code refusedIndex}, if there is one. */
  private void refuseTenant(int refusedIndex) {
    for (int index = 0; index < ROUTES.size(); index++) {
      if (index == refusedIndex) {
        ConnectorTestBase.refuseNewInstances(client, ROUTES.get(index));
      } else {
        client.getAdmin().setQuotas(ROUTES.get(index).tenant(), Quotas.DEFAULT);
      }
    }
  }

  /** Demands progress, because connectors that are stuck would pass every other check. */
  private void drainPipelines() throws IOException, InterruptedException {
    refuseTenant(-1);
    superviseFor(Duration.ofSeconds(15));
    pipelines.forEach(pipeline -> pipeline.workload.close());
    for (FaultPipeline pipeline : pipelines) {
      superviseUntil(pipeline.inputTopic + " is committed", pipeline::isInputCommitted);
    }
    for (FaultPipeline pipeline : pipelines) {
      superviseUntil(
          pipeline.outputTopic + " is written", () -> readOutputs(pipeline.outputTopic).isEmpty());
    }
    superviseFor(Duration.ofSeconds(3));
  }

  private void checkDeliveries() {
    pipelines.forEach(FaultPipeline::recordInputs);
    List<Output> outputs = readOutputs(CHECKER_SUBSCRIPTION);
    assertThat(outputs).isNotEmpty();
    checker.checkSources(outputs, readTopic("dead-letters"));
    for (FaultPipeline pipeline : pipelines) {
      checker.checkSink(
          pipeline.outputTopic,
          FaultPipeline.PARTITION_COUNT,
          outputs,
          readTopic(pipeline.outputTopic));
    }
  }

  private List<Output> readOutputs(String subscription) {
    return ConnectorTestBase.readUncommittedOutputs(
        client, PartitionRequest.ALL_STREAMS, subscription);
  }

  private List<ConsumerRecord<byte[], byte[]>> readTopic(String topic) {
    List<ConsumerRecord<byte[], byte[]>> records = new ArrayList<>();
    kafka.readRecords(
        KafkaCluster.getPartitions(KafkaCluster.describeTopic(kafka.getAdmin(), topic)),
        new HashMap<>(),
        records::add);
    return records;
  }

  private void superviseFor(Duration duration) throws IOException {
    long deadlineNanos = System.nanoTime() + duration.toNanos();
    superviseUntil("the time has passed", () -> System.nanoTime() - deadlineNanos >= 0);
  }

  private void superviseUntil(String description, Polling.Condition condition) throws IOException {
    boolean isMet =
        Polling.waitUntil(
            TIMEOUT,
            () -> {
              for (FaultPipeline pipeline : pipelines) {
                pipeline.supervise();
              }
              return condition.isMet();
            });
    if (!isMet) {
      checker.addViolation("timed out", description);
    }
  }

  /** The controller refuses a broker's new process until the session of the killed one expires. */
  private void waitUntilFenced(int brokerId) throws IOException {
    waitUntil(
        "broker " + brokerId + " is fenced",
        () ->
            KafkaCluster.await(kafka.getAdmin().describeCluster().nodes()).stream()
                .noneMatch(node -> node.id() == brokerId));
  }

  private int countBrokers() {
    return KafkaCluster.await(kafka.getAdmin().describeCluster().nodes()).size();
  }

  private boolean isEveryReplicaInSync() {
    Admin admin = kafka.getAdmin();
    Set<String> topics =
        KafkaCluster.await(admin.listTopics(new ListTopicsOptions().listInternal(true)).names());
    return countBrokers() == BROKER_IDS.size()
        && KafkaCluster.await(admin.describeTopics(topics).allTopicNames()).values().stream()
            .flatMap(topic -> topic.partitions().stream())
            .allMatch(partition -> partition.isr().size() == partition.replicas().size());
  }

  private static void waitUntil(String description, Polling.Condition condition)
      throws IOException {
    assertThat(Polling.waitUntil(TIMEOUT, condition)).as(description).isTrue();
  }

  private <T> T chooseElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
