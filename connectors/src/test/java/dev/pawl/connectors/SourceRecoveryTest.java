package dev.pawl.connectors;

import static dev.pawl.connectors.InputFeeder.KEY_COUNT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.connectors.kafka.BatchFetcher;
import dev.pawl.connectors.kafka.KafkaCluster;
import dev.pawl.connectors.kafka.LogPosition;
import dev.pawl.connectors.kafka.PartitionLog;
import dev.pawl.connectors.kafka.Route;
import dev.pawl.connectors.sink.KafkaSink;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Connectors continue, or say why they cannot, after their stream or input has changed. */
@Tag("slow")
class SourceRecoveryTest extends ConnectorTestBase {
  @Test
  void runningSourceGivesARestoredStreamTheRecordsOfAnInterimOne() throws Exception {
    Route route = createStream("interim");
    TopicPartition partition = createPartition("interim");
    String backupId = createBackup();
    client.getAdmin().removeTenant("interim", /* discardsUnread= */ true);
    createStream("interim");
    startNamedSource("interim", "interim", BY_PREFIX, 1);
    writeRounds(partition, route + "/", 1, 1);
    waitForCommitAtEnd("interim", partition);
    client.getAdmin().removeTenant("interim", /* discardsUnread= */ true);
    createStream("interim");
    writeRounds(partition, route + "/", 2, 2);
    waitForCommitAtEnd("interim", partition);

    replaceTenant(backupId, "interim");

    waitForRounds(route, 1, 2);
  }

  @Test
  void restoreIsNoErrorIfCompactionHasRemovedNothing() throws Exception {
    Route route = createStream("compacted");
    TopicPartition partition = createCompactedPartition("compacted");
    String backupId = createBackup();
    try (var producer = kafka.getClients().createProducer(Map.of("transactional.id", "rounds"))) {
      producer.initTransactions();
      for (int round = 1; round <= 2; round++) {
        producer.beginTransaction();
        KafkaSink.commitRecords(
            producer, createRounds("compacted", 0, List.of(route + "/"), round, round));
      }
    }
    runSourceToEnd(partition, BY_PREFIX);
    replaceTenant(backupId, "compacted");
    writeRounds(partition, route + "/", 3, 3);

    runSourceToEnd(partition, BY_PREFIX);

    waitForRounds(route, 1, 2, 3);
  }

  @ParameterizedTest
  @ValueSource(strings = {"new", "idle"})
  void sourceThatHasDeliveredNothingReportsNoLoss(String name) throws Exception {
    Route route = createStream(name);
    TopicPartition partition = createCompactedPartition(name);
    if (name.equals("idle")) {
      runSourceToEnd(partition, BY_PREFIX);
    }
    replaceTenant(createBackup(), name);
    // As after compaction, the first record that the source reads is not at offset 0.
    try (var producer = kafka.getClients().createProducer(Map.of("transactional.id", name))) {
      producer.initTransactions();
      producer.beginTransaction();
      producer.send(createRounds(name, 0, List.of(route + "/"), 1, 1).getFirst()).get();
      producer.abortTransaction();
    }
    writeRounds(partition, route + "/", 2, 2);

    ChildJvm source = startSource(name, BY_PREFIX);

    waitUntil(
        "the source has exited or applied a record",
        () -> !source.process().isAlive() || !readUncommittedOutputs(route).isEmpty());
    assertThat(getLogText()).doesNotContain("Pawl may lack");
    waitForRounds(route, 2);
  }

  @Test
  void restoreIsReportedForATopicThatAnEarlierPolicyHasCompacted() throws Exception {
    // The sources' offsets are at the end, deleted and reset. Each has the name of its tenant.
    List<String> names = List.of("committed", "deleted", "reset");
    TopicPartition partition = createPartition("policy");
    for (String name : names) {
      createStream(name);
    }
    String backupId = createBackup();
    writeRounds(partition, "", 1, 2);
    for (String name : names) {
      ChildJvm source = startPolicySource(name);
      waitForCommitAtEnd(name, partition);
      source.stop();
    }
    compactFirstRecord(partition);
    kafka.deleteGroup("deleted");
    kafka.commitOffset("reset", partition, new OffsetAndMetadata(0));

    for (String name : names) {
      replaceTenant(backupId, name);
      checkFailure(startPolicySource(name), "Pawl may lack the offsets {policy-0=0} to 99");
    }
    checkFailure(startPolicySource("committed"), "Pawl may lack the offsets {policy-0=0} to 99");

    kafka.commitOffset("committed", partition, new OffsetAndMetadata(0));
    startPolicySource("committed");
    waitForCommitAtEnd("committed", partition);
    assertThat(readUncommittedOutputs(new Route("committed", "events")))
        .hasSizeGreaterThan(KEY_COUNT);
  }

  @Test
  void offsetThatAnEarlierPolicyHasCompactedIsNoTransactionMarker() throws Exception {
    TopicPartition partition = createPartition("markers");
    try (var producer =
        kafka
            .getClients()
            .createProducer(Map.of("transactional.id", "markers", "linger.ms", 9000))) {
      producer.initTransactions();
      producer.beginTransaction();
      // Compaction removes a whole batch at offset 0, and the end of a batch at offset 2.
      for (List<String> batch :
          List.of(List.of("old"), List.of("kept", "old"), List.of("other", "old"))) {
        for (String key : batch) {
          var _ = producer.send(new ProducerRecord<>("markers", key.getBytes(UTF_8), new byte[1]));
        }
        producer.flush();
      }
      producer.commitTransaction();
    }
    PartitionLog log = new PartitionLog(kafka.getClients(), partition);
    Files.createFile(getLogFile()); // No connector runs.
    waitUntil("the marker is written", () -> kafka.fetchEndOffset(partition) == 6);
    compactFirstRecord(partition);

    assertThat(LongStream.range(0, 6))
        .map(offset -> log.fetchChecksum(LogPosition.of(LogPosition.NO_EPOCH, offset)).isPresent())
        .containsExactly(false, true, false, true, true, true);
    assertThat(log.hasEveryOffset(3, 6)).isTrue();
    assertThat(log.hasEveryOffset(2, 3)).isFalse();
  }

  @Test
  void emptyBatchOfAProducerIsNoTransactionMarker() throws Exception {
    TopicPartition partition = createPartition("emptied");
    // Each call has its own producer, whose last batch Kafka keeps.
    writeRecords("emptied", List.of("old"), new byte[1]);
    writeRecords("emptied", List.of("old"), new byte[1]);
    Files.createFile(getLogFile()); // No connector runs.
    compactFirstRecord(partition);
    PartitionLog log = new PartitionLog(kafka.getClients(), partition);

    assertThat(log.fetchBatches(0).getFirst())
        .isEqualTo(new BatchFetcher.Batch(0, 1, /* isMarker= */ false, /* isComplete= */ false));
    assertThat(log.fetchChecksum(LogPosition.of(LogPosition.NO_EPOCH, 0))).isEmpty();
    assertThat(log.hasEveryOffset(0, 1)).isFalse();
  }

  @Test
  void restoreIsNoErrorForTransactionsThatRelease020HasRead() throws Exception {
    Route route = createStream("uncounted");
    TopicPartition partition = createPartition("uncounted");
    String backupId = createBackup();
    try (var producer = kafka.getClients().createProducer(Map.of("transactional.id", "old"))) {
      producer.initTransactions();
      for (int round = 1; round <= 2; round++) {
        var records = createRounds("uncounted", 0, List.of(route + "/"), round, round);
        producer.beginTransaction();
        producer.send(records.getFirst()).get();
        producer.abortTransaction();
        producer.beginTransaction();
        KafkaSink.commitRecords(producer, records);
      }
    }
    runSourceToEnd(partition, BY_PREFIX);
    convertToVersion2(partition, "+");
    replaceTenant(backupId, "uncounted");
    writeRounds(partition, route + "/", 3, 3);

    runSourceToEnd(partition, BY_PREFIX);

    waitForRounds(route, 1, 2, 3);
  }

  /** Leaves the topic with {@code cleanup.policy=delete}. */
  private void compactFirstRecord(TopicPartition partition) throws Exception {
    setTopicConfig(partition.topic(), "segment.ms", "1000");
    setTopicConfig(partition.topic(), "cleanup.policy", "compact");
    waitUntil(
        "offset 0 is compacted",
        () -> {
          // Kafka compacts a segment only after a write has closed it.
          writeRecords(partition.topic(), List.of("filler"), "0".getBytes(UTF_8));
          List<Long> offsets = new ArrayList<>();
          kafka.readRecords(
              List.of(partition), new HashMap<>(), record -> offsets.add(record.offset()));
          return !offsets.contains(0L);
        });
    setTopicConfig(partition.topic(), "cleanup.policy", "delete");
  }

  private ChildJvm startPolicySource(String name) throws IOException {
    return startNamedSource(name, "policy", "--stream=" + name + "/events", 1);
  }

  @Test
  void changedRoutingIsRefused() throws Exception {
    Route route = createStream("routing");
    TopicPartition partition = createPartition("routing");
    writeRounds(partition, route + "/", 1, 1);
    runSourceToEnd(partition, BY_PREFIX);

    checkFailure(startSource("routing", "--stream=" + route), "has run with " + BY_PREFIX);
    kafka.commitOffset("routing", partition, new OffsetAndMetadata(0));
    checkFailure(startSource("routing", "--route-by-header=a b"), "has run with " + BY_PREFIX);
  }

  @Test
  void progressTopicWithRetentionIsRefused() throws Exception {
    createPartition("expiring");
    createPartition("pawl-offsets-expiring");

    checkFailure(startSource("expiring", BY_PREFIX), "'pawl-offsets-expiring' has cleanup.policy");
  }

  @Test
  void resetWithoutACopyOfTheCheckpointHidesNoRestore() throws Exception {
    Route route = createStream("copyless");
    String routing = "--stream=" + route;
    TopicPartition partition = createPartition("copyless");
    writeRounds(partition, "", 1, 1);
    runSourceToEnd(partition, routing);
    String backupId = createBackup();
    writeRounds(partition, "", 2, 2);
    runSourceToEnd(partition, routing);
    replaceTenant(backupId, "copyless");
    kafka.getAdmin().deleteTopics(List.of("pawl-offsets-copyless")).all().get();
    kafka.commitOffset("copyless", partition, new OffsetAndMetadata(2 * KEY_COUNT));
    writeRounds(partition, "", 3, 3);

    checkFailure(startSource("copyless", routing), "{copyless-0=50} to 99");

    kafka.commitOffset("copyless", partition, new OffsetAndMetadata(KEY_COUNT));
    startSource("copyless", routing);
    waitForRounds(route, 1, 2, 3);
  }

  private static void setTopicConfig(String topic, String name, String value) {
    var resource = new ConfigResource(ConfigResource.Type.TOPIC, topic);
    var change = new AlterConfigOp(new ConfigEntry(name, value), AlterConfigOp.OpType.SET);
    KafkaCluster.await(
        kafka.getAdmin().incrementalAlterConfigs(Map.of(resource, List.of(change))).all());
  }

  private static TopicPartition createCompactedPartition(String topic) throws Exception {
    kafka.createTopic(
        new NewTopic(topic, 1, (short) 1).configs(Map.of("cleanup.policy", "compact")));
    return new TopicPartition(topic, 0);
  }

  @Test
  void compressedOversizedRecordDoesNotStopTheSource() throws Exception {
    Route route = createStream("oversized");
    TopicPartition partition = createPartition("oversized");
    try (var producer = kafka.getClients().createProducer(Map.of("compression.type", "gzip"))) {
      producer.send(new ProducerRecord<>("oversized", new byte[15 << 20])).get();
    }
    writeRounds(partition, route + "/", 1, 1);

    startSource("oversized", BY_PREFIX);

    waitForRounds(route, 1);
    assertThat(readDeadLetters(1)).isNotEmpty();
  }

  @Test
  void recordsThatWaitForARemovedStreamSurviveACrash() throws Exception {
    Route route = createStream("waiting");
    TopicPartition partition = createPartition("waiting");
    writeRounds(partition, "", 1, 1);
    try (ChildJvm _ = startNamedSource("waiting", "waiting", "--stream=" + route, 1)) {
      waitForCommitAtEnd("waiting", partition);
      client.getAdmin().removeTenant("waiting", /* discardsUnread= */ true);
      writeRounds(partition, "", 2, 2);
      waitUntil("the source backs off", () -> getLogText().contains("in 3200 ms"));
    }
    createStream("waiting");

    startSource("waiting", "--stream=" + route);

    waitForRounds(route, 2);
  }

  @Test
  void waitingRecordsOfEveryPartitionReachTheRecreatedStream() throws Exception {
    Route route = createStream("fixed");
    kafka.createTopic("fixed", 4);
    startNamedSource("fixed", "fixed", "--stream=" + route, 1);
    writeRounds("fixed", List.of(""), 1, 1);
    for (int index = 0; index < 4; index++) {
      waitForCommitAtEnd("fixed", new TopicPartition("fixed", index));
    }
    client.getAdmin().removeTenant("fixed", /* discardsUnread= */ true);
    writeRounds("fixed", List.of(""), 2, 2);
    waitUntil("the source backs off", () -> getLogText().contains("in 400 ms"));

    createStream("fixed");

    waitForRounds(route, 2);
  }

  @Test
  void sinkOfARestoredStreamNamesTheRemedy() throws Exception {
    Route route = createStream("remedy");
    TopicPartition partition = createPartition("remedy");
    kafka.createTopic("remedy-outputs", 1);
    String backupId = createBackup();
    writeRounds(partition, "", 1, 1);
    ChildJvm sink = startConnector("sink", "remedy", "remedy-outputs", "--stream=" + route);
    runSourceToEnd(partition, "--stream=" + route);
    waitUntil("the subscription is committed", () -> readUncommittedOutputs(route).isEmpty());
    sink.stop();
    replaceTenant(backupId, "remedy");

    checkFailure(
        startConnector("sink", "remedy", "remedy-outputs", "--stream=" + route),
        "use another --name");
  }
}
