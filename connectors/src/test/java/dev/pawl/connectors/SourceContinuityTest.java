package dev.pawl.connectors;

import static dev.pawl.connectors.InputFeeder.KEY_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.connectors.kafka.KafkaCluster;
import dev.pawl.connectors.kafka.Route;
import dev.pawl.protocol.Quotas;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Checks that a source omits no record, or reports the offsets that it cannot read. */
@Tag("slow")
class SourceContinuityTest extends ConnectorTestBase {

  /** What makes a broker answer a fetch for a partition that has no new record. */
  enum EmptyFetchCause {
    BROKER_RESTART,
    OPEN_TRANSACTION,
    HARMLESS_RETENTION
  }

  @ParameterizedTest
  @EnumSource
  void commitStaysBeforeWaitingRecordsAfterAnEmptyFetch(EmptyFetchCause cause) throws Exception {
    String topic = cause.name().toLowerCase(Locale.ROOT).replace('_', '-');
    Route waiting = createStream(topic + "-waiting");
    Route healthy = createStream(topic + "-healthy");
    TopicPartition partition = new TopicPartition(topic, 0);
    TopicPartition busy = new TopicPartition(topic, 1);
    refuseNewInstances(waiting);
    kafka.createTopic(topic, 2);
    writeRounds(partition, healthy + "/first-", 1, 1);
    writeRounds(partition, waiting + "/", 1, 2);
    ChildJvm source = startMemberWithLongFetches(topic);
    waitUntil(
        "a round is committed", () -> kafka.fetchCommittedOffset(topic, partition) >= KEY_COUNT);

    try (Producer<byte[], byte[]> producer =
        kafka.getClients().createProducer(Map.of("transactional.id", topic))) {
      switch (cause) {
        case BROKER_RESTART -> {
          source.sendSignal("STOP"); // Until the busy partition has records for its first fetch.
          kafka.stopNode(1);
          kafka.startNode(1);
        }
        case OPEN_TRANSACTION -> {
          producer.initTransactions();
          producer.beginTransaction();
          producer.send(new ProducerRecord<>(topic, 0, null, new byte[0])).get();
        }
        case HARMLESS_RETENTION -> kafka.deleteRecordsBefore(partition, KEY_COUNT);
      }
      // An empty fetch is listed only if another partition has records in the same poll.
      writeRounds(busy, healthy + "/", 1, 1);
      source.sendSignal("CONT");
      waitForCommitAtEnd(topic, busy);
      assertThat(kafka.fetchCommittedOffset(topic, partition)).isLessThan(2 * KEY_COUNT);
    }
    // Another member takes a partition, and then both.
    startNamedSource(topic, topic, BY_PREFIX, 1);
    waitUntil("the group has rebalanced", () -> countAssignedMembers(topic) == 2);
    source.stop();
    client.getAdmin().setQuotas(waiting.tenant(), Quotas.DEFAULT);
    waitForRounds(waiting, 1, 2);
  }

  @Test
  void streamThatOverflowsTheBufferLosesNothingBesideBusyPartition() throws Exception {
    Route waiting = createStream("lagging");
    Route healthy = createStream("lagging-healthy");
    TopicPartition partition = new TopicPartition("lagging", 0);
    TopicPartition busy = new TopicPartition("lagging", 1);
    refuseNewInstances(waiting);
    kafka.createTopic("lagging", 2);
    writeRounds(partition, healthy + "/", 1, 1);
    writeRounds(partition, waiting + "/", 1, 100);
    startMemberWithLongFetches("lagging");
    waitForRounds(healthy, 1);
    // The first ends the fetch that was sent while the full buffer had paused the other partition.
    for (int round = 2; round <= 3; round++) {
      writeRounds(busy, healthy + "/", round, round);
      waitForCommitAtEnd("lagging", busy);
    }

    client.getAdmin().setQuotas(waiting.tenant(), Quotas.DEFAULT);

    waitForCommitAtEnd("lagging", partition);
    assertThat(readUncommittedOutputs(waiting).size()).isEqualTo(100 * KEY_COUNT);
    waitForRounds(waiting, IntStream.rangeClosed(1, 100).toArray());
  }

  @Test
  void recordsWaitWhileTheirStreamHasNoModule() throws Exception {
    Route route = createStream("moduleless");
    TopicPartition partition = new TopicPartition("moduleless", 0);
    client.getAdmin().removeModule(route.tenant(), route.stream(), "counter");
    kafka.createTopic("moduleless", 1);
    writeRounds(partition, route + "/", 1, 2);
    startSource("moduleless", BY_PREFIX);
    waitUntil(
        "the source has been refused, and has committed",
        () ->
            getLogText().contains("NO_MODULE")
                && kafka.fetchCommittedOffset("moduleless", partition) == 0);

    client
        .getAdmin()
        .deployModule(route.tenant(), route.stream(), "counter", compileCounterModule(), false);

    waitForRounds(route, 1, 2);
  }

  @Test
  void retentionAfterStartOnEmptyTopicIsReported() throws Exception {
    Route route = createStream("empty");
    TopicPartition partition = new TopicPartition("empty", 0);
    kafka.createTopic("empty", 1);
    ChildJvm source = startSource("empty", "--stream=" + route);
    waitUntil("the source has the partition", () -> getLogText().contains("assigned [empty-0]"));
    source.stop();
    writeRounds(partition, "", 1, 2);
    kafka.deleteRecordsBefore(partition, KEY_COUNT);

    checkFailure(startSource("empty", "--stream=" + route), "{empty-0=0} to 49");
  }

  @Test
  void retentionInPartitionThatWasAddedWhileTheSourceWasDownIsReported() throws Exception {
    Route route = createStream("added");
    TopicPartition first = new TopicPartition("added", 0);
    TopicPartition added = new TopicPartition("added", 1);
    kafka.createTopic("added", 1);
    // What retention dropped before the first start is no loss.
    writeRounds(first, "", 1, 2);
    kafka.deleteRecordsBefore(first, KEY_COUNT);
    runSourceToEnd(first, "--stream=" + route);
    kafka.addPartition(added);
    writeRounds(added, "", 3, 4);
    kafka.deleteRecordsBefore(added, KEY_COUNT);

    checkFailure(startSource("added", "--stream=" + route), "{added-1=0} to 49");

    kafka.commitOffset("added", added, new OffsetAndMetadata(KEY_COUNT));
    startSource("added", "--stream=" + route);
    waitForRounds(route, 2, 4);
  }

  @Test
  void retentionAfterTheGroupExpiredIsReportedOnlyIfItDroppedUnreadRecords() throws Exception {
    Route route = createStream("forgotten");
    TopicPartition partition = new TopicPartition("forgotten", 0);
    kafka.createTopic("forgotten", 1);
    writeRounds(partition, route + "/", 1, 2);
    runSourceToEnd(partition, BY_PREFIX);
    kafka.deleteGroup("forgotten");
    writeRounds(partition, route + "/", 3, 3);
    kafka.deleteRecordsBefore(partition, KEY_COUNT);
    runSourceToEnd(partition, BY_PREFIX);
    waitForRounds(route, 1, 2, 3);

    kafka.deleteGroup("forgotten");
    writeRounds(partition, route + "/", 4, 4);
    kafka.deleteRecordsBefore(partition, 4 * KEY_COUNT);

    checkFailure(startSource("forgotten", BY_PREFIX), "{forgotten-0=150} to 199");
  }

  @Test
  void marksShowTheGapIfKafkaHasNoCheckpointAtAll() throws Exception {
    Route route = createStream("marked");
    TopicPartition partition = new TopicPartition("marked", 0);
    kafka.createTopic("marked", 1);
    writeRounds(partition, "", 1, 1);
    runSourceToEnd(partition, "--stream=" + route);
    // This is what version 0.1.0 leaves once its group has expired.
    kafka.deleteGroup("marked");
    List<String> copyTopics =
        KafkaCluster.findTopic(kafka.getAdmin(), "pawl-offsets-marked").stream()
            .map(TopicDescription::name)
            .toList();
    KafkaCluster.await(kafka.getAdmin().deleteTopics(copyTopics).all());
    writeRounds(partition, "", 2, 3);
    kafka.deleteRecordsBefore(partition, 2 * KEY_COUNT);

    for (int attempt = 0; attempt < 2; attempt++) {
      checkFailure(startSource("marked", "--stream=" + route), "{marked-0=50} to 99");
    }

    kafka.commitOffset("marked", partition, new OffsetAndMetadata(2 * KEY_COUNT));
    startSource("marked", "--stream=" + route);
    waitForRounds(route, 1, 3);
  }

  @Test
  void offsetOfVersion1IsResumedAndGainsItsLeaderEpoch() throws Exception {
    Route route = createStream("upgraded");
    TopicPartition partition = new TopicPartition("upgraded", 0);
    kafka.createTopic("upgraded", 1);
    writeRounds(partition, "", 1, 1);
    String topicId = KafkaCluster.fetchTopicId(kafka.getAdmin(), "upgraded").toString();
    kafka.commitOffset("upgraded", partition, new OffsetAndMetadata(KEY_COUNT, topicId));

    startSource("upgraded", "--stream=" + route);

    waitUntil(
        "the offset has an epoch",
        () -> kafka.fetchCommit("upgraded", partition).leaderEpoch().isPresent());
    writeRounds(partition, "", 2, 2);
    waitForRounds(route, 2);
  }

  /** Its fetch waits for the busy partition, and then has an empty answer for the other one. */
  private ChildJvm startMemberWithLongFetches(String topic) throws IOException {
    kafkaProperties += "fetch.max.wait.ms=5000\n";
    return startNamedSource(topic, topic, BY_PREFIX, 1);
  }
}
