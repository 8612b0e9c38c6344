package dev.pawl.connectors;

import static java.util.Objects.requireNonNullElse;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.connectors.kafka.CompactedTopic;
import dev.pawl.connectors.kafka.KafkaCluster;
import dev.pawl.connectors.kafka.PartitionLog;
import dev.pawl.connectors.sink.LastRecords;
import dev.pawl.connectors.sink.OutputTopic;
import dev.pawl.connectors.sink.SinkTransaction;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Output;
import dev.pawl.protocol.PawlException;
import dev.pawl.server.local.Polling;
import dev.pawl.server.local.Ports;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RetriableException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Cuts broker 2 off from Kafka's controller. Broker 1 replaces it as the leader of every topic, but
 * a client that takes its metadata from broker 2 still reads the old log there.
 */
@Tag("slow")
class DeposedLeaderTest {
  private static final List<String> TOPICS = List.of("inputs", "outputs", "values");
  private static final Pattern VOTER = Pattern.compile("voters=1@(\\S+)");

  @TempDir static Path directory;
  private static int newControllerPort;
  private static TestKafka kafka;
  private static KafkaCluster staleClients;

  @BeforeAll
  static void deposeLeader() throws Exception {
    kafka = TestKafka.start(directory, ChildJvm.SMALL_FOOTPRINT, DeposedLeaderTest::editConfig);
    Admin admin = kafka.getAdmin();
    // This creates the transaction log while broker 1 is the only broker.
    KafkaCluster.await(admin.fenceProducers(List.of("any")).all());
    kafka.startNode(2);
    waitUntil(() -> KafkaCluster.await(admin.describeCluster().nodes()).size() == 2);
    for (String topic : TOPICS) {
      kafka.createTopic(
          new NewTopic(topic, Map.of(0, List.of(2, 1)))
              .configs(Map.of("unclean.leader.election.enable", "true")));
      writeValue(topic, "old");
    }
    // Broker 2 keeps the controller's old address.
    kafka.stopNode(1);
    newControllerPort = Ports.findFreeRange(1);
    kafka.startNode(1);
    for (String topic : TOPICS) {
      waitUntil(() -> fetchLeaderId(topic) == 1);
      writeValue(topic, "new");
    }
    staleClients =
        new KafkaCluster(
            Map.of(
                "bootstrap.servers",
                kafka.getAddress(2),
                "request.timeout.ms",
                4000,
                "delivery.timeout.ms",
                5000));
  }

  @AfterAll
  static void stopKafka() {
    kafka.close();
  }

  @Test
  void compactedTopicReturnsNoStaleValue() {
    checkCurrentOrFailed(
        () -> new CompactedTopic(staleClients, "values").readValues().get("key").equals("new"));
  }

  @Test
  void currentEpochIsNotReportedAsLost() {
    TopicPartition partition = new TopicPartition("inputs", 0);
    List<Integer> epochs = new ArrayList<>();
    kafka.readRecords(
        List.of(partition),
        new HashMap<>(),
        record -> epochs.add(record.leaderEpoch().orElseThrow()));

    checkCurrentOrFailed(
        () -> new PartitionLog(staleClients, partition).hasEpoch(epochs.getLast()));
  }

  @Test
  void transactionIsAbortedIfTheDeposedLeaderVerifiedTheTopic() throws IOException {
    try (OutputTopic topic = new OutputTopic(staleClients, "outputs", "sink");
        var producer = kafka.getClients().createProducer(Map.of("transactional.id", "sink"))) {
      producer.initTransactions();
      waitUntil(
          () -> {
            topic.verify(LastRecords.NONE, Set.of(), Set.of());
            return topic.getEnds().getFirst().leaderEpoch() == 0;
          });
      SinkTransaction transaction = new SinkTransaction(producer, topic, LastRecords.NONE);
      transaction.write(new Output(1, 1, "acme", "gps", "counter", "key", 1, 0, new byte[0]));

      assertThat(transaction.flush()).isNull();
      producer.abortTransaction();
    }
  }

  /** A client that reaches only the deposed leader may fail, but must not return its answer. */
  private static void checkCurrentOrFailed(BooleanSupplier isCurrent) {
    try {
      assertThat(isCurrent.getAsBoolean()).isTrue();
    } catch (PawlException e) {
      assertThat(e.getCode()).isEqualTo(ErrorCode.UNAVAILABLE);
    } catch (KafkaException e) {
      assertThat(e).isInstanceOf(RetriableException.class);
    }
  }

  private static void writeValue(String topic, String value) {
    try (var producer = kafka.getClients().createProducer(Map.of())) {
      KafkaCluster.await(
          producer.send(new CompactedTopic(kafka.getClients(), topic).createRecord("key", value)));
    }
  }

  private static int fetchLeaderId(String topic) {
    try (Admin admin = kafka.getClients().createAdmin()) {
      Node leader = KafkaCluster.describeTopic(admin, topic).partitions().getFirst().leader();
      return requireNonNullElse(leader, Node.noNode()).id();
    }
  }

  private static String editConfig(String config) {
    Matcher voter = VOTER.matcher(config);
    return newControllerPort != 0 && voter.find()
        ? config.replace(voter.group(1), "127.0.0.1:" + newControllerPort)
            + "broker.session.timeout.ms=9000\n"
        : config;
  }

  private static void waitUntil(Polling.Condition condition) throws IOException {
    assertThat(Polling.waitUntil(TestKafka.TIMEOUT, condition)).isTrue();
  }
}
