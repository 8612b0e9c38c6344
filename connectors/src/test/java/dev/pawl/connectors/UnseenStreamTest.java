package dev.pawl.connectors;

import static dev.pawl.connectors.InputFeeder.KEY_COUNT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.protocol.Principal;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

/** A stream has its name while no source that stores bindings can see it. */
class UnseenStreamTest extends ConnectorTestBase {
  @Test
  void restoredStreamGetsTheRecordsThatASourceWithoutBindingsSentToIt() throws Exception {
    Route route = createStream("rollback");
    TopicPartition partition = createPartition("rollback");
    deliverRound(partition, route, 1);
    recreateTenant(route);
    String backupId = createBackup();
    deliverRoundWithoutBindings(partition, route, 2);
    String key = route.toString();
    String unboundHistory = readBinding(partition, key);
    ChildJvm source = startSource("rollback", BY_PREFIX);
    waitUntil(
        "the source binds the name", () -> !readBinding(partition, key).equals(unboundHistory));
    source.stop();
    replaceTenant(backupId, "rollback");

    deliverRound(partition, route, 3);

    checkRounds(route, 2, 3);
  }

  @Test
  void restoredStreamGetsNoRecordOfAPredecessorThatWasRestoredLater() throws Exception {
    Route route = createStream("order");
    TopicPartition partition = createPartition("order");
    deliverRound(partition, route, 1);
    String firstBackupId = createBackup();
    recreateTenant(route);
    String secondBackupId = createBackup();
    replaceTenant(firstBackupId, "order");
    deliverRound(partition, route, 2);
    replaceTenant(secondBackupId, "order");

    deliverRound(partition, route, 3);

    checkRounds(route, 2, 3);
  }

  @Test
  void restoredStreamGetsTheDeadLettersFromAfterItsRemoval() throws Exception {
    Route route = createStream("successor");
    TopicPartition partition = createPartition("successor");
    deliverRound(partition, route, 1);
    recreateTenant(route);
    String backupId = createBackup();
    client.getAdmin().removeTenant("successor");
    deliverRound(partition, route, 2);
    restoreTenant(backupId, "successor");

    deliverRound(partition, route, 3);

    checkRounds(route, 2, 3);
  }

  @Test
  void restoredStreamGetsTheFirstDeadLettersOfANewSource() throws Exception {
    Route route = createStream("first");
    TopicPartition partition = createPartition("first");
    String backupId = createBackup();
    client.getAdmin().removeTenant("first");
    deliverRound(partition, route, 1);
    restoreTenant(backupId, "first");

    deliverRound(partition, route, 2);

    checkRounds(route, 1, 2);
  }

  @Test
  void newStreamGetsNoRecordOfAPredecessorThatWasIdleSinceTheUpgrade() throws Exception {
    Route route = createStream("idle");
    TopicPartition partition = createPartition("idle");
    deliverRoundWithoutBindings(partition, route, 1);
    // The source binds this name's next stream from a listing, which also has the idle stream.
    Route probe = new Route("idle", "probe");
    writeRounds(partition, probe + "/", 1, 1);
    ChildJvm source = startNamedSource("idle", "idle", BY_PREFIX, 1);
    waitForCommitAtEnd("idle", partition);
    deployCounter(probe);
    waitUntil(
        "the source has listed the streams",
        () -> readBinding(partition, probe.toString()).startsWith("existing"));
    source.stop();
    recreateTenant(route);
    kafka.commitOffset("idle", partition, new OffsetAndMetadata(0));

    deliverRound(partition, route, 2);

    checkRounds(route, 2);
  }

  @Test
  void resetAppliesTheRecordsThatWereBeyondTheReachOfTheToken() throws Exception {
    Route route = createStream("token");
    createStream("token-owner");
    TopicPartition partition = createPartition("token");
    writeRounds(partition, route + "/", 1, 1);
    String token = client.getAdmin().createToken("token-owner", Principal.Role.SEND).secret();
    ChildJvm source =
        startConnector(
            "source",
            "token",
            "token",
            BY_PREFIX,
            "--dead-letter-topic=dead-letters",
            "--threads=1",
            "--token=" + token);
    waitForCommitAtEnd("token", partition);
    source.stop();
    kafka.commitOffset("token", partition, new OffsetAndMetadata(0));

    deliverRound(partition, route, 2);

    checkRounds(route, 1, 2);
  }

  @Test
  void recordThatASourceWithoutBindingsAppliedHasAnUnknownOutcome() throws Exception {
    Route route = createStream("upgrade");
    TopicPartition partition = createPartition("upgrade");
    deliverRoundWithoutBindings(partition, route, 1);
    client.getAdmin().removeTenant("upgrade");
    deliverRound(partition, new Route("upgrade", "other"), 2);
    int earlierLetterCount = readDeadLettersOf("upgrade").size();
    kafka.commitOffset("upgrade", partition, new OffsetAndMetadata(0));

    deliverRound(partition, route, 3);

    List<String> errors =
        readDeadLettersOf("upgrade").stream()
            .skip(earlierLetterCount)
            .filter(letter -> new String(letter.key(), UTF_8).startsWith(route + "/"))
            .map(letter -> getHeader(letter, "pawl-error"))
            .toList();
    assertThat(errors).hasSize(2 * KEY_COUNT);
    assertThat(errors.subList(0, KEY_COUNT)).allMatch(error -> error.startsWith("OUTCOME_UNKNOWN"));
    assertThat(errors.subList(KEY_COUNT, 2 * KEY_COUNT))
        .allMatch(error -> error.startsWith("NOT_FOUND"));
  }

  @Test
  void bindingInAnotherFormatIsAClearError() throws Exception {
    TopicPartition partition = createPartition("format");
    CompactedTopic topic = openOffsetsTopic(partition);
    topic.createIfMissing(kafka.getAdmin(), 1, 1);
    String key = KafkaCluster.fetchTopicId(kafka.getAdmin(), "format") + " 0 format acme/gps";
    try (var producer = kafka.getClients().createProducer(Map.of())) {
      producer.send(topic.createRecord(key, "17,23,0,0")).get();
    }

    checkFailure(
        startSource("format", BY_PREFIX),
        "'acme/gps' in a format that this build of Pawl does not read");
  }

  private static void recreateTenant(Route route) throws Exception {
    client.getAdmin().removeTenant(route.tenant());
    createStream(route.tenant());
  }

  private void deliverRound(TopicPartition partition, Route route, int round) throws Exception {
    writeRounds(partition, route + "/", round, round);
    ChildJvm source = startNamedSource(partition.topic(), partition.topic(), BY_PREFIX, 1);
    waitForCommitAtEnd(partition.topic(), partition);
    source.stop();
  }

  /** The source has committed the topic's end, so no further output follows. */
  private void checkRounds(Route route, int... rounds) throws Exception {
    assertThat(readUncommittedOutputs(route)).hasSize(KEY_COUNT * rounds.length);
    waitForRounds(route, rounds);
  }

  /** Leaves the compacted topic as build b222fc28 would: only with new copies, without a sign. */
  private void deliverRoundWithoutBindings(TopicPartition partition, Route route, int round)
      throws Exception {
    CompactedTopic topic = openOffsetsTopic(partition);
    topic.createIfMissing(kafka.getAdmin(), 1, 1);
    Map<String, String> earlierValues = topic.readValues();
    deliverRound(partition, route, round);
    try (var producer = kafka.getClients().createProducer(Map.of())) {
      for (Map.Entry<String, String> entry : topic.readValues().entrySet()) {
        String key = entry.getKey();
        String value =
            key.contains(" ") ? earlierValues.get(key) : entry.getValue().replace("+", "");
        producer
            .send(
                value == null
                    ? new ProducerRecord<>(topic.getPartition().topic(), key.getBytes(UTF_8), null)
                    : topic.createRecord(key, value))
            .get();
      }
    }
  }

  private static String readBinding(TopicPartition partition, String streamName) {
    return openOffsetsTopic(partition).readValues().entrySet().stream()
        .filter(entry -> entry.getKey().endsWith(" " + streamName))
        .map(Map.Entry::getValue)
        .findAny()
        .orElseThrow();
  }

  private static CompactedTopic openOffsetsTopic(TopicPartition partition) {
    return new CompactedTopic(kafka.getClients(), "pawl-offsets-" + partition.topic());
  }
}
