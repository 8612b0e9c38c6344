package dev.pawl.connectors;

import static dev.pawl.connectors.InputFeeder.KEY_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.connectors.kafka.LogPosition;
import dev.pawl.connectors.kafka.Route;
import dev.pawl.connectors.position.Checkpoint;
import dev.pawl.protocol.Principal;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads records again after their stream's name has passed to another stream. */
@Tag("slow")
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
    client.getAdmin().removeTenant(name, /* discardsUnread= */ true);
    createStream(name);

    setMessageRate(name + "-refused", 1000);
    source = startSource(name, BY_PREFIX);
    waitForCommitAtEnd(name, partition);
    writeRounds(partition, route + "/", 2, 2);
    waitForRounds(route, 2);

    // These records pass the bound up to which the killed source could still deliver.
    writeRounds(partition, name + "-refused/events/", 2, 3);
    // The running source still has the id of the removed stream.
    waitForCommitAtEnd(name, partition);
    client.getAdmin().removeTenant(name, /* discardsUnread= */ true);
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

  @ParameterizedTest
  @ValueSource(strings = {"missing", "existing"})
  void streamThatWasCreatedAfterACleanStopGetsItsBacklog(String name) throws Exception {
    Route route = new Route(name, "events");
    TopicPartition partition = createPartition(name);
    if (name.equals("existing")) {
      createStream(name);
    }
    writeRounds(partition, route + "/", 1, 1);
    runSourceToEnd(partition, BY_PREFIX);
    if (name.equals("existing")) {
      client.getAdmin().removeTenant(name, /* discardsUnread= */ true);
    }
    createStream(name);
    writeRounds(partition, route + "/", 2, 2);

    runSourceToEnd(partition, BY_PREFIX);

    waitForRounds(route, 2);
    assertThat(readDeadLettersOf(name)).hasSize(name.equals("existing") ? 0 : KEY_COUNT);
  }

  @Test
  void recordsThatACrashedSourceMayHaveDeliveredAreDeadLetters() throws Exception {
    Route route = createStream("crashed");
    TopicPartition partition = createPartition("crashed");
    writeRounds(partition, route + "/", 1, 1);
    try (ChildJvm _ = startNamedSource("crashed", "crashed", BY_PREFIX, 1)) {
      waitForCommitAtEnd("crashed", partition);
    }
    long bound = Checkpoint.parse(kafka.fetchCommit("crashed", partition)).delivery().bound();
    int unknownCount = Math.toIntExact(LogPosition.getOffset(bound)) - KEY_COUNT;
    client.getAdmin().removeTenant("crashed", /* discardsUnread= */ true);
    createStream("crashed");
    writeRounds(partition, route + "/", 2, 3);

    runSourceToEnd(partition, BY_PREFIX);

    assertThat(unknownCount).isBetween(1, KEY_COUNT);
    assertThat(readUncommittedOutputs(route)).hasSize(2 * KEY_COUNT - unknownCount);
    assertThat(readDeadLetterErrors("crashed"))
        .hasSize(unknownCount)
        .allMatch(error -> error.startsWith("OUTCOME_UNKNOWN"));
  }

  @Test
  void restoredNamesakeKeepsItsStart() throws Exception {
    Route route = createStream("kept");
    TopicPartition partition = createPartition("kept");
    writeRounds(partition, route + "/", 1, 1);
    runSourceToEnd(partition, BY_PREFIX);
    client.getAdmin().removeTenant("kept", /* discardsUnread= */ true);
    createStream("kept");
    startSource("kept", BY_PREFIX);
    writeRounds(partition, route + "/", 2, 2);
    waitForRounds(route, 2);
    String backupId = createBackup();
    writeRounds(partition, route + "/", 3, 3);
    waitForCommitAtEnd("kept", partition);

    replaceTenant(backupId, "kept");

    waitForRounds(route, 2, 3);
    assertThat(readDeadLettersOf("kept")).isEmpty();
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
    List<String> errors = readDeadLetterErrors("narrow");
    assertThat(errors.subList(0, KEY_COUNT)).allMatch(error -> error.startsWith("OUTCOME_UNKNOWN"));
    assertThat(errors.subList(KEY_COUNT, 2 * KEY_COUNT))
        .noneMatch(error -> error.startsWith("OUTCOME_UNKNOWN"));
  }

  @Test
  void appliedRecordIsNoDeadLetterWhileItsTenantWaitsForItsRestore() throws Exception {
    Route route = createStream("second");
    createStream("first");
    TopicPartition partition = createPartition("second");
    writeRounds(partition, route + "/", 1, 1);
    runSourceToEnd(partition, BY_PREFIX);
    String backupId = createBackup();
    client.getAdmin().removeTenant("second", /* discardsUnread= */ true);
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
