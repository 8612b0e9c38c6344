package dev.pawl.connectors;

import static dev.pawl.connectors.InputFeeder.KEY_COUNT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.pawl.protocol.Principal;
import dev.pawl.testing.ExpectedFailure;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads records again after their stream's name has passed to another stream. */
class RecreatedStreamTest extends ConnectorTestBase {
  @ParameterizedTest
  @ValueSource(strings = {"TERM", "KILL"})
  void newStreamGetsNoRecordOfTheRemovedOne(String signal) throws Exception {
    String name = signal.toLowerCase(Locale.ROOT);
    Route route = createStream(name);
    TopicPartition partition = createPartitionWithWaitingRecords(name);
    writeRounds(partition, route + "/", 1, 1);
    ChildJvm source = startSource(name, BY_PREFIX);
    waitForRounds(route, 1);
    source.sendSignal(signal);
    waitForExit(source);
    client.getAdmin().removeTenant(name);
    createStream(name);

    setMessageRate(name + "-refused", 1000);
    source = startSource(name, BY_PREFIX);
    waitForCommitAtEnd(name, partition);
    writeRounds(partition, route + "/", 2, 2);
    waitForRounds(route, 2);

    // The running source still has the id of the removed stream.
    waitForCommitAtEnd(name, partition);
    client.getAdmin().removeTenant(name);
    createStream(name);
    writeRounds(partition, route + "/", 3, 3);
    waitForRounds(route, 3);
    assertThat(source.process().isAlive()).isTrue();
  }

  @Test
  void deadLetterIsNotAppliedOnceItsStreamExists() throws Exception {
    TopicPartition partition = createPartitionWithWaitingRecords("late");
    writeRounds(partition, "late/events/", 1, 1);
    ChildJvm source = startNamedSource("late", "late", BY_PREFIX, 1);
    waitUntil("round 1 is dead letters", () -> readDeadLettersOf("late").size() >= KEY_COUNT);
    source.stop();
    Route route = createStream("late");
    writeRounds(partition, route + "/", 2, 2);

    startSource("late", BY_PREFIX);

    waitForRounds(route, 2);
  }

  @Test
  void streamThatWasCreatedBeforeACrashGetsItsFirstRecords() throws Exception {
    TopicPartition partition = createPartition("idle");
    writeRounds(partition, "idle/events/", 1, 1);
    ChildJvm source = startNamedSource("idle", "idle", BY_PREFIX, 1);
    waitForCommitAtEnd("idle", partition);
    Route route = createStream("idle");
    CompactedTopic bindings = new CompactedTopic(kafka.getClients(), "pawl-offsets-idle");
    waitUntil(
        "the name has a second binding",
        () ->
            bindings.readValues().entrySet().stream()
                .anyMatch(
                    entry ->
                        entry.getKey().endsWith(" " + route) && entry.getValue().contains(" ")));
    source.sendSignal("KILL");
    waitForExit(source);
    writeRounds(partition, route + "/", 2, 2);

    startSource("idle", BY_PREFIX);

    waitForRounds(route, 2);
  }

  @Test
  void streamThatWasCreatedAfterACrashGetsItsFirstRecords() throws Exception {
    TopicPartition partition = createPartition("down");
    writeRounds(partition, "down/events/", 1, 1);
    try (ChildJvm _ = startNamedSource("down", "down", BY_PREFIX, 1)) {
      waitForCommitAtEnd("down", partition);
    }
    Route route = createStream("down");
    writeRounds(partition, route + "/", 2, 2);

    runSourceToEnd(partition, BY_PREFIX);

    assertThat(readUncommittedOutputs(route)).as("outputs of the new stream").hasSize(KEY_COUNT);
  }

  @Test
  void streamThatWasRecreatedAfterACrashGetsOnlyItsOwnRecords() throws Exception {
    Route route = createStream("recreated");
    TopicPartition partition = createPartition("recreated");
    writeRounds(partition, route + "/", 1, 1);
    try (ChildJvm _ = startNamedSource("recreated", "recreated", BY_PREFIX, 1)) {
      waitForRounds(route, 1);
    }
    client.getAdmin().removeTenant("recreated");
    createStream("recreated");
    writeRounds(partition, route + "/", 2, 2);

    runSourceToEnd(partition, BY_PREFIX);

    assertThat(readUncommittedOutputs(route)).hasSize(KEY_COUNT);
    waitForRounds(route, 2);
  }

  @Test
  void recordIsNotDeliveredUnlessItsDeliveryLimitIsStored() throws Exception {
    Route route = createStream("limit");
    TopicPartition partition = createPartition("limit");
    List<String> keyPrefixes = List.of(route + "/", "limit/missing/");
    writeRounds("limit", keyPrefixes, 1, 1);
    ChildJvm source = startNamedSource("limit", "limit", BY_PREFIX, 1);
    waitForCommitAtEnd("limit", partition);
    refuseWrites("pawl-offsets-limit");

    writeRounds("limit", keyPrefixes, 2, 2);

    checkFailure(source, "larger than the max message size");
    waitForRounds(route, 1);
    assertThat(readDeadLettersOf("limit")).hasSize(KEY_COUNT);
  }

  private void refuseWrites(String topic) throws Exception {
    var resource = new ConfigResource(ConfigResource.Type.TOPIC, topic);
    var change =
        new AlterConfigOp(new ConfigEntry("max.message.bytes", "1"), AlterConfigOp.OpType.SET);
    kafka.getAdmin().incrementalAlterConfigs(Map.of(resource, List.of(change))).all().get();
    var record = new CompactedTopic(kafka.getClients(), topic).createRecord("probe", "");
    try (var producer = kafka.getClients().createProducer(Map.of())) {
      waitUntil(
          topic + " refuses writes", () -> catchThrowable(producer.send(record)::get) != null);
    }
  }

  @Test
  void appliedRecordThatANarrowerTokenReadsAgainHasAnUnknownOutcome() throws Exception {
    Route route = createStream("narrow");
    TopicPartition partition = createPartitionWithWaitingRecords("narrow");
    writeRounds(partition, route + "/", 1, 1);
    ChildJvm source = startNamedSource("narrow", "narrow", BY_PREFIX, 1);
    waitForRounds(route, 1);
    source.stop();
    writeRounds(partition, route + "/", 2, 2);
    String token = client.getAdmin().createToken("narrow-refused", Principal.Role.SEND).secret();

    startConnector(
        "source",
        "narrow",
        "narrow",
        BY_PREFIX,
        "--dead-letter-topic=dead-letters",
        "--threads=1",
        "--token=" + token);

    waitUntil(
        "both rounds are dead letters", () -> readDeadLettersOf("narrow").size() == 2 * KEY_COUNT);
    List<String> errors =
        readDeadLettersOf("narrow").stream()
            .map(letter -> getHeader(letter, "pawl-error"))
            .toList();
    assertThat(errors.subList(0, KEY_COUNT)).allMatch(error -> error.startsWith("OUTCOME_UNKNOWN"));
    assertThat(errors.subList(KEY_COUNT, 2 * KEY_COUNT))
        .noneMatch(error -> error.startsWith("OUTCOME_UNKNOWN"));
  }

  @Test
  @ExpectedFailure(value = "clients5/05", message = "dead letters of applied records")
  void appliedRecordIsNoDeadLetterWhileItsTenantWaitsForItsRestore() throws Exception {
    Route route = createStream("second");
    createStream("first");
    TopicPartition partition = createPartition("second");
    writeRounds(partition, route + "/", 1, 1);
    runSourceToEnd(partition, BY_PREFIX);
    String backupId = createBackup();
    client.getAdmin().removeTenant("second");
    replaceTenant(backupId, "first");
    writeRounds(partition, "first/events/", 1, 1);

    runSourceToEnd(partition, BY_PREFIX);

    assertThat(readDeadLettersOf("second")).as("dead letters of applied records").isEmpty();
  }

  @Test
  void appliedRecordIsADeadLetterIfTheRestoredBackupLacksItsStream() throws Exception {
    Route route = createStream("lacking");
    String backupId = createBackup();
    deployCounter(new Route("lacking", "later"));
    TopicPartition partition = createPartition("lacking");
    writeRounds(partition, "lacking/later/", 1, 1);
    runSourceToEnd(partition, BY_PREFIX);
    replaceTenant(backupId, "lacking");
    writeRounds(partition, route + "/", 1, 1);

    runSourceToEnd(partition, BY_PREFIX);

    assertThat(readDeadLettersOf("lacking")).hasSize(KEY_COUNT);
  }

  @Test
  void deadLetterOfOldRecordHasTheCurrentTimestamp() throws Exception {
    TopicPartition partition = createPartition("old");
    long nowMillis = System.currentTimeMillis();
    long oldMillis = nowMillis - Duration.ofDays(6).toMillis();
    try (var producer = kafka.getClients().createProducer(Map.of())) {
      producer.send(new ProducerRecord<>("old", 0, oldMillis, null, new byte[0])).get();
    }

    runSourceToEnd(partition, BY_PREFIX);

    ConsumerRecord<byte[], byte[]> letter = readDeadLettersOf("old").getFirst();
    assertThat(letter.timestamp()).isGreaterThanOrEqualTo(nowMillis);
    assertThat(getHeader(letter, "pawl-timestamp")).isEqualTo(Long.toString(oldMillis));
  }

  /** The group's offset stays at 0, so each start reads the whole partition. */
  private static TopicPartition createPartitionWithWaitingRecords(String topic) throws Exception {
    Route refused = createStream(topic + "-refused");
    setMessageRate(refused.tenant(), 0);
    TopicPartition partition = createPartition(topic);
    writeRounds(partition, refused + "/", 1, 1);
    return partition;
  }
}
