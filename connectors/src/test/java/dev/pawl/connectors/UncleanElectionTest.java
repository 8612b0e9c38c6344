package dev.pawl.connectors;

import static dev.pawl.connectors.InputFeeder.KEY_COUNT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.connectors.kafka.KafkaCluster;
import dev.pawl.connectors.kafka.LogPosition;
import dev.pawl.connectors.kafka.PartitionLog;
import dev.pawl.connectors.kafka.Route;
import dev.pawl.connectors.position.Checkpoint;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Elects out-of-sync replicas of a real Kafka partition, whose replicas are brokers 2 and 3. */
@Tag("slow")
class UncleanElectionTest extends ConnectorTestBase {
  private static final String TOPIC = "unclean";
  private static final TopicPartition PARTITION = new TopicPartition(TOPIC, 0);

  @BeforeEach
  void startReplicas() throws IOException {
    // This creates Kafka's internal topics while broker 1, which never stops, is the only broker.
    kafka.fetchCommit("any", PARTITION);
    KafkaCluster.await(kafka.getAdmin().fenceProducers(List.of("any")).all());
    Files.createFile(getLogFile());
    for (int nodeId : List.of(2, 3)) {
      if (!kafka.isRunning(nodeId)) {
        startReplica(nodeId);
      }
    }
    waitUntil("three brokers are registered", () -> fetchBrokerIds().size() == 3);
  }

  @Test
  void recordsAtReusedOffsetsAreAppliedOrReportedButNeverDropped() throws Exception {
    createTopic(TOPIC, Map.of(0, List.of(2, 3)));
    // Three sources read the topic. Each has the name of its tenant.
    Route running = createStream("running");
    Route stopped = createStream("stopped");
    Route uncommitted = createStream("uncommitted");
    List<Route> routes = List.of(running, stopped, uncommitted);
    startSource(running);
    List<ChildJvm> otherSources = List.of(startSource(stopped), startSource(uncommitted));

    writeRounds(1, 1, routes);
    OffsetAndMetadata firstCommit = kafka.fetchCommit(uncommitted.tenant(), PARTITION);
    kafka.stopNode(3);
    writeRounds(2, 2, routes);
    otherSources.forEach(ChildJvm::stop);
    kafka.commitOffset(uncommitted.tenant(), PARTITION, firstCommit);

    // Broker 3 has only round 1, so round 3 gets the offsets of round 2.
    replaceLeader(PARTITION, 2, 3);
    writeRounds(3, 4, List.of(running));
    otherSources = List.of(startSource(stopped), startSource(uncommitted));
    for (Route route : routes) {
      waitForCommitAtEnd(route.tenant(), PARTITION);
      waitForRounds(route, 1, 2, 3, 4);
    }

    // Broker 2 has rounds 1 and 2, and no record of the epoch in which the sources are.
    otherSources.forEach(ChildJvm::stop);
    // At this offset, the consumer's own validation finds no truncation.
    OffsetAndMetadata lastCommit = kafka.fetchCommit(stopped.tenant(), PARTITION);
    OffsetAndMetadata afterRound3 =
        new OffsetAndMetadata(2 * KEY_COUNT, lastCommit.leaderEpoch(), lastCommit.metadata());
    kafka.commitOffset(stopped.tenant(), PARTITION, afterRound3);
    replaceLeader(PARTITION, 3, 2);
    writeRounds(5, 5, List.of());
    // Both go back to the end of round 1, since they cannot tell whether they have read round 2.
    List<String> expectedLetters =
        IntStream.range(KEY_COUNT, 2 * KEY_COUNT)
            .mapToObj(offset -> TOPIC + "/0/" + offset + " OUTCOME_UNKNOWN")
            .toList();
    waitForRounds(running, 1, 2, 3, 4, 5);
    assertThat(readDeadLetterCodes()).isEqualTo(expectedLetters);
    startSource(stopped);
    waitForRounds(stopped, 1, 2, 3, 4, 5);
    assertThat(readDeadLetterCodes().subList(KEY_COUNT, 2 * KEY_COUNT)).isEqualTo(expectedLetters);

    // An offset of version 1 does not say where the earlier epoch ended.
    String topicId = KafkaCluster.fetchTopicId(kafka.getAdmin(), TOPIC).toString();
    kafka.commitOffset(
        uncommitted.tenant(),
        PARTITION,
        new OffsetAndMetadata(lastCommit.offset(), lastCommit.leaderEpoch(), topicId));
    checkFailure(startSource(uncommitted), "before offset 100 may be unread", "offset to 0,");
  }

  @Test
  void sourceThatHasReadNothingFollowsTheLogStartOfStaleReplica() throws Exception {
    Route route = createStream("unread");
    TopicPartition partition = new TopicPartition("unread", 0);
    createTopic("unread", Map.of(0, List.of(2, 3)));
    writeRounds(partition, "", 1, 1);
    kafka.stopNode(3);
    writeRounds(partition, "", 2, 2);
    kafka.deleteRecordsBefore(partition, 2 * KEY_COUNT);
    ChildJvm source = startSource("unread", "--stream=" + route);
    waitForCommitAtEnd("unread", partition);
    source.stop();

    // Round 3 gets the offsets before the one at which the source started.
    replaceLeader(partition, 2, 3);
    writeRounds(partition, "", 3, 4);
    startSource("unread", "--stream=" + route);
    waitForCommitAtEnd("unread", partition);
    assertThat(readUncommittedOutputs(route)).hasSize(3 * KEY_COUNT);
    waitForRounds(route, 1, 3, 4);
  }

  @Test
  void truncationIsReportedAfterRetentionHasReachedTheCheckpoint() throws Exception {
    Route route = createStream("expired");
    TopicPartition partition = new TopicPartition("expired", 0);
    createTopic("expired", Map.of(0, List.of(2, 3)));
    writeRounds(partition, "", 1, 1);
    kafka.stopNode(3);
    writeRounds(partition, "", 2, 2);
    runSourceToEnd(partition, "--stream=" + route);

    // Round 3 gets the offsets of round 2, and expires unread.
    replaceLeader(partition, 2, 3);
    writeRounds(partition, "", 3, 4);
    kafka.deleteRecordsBefore(partition, 2 * KEY_COUNT);
    Process source = startSource("expired", "--stream=" + route).process();

    waitUntil(
        "the source has exited or continued",
        () -> !source.isAlive() || readUncommittedOutputs(route).size() > 2 * KEY_COUNT);
    assertThat(!source.isAlive()).as("the source has reported round 3").isTrue();
    assertThat(getLogText()).contains("had an election while no source ran", "offset to 100,");

    kafka.commitOffset("expired", partition, new OffsetAndMetadata(2 * KEY_COUNT));
    startSource("expired", "--stream=" + route);
    waitForRounds(route, 1, 2, 4);
  }

  @Test
  void electionInAnExpiredPartitionIsNoErrorWhileItsSourceRuns() throws Exception {
    Route route = createStream("watched");
    TopicPartition partition = new TopicPartition("watched", 0);
    createTopic("watched", Map.of(0, List.of(2, 3)));
    writeRounds(partition, "", 1, 1);
    ChildJvm source = startSource("watched", "--stream=" + route);
    waitForCommitAtEnd("watched", partition);
    kafka.deleteRecordsBefore(partition, KEY_COUNT);
    kafka.stopNode(2);
    PartitionLog log = new PartitionLog(kafka.getClients(), partition);
    waitUntil(
        "the source has stored the new leader epoch",
        () -> {
          int epoch = Checkpoint.parse(kafka.fetchCommit("watched", partition)).leaderEpoch();
          return epoch > 0 && epoch == LogPosition.getEpoch(log.tryFetchHighWatermark().orElse(0));
        });
    source.stop();
    writeRounds(partition, "", 2, 2);

    startSource("watched", "--stream=" + route);

    waitForRounds(route, 1, 2);
  }

  @Test
  void truncationIsReportedAfterTheGroupHasExpired() throws Exception {
    Route route = createStream("groupless");
    TopicPartition partition = new TopicPartition("groupless", 0);
    createTopic("groupless", Map.of(0, List.of(2, 3)));
    writeRounds(partition, "", 1, 1);
    kafka.stopNode(3);
    writeRounds(partition, "", 2, 2);
    runSourceToEnd(partition, "--stream=" + route);
    kafka.getAdmin().deleteConsumerGroups(List.of("groupless")).all().get();

    // Round 3 gets the offsets of round 2, and its first records expire unread.
    replaceLeader(partition, 2, 3);
    writeRounds(partition, "", 3, 4);
    kafka.deleteRecordsBefore(partition, KEY_COUNT + 10);
    ChildJvm source = startSource("groupless", "--stream=" + route);

    waitUntil(
        "the source has exited or continued",
        () -> !source.process().isAlive() || readUncommittedOutputs(route).size() > 2 * KEY_COUNT);
    assertThat(readUncommittedOutputs(route)).hasSize(2 * KEY_COUNT);
    checkFailure(source, "was truncated at an unknown offset");
  }

  @Test
  void idlePartitionKeepsItsLeaderEpochForAnElectionWhileTheSourceIsDown() throws Exception {
    Route route = createStream("idle");
    createStream("busy");
    TopicPartition idle = new TopicPartition("idle", 0);
    TopicPartition busy = new TopicPartition("idle", 1);
    createTopic("idle", Map.of(0, List.of(2, 3), 1, List.of(2, 1)));
    writeRounds(idle, route + "/", 1, 1);
    kafka.stopNode(3);
    writeRounds(idle, route + "/", 2, 2);
    // The second process's first fetch has records of the busy partition, and none of the idle one.
    for (int round = 1; round <= 2; round++) {
      writeRounds(busy, "busy/events/", round, round);
      ChildJvm source = startNamedSource("idle", "idle", "--route-by-key-prefix", 1);
      waitForCommitAtEnd("idle", idle);
      waitForCommitAtEnd("idle", busy);
      source.stop();
    }

    replaceLeader(idle, 2, 3);
    startReplica(2);
    writeRounds(idle, route + "/", 3, 4);
    startSource("idle", "--route-by-key-prefix");

    waitForCommitAtEnd("idle", idle);
    assertThat(readUncommittedOutputs(route)).hasSize(4 * KEY_COUNT);
    waitForRounds(route, 1, 2, 3, 4);
  }

  @Test
  void sinkReportsLostTransactionUntilThatLossIsAccepted() throws Exception {
    Route route = createStream("sunk");
    createTopic("sunk-inputs", Map.of(0, List.of(1)));
    createCompactedTopic("pawl-cursor-sunk");
    createTopic("sunk", Map.of(0, List.of(2, 3)));
    TopicPartition partition = new TopicPartition("sunk", 0);
    startSource("sunk-inputs", "--stream=" + route);
    ChildJvm sink = startConnector("sink", "sunk", "sunk", "--stream=" + route);
    writeRoundThroughSink(route, 1);
    kafka.stopNode(3);
    writeRoundThroughSink(route, 2);
    waitUntil("the marker is written", () -> !hasOpenTransaction(partition));
    String option =
        "--accept-data-loss=0:"
            + (kafka.fetchEndOffset(partition) - 2)
            + ":"
            + readOutputIds("sunk").getLast();

    replaceLeader(partition, 2, 3);
    checkFailure(sink, "Kafka has lost committed outputs", option);

    // Another producer fills the lost offsets, so the log's end shows nothing.
    writeRounds(partition, "", 1, 3);
    checkFailure(
        startConnector("sink", "sunk", "sunk", "--stream=" + route, "--accept-data-loss=0:1"),
        option);

    startConnector("sink", "sunk", "sunk", "--stream=" + route, option);
    writeRoundThroughSink(route, 3);
  }

  @Test
  void sinkDoesNotCommitTheRecordsOfAnAbortWhoseMarkerIsLost() throws Exception {
    Route route = createStream("aborted");
    createCompactedTopic("pawl-cursor-aborted");
    createTopic("aborted", Map.of(0, List.of(2, 3)));
    TopicPartition partition = new TopicPartition("aborted", 0);
    try (var earlierSink =
        kafka.getClients().createProducer(Map.of("transactional.id", "pawl-sink-aborted"))) {
      earlierSink.initTransactions();
      earlierSink.beginTransaction();
      earlierSink.send(new ProducerRecord<>("aborted", "aborted".getBytes(UTF_8), null)).get();
      kafka.stopNode(3);
      earlierSink.abortTransaction();
    }
    waitUntil("the marker is written", () -> !hasOpenTransaction(partition));
    replaceLeader(partition, 2, 3);

    try (var producer = client.createProducer()) {
      int streamId = client.findStream(route.tenant(), route.stream()).id();
      assertThat(producer.createSource(streamId).send("committed", new byte[0]))
          .succeedsWithin(TestKafka.TIMEOUT);
    }
    startConnector("sink", "aborted", "aborted", "--stream=" + route);
    waitUntil("the subscription is committed", () -> readUncommittedOutputs(route).isEmpty());
    waitUntil("the marker is written", () -> !hasOpenTransaction(partition));
    List<String> keys = new ArrayList<>();
    kafka.readRecords(
        List.of(partition), new HashMap<>(), record -> keys.add(new String(record.key(), UTF_8)));
    assertThat(keys).containsExactly("committed");
  }

  /** Returns once the sink has committed the outputs of {@code round}. */
  private void writeRoundThroughSink(Route route, int round) throws IOException {
    writeRounds("sunk-inputs", List.of(""), round, round);
    waitForCommitAtEnd("sunk-inputs", new TopicPartition("sunk-inputs", 0));
    waitUntil("the subscription is committed", () -> readUncommittedOutputs(route).isEmpty());
  }

  private static boolean hasOpenTransaction(TopicPartition partition) {
    try (Consumer<byte[], byte[]> consumer = kafka.createConsumer(partition.topic(), 1)) {
      return KafkaCluster.fetchEndOffset(consumer, partition) < kafka.fetchEndOffset(partition);
    }
  }

  private static void createTopic(String topic, Map<Integer, List<Integer>> replicaIdsByPartition)
      throws IOException {
    kafka.createTopic(
        new NewTopic(topic, replicaIdsByPartition)
            .configs(Map.of("unclean.leader.election.enable", "true")));
  }

  private ChildJvm startSource(Route route) throws IOException {
    return startNamedSource(route.tenant(), TOPIC, "--stream=" + route);
  }

  /** Returns once the sources of {@code readers} have committed the rounds. */
  private void writeRounds(int firstRound, int lastRound, List<Route> readers) throws IOException {
    writeRounds(TOPIC, List.of(""), firstRound, lastRound);
    for (Route route : readers) {
      waitForCommitAtEnd(route.tenant(), PARTITION);
    }
  }

  private void replaceLeader(TopicPartition partition, int leaderId, int staleReplicaId)
      throws IOException {
    kafka.stopNode(leaderId);
    startReplica(staleReplicaId);
    waitUntil(
        "broker " + staleReplicaId + " leads", () -> fetchLeaderId(partition) == staleReplicaId);
  }

  private static List<Integer> fetchBrokerIds() {
    return KafkaCluster.await(kafka.getAdmin().describeCluster().nodes()).stream()
        .map(Node::id)
        .toList();
  }

  /** Returns the origin and the error code of every dead letter of {@link #TOPIC}. */
  private static List<String> readDeadLetterCodes() {
    return readDeadLettersOf(TOPIC).stream()
        .map(
            it -> getHeader(it, "pawl-origin") + " " + getHeader(it, "pawl-error").split(":", 2)[0])
        .toList();
  }

  private static int fetchLeaderId(TopicPartition partition) {
    Node leader =
        KafkaCluster.describeTopic(kafka.getAdmin(), partition.topic())
            .partitions()
            .get(partition.partition())
            .leader();
    return leader == null ? Node.noNode().id() : leader.id();
  }
}
