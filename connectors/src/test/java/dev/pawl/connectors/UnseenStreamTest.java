package dev.pawl.connectors;

import static dev.pawl.connectors.InputFeeder.KEY_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.connectors.kafka.KafkaCluster;
import dev.pawl.connectors.kafka.LogPosition;
import dev.pawl.connectors.kafka.Route;
import dev.pawl.protocol.Partitioner;
import dev.pawl.protocol.Principal;
import java.util.List;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A stream has its name while no source of this release delivers to it. */
@Tag("slow")
class UnseenStreamTest extends ConnectorTestBase {
  @Test
  void restoredNamesakeWithoutAStartSkipsNothing() throws Exception {
    Route route = createStream("unbound");
    TopicPartition partition = createPartition("unbound");
    deliverRound(partition, route, 1);
    recreateTenant(route);
    String backupId = createBackup();
    deliverRound(partition, route, 2);
    replaceTenant(backupId, "unbound");

    deliverRound(partition, route, 3);

    checkRounds(route, 3);
    assertThat(readDeadLetterErrors("unbound"))
        .hasSize(2 * KEY_COUNT)
        .allMatch(error -> error.startsWith("OUTCOME_UNKNOWN"));
  }

  @Test
  void restoredStreamGetsTheFirstDeadLettersOfANewSource() throws Exception {
    Route route = createStream("first");
    TopicPartition partition = createPartition("first");
    String backupId = createBackup();
    client.getAdmin().removeTenant("first", /* discardsUnread= */ true);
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
    deliverRound(partition, new Route("idle", "other"), 1);
    recreateTenant(route);
    kafka.commitOffset("idle", partition, new OffsetAndMetadata(0));
    runSourceToEnd(partition, BY_PREFIX);

    deliverRound(partition, route, 2);

    checkRounds(route, 2);
  }

  @Test
  void resetAppliesTheRecordsThatWereBeyondTheReachOfTheToken() throws Exception {
    Route route = createStream("token");

    readAgainAfterNarrowToken(route);

    checkRounds(route, 1, 2);
  }

  @Test
  void namesakeSkipsNoRecordThatWasBeyondTheReachOfTheToken() throws Exception {
    Route route = createStream("unreached");
    recreateTenant(route);

    readAgainAfterNarrowToken(route);

    List<String> errors = readDeadLetterErrors("unreached");
    assertThat(errors.size() + readUncommittedOutputs(route).size()).isEqualTo(3 * KEY_COUNT);
    assertThat(errors.subList(KEY_COUNT, errors.size()))
        .allMatch(error -> error.startsWith("OUTCOME_UNKNOWN"));
  }

  private void readAgainAfterNarrowToken(Route route) throws Exception {
    String name = route.tenant();
    createStream(name + "-owner");
    TopicPartition partition = createPartition(name);
    writeRounds(partition, route + "/", 1, 1);
    String token = client.getAdmin().createToken(name + "-owner", Principal.Role.SEND).secret();
    ChildJvm source =
        startConnector(
            "source",
            name,
            name,
            BY_PREFIX,
            "--dead-letter-topic=dead-letters",
            "--threads=1",
            "--token=" + token);
    waitForCommitAtEnd(name, partition);
    source.stop();
    kafka.commitOffset(name, partition, new OffsetAndMetadata(0));
    deliverRound(partition, route, 2);
  }

  @Test
  void startOfRelease020IsImported() throws Exception {
    Route route = createStream("imported");
    TopicPartition partition = createPartition("imported");
    writeRecords("imported", List.of("unroutable"), new byte[0]);
    runSourceToEnd(partition, BY_PREFIX);
    convertToVersion2(partition, "+");
    // Release 0.2.0 has given round 1 to a stream that was removed before cluster version 4.
    writeRounds(partition, route + "/", 1, 2);
    Partitioner partitioner = client.getRouting().partitioner();
    String stream =
        Partitioner.computeHash(partitioner.hashKey0(), partitioner.hashKey1(), new byte[0], 0, 0)
            + ","
            + client.findStream(route.tenant(), route.stream()).id();
    long start = LogPosition.of(0, 1 + KEY_COUNT);
    String topicId = KafkaCluster.fetchTopicId(kafka.getAdmin(), "imported").toString();
    writeProgress(
        "imported",
        topicId + " 0 imported " + route,
        "existing:%1$d,0:%2$s:%2$s:%1$d,0 missing:0,0".formatted(start, stream));

    runSourceToEnd(partition, BY_PREFIX);
    checkRounds(route, 2);

    kafka.getAdmin().deleteTopics(List.of("pawl-offsets-imported")).all().get();
    kafka.commitOffset("imported", partition, new OffsetAndMetadata(0));
    deliverRound(partition, route, 3);
    checkRounds(route, 2, 3);
  }

  private static void recreateTenant(Route route) throws Exception {
    client.getAdmin().removeTenant(route.tenant(), /* discardsUnread= */ true);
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

  private void deliverRoundWithoutBindings(TopicPartition partition, Route route, int round)
      throws Exception {
    deliverRound(partition, route, round);
    convertToVersion2(partition, "");
  }
}
