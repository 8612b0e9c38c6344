package dev.pawl.connectors;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.testing.ExpectedFailure;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Connectors continue, or say why they cannot, after their stream or input has changed. */
class SourceRecoveryTest extends ConnectorTestBase {
  @Test
  void runningSourceGivesARestoredStreamTheRecordsOfAnInterimOne() throws Exception {
    Route route = createStream("interim");
    TopicPartition partition = createPartition("interim");
    String backupId = createBackup();
    client.getAdmin().removeTenant("interim");
    createStream("interim");
    startNamedSource("interim", "interim", BY_PREFIX, 1);
    writeRounds(partition, route + "/", 1, 1);
    waitForCommitAtEnd("interim", partition);
    client.getAdmin().removeTenant("interim");
    createStream("interim");
    writeRounds(partition, route + "/", 2, 2);
    waitForCommitAtEnd("interim", partition);

    replaceTenant(backupId, "interim");

    waitForRounds(route, 1, 2);
  }

  @Test
  void restoreIsReportedForACompactedTopicUntilTheOffsetIsReset() throws Exception {
    Route route = createStream("compacted");
    TopicPartition partition = createCompactedPartition("compacted");
    String backupId = createBackup();
    writeRounds(partition, route + "/", 1, 1);
    runSourceToEnd(partition, BY_PREFIX);
    replaceTenant(backupId, "compacted");

    checkFailure(startSource("compacted", BY_PREFIX), "{compacted-0=0} to 49");

    kafka.commitOffset("compacted", partition, new OffsetAndMetadata(0));
    startSource("compacted", BY_PREFIX);
    waitForRounds(route, 1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"deleted", "reset"})
  void restoreIsReportedForACompactedTopicWhoseOffsetIsAtItsStart(String name) throws Exception {
    Route route = createStream(name);
    TopicPartition partition = createCompactedPartition(name);
    String backupId = createBackup();
    writeRounds(partition, route + "/", 1, 1);
    runSourceToEnd(partition, BY_PREFIX);
    replaceTenant(backupId, name);
    if (name.equals("deleted")) {
      kafka.getAdmin().deleteConsumerGroups(List.of(name)).all().get();
    } else {
      kafka.commitOffset(name, partition, new OffsetAndMetadata(0));
    }

    checkFailure(startSource(name, BY_PREFIX), "{" + name + "-0=0} to 49");

    kafka.commitOffset(name, partition, new OffsetAndMetadata(0));
    startSource(name, BY_PREFIX);
    waitForRounds(route, 1);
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
  @ExpectedFailure(value = "kafka6/01", message = "the source has exited")
  void restoreIsReportedForATopicThatAnEarlierPolicyHasCompacted() throws Exception {
    Route route = createStream("policy");
    TopicPartition partition = createPartition("policy");
    String backupId = createBackup();
    writeRounds(partition, route + "/", 1, 2);
    runSourceToEnd(partition, BY_PREFIX);
    setTopicConfig("policy", "segment.ms", "1000");
    setTopicConfig("policy", "cleanup.policy", "compact");
    waitUntil(
        "offset 0 is compacted",
        () -> {
          // Kafka compacts a segment only after a write has closed it.
          writeRecords("policy", List.of(route + "/filler"), new byte[0]);
          List<Long> offsets = new ArrayList<>();
          kafka.readRecords(
              List.of(partition), new HashMap<>(), record -> offsets.add(record.offset()));
          return !offsets.contains(0L);
        });
    setTopicConfig("policy", "cleanup.policy", "delete");
    replaceTenant(backupId, "policy");

    ChildJvm source = startSource("policy", BY_PREFIX);

    waitUntil(
        "the source exits or applies a record",
        () -> !source.process().isAlive() || !readUncommittedOutputs(route).isEmpty());
    assertThat(source.process().isAlive()).as("the source has exited").isFalse();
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
      client.getAdmin().removeTenant("waiting");
      writeRounds(partition, "", 2, 2);
      waitUntil("the source backs off", () -> getLogText().contains("in 3200 ms"));
    }
    createStream("waiting");

    startSource("waiting", "--stream=" + route);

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
