package dev.pawl.connectors;

import static dev.pawl.connectors.InputFeeder.KEY_COUNT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Collections.nCopies;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.connectors.kafka.LogPosition;
import dev.pawl.connectors.kafka.PartitionLog;
import dev.pawl.connectors.kafka.Route;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * A broker that is restored from a snapshot gives lost offsets to new records in the same leader
 * epoch, as a single broker of Kafka 3 does after a power loss.
 */
@Tag("slow")
class RestoredBrokerTest extends ConnectorTestBase {
  private static final String LOSS_MESSAGE = "without a new leader epoch";

  @Test
  void sourceAndSinkReportALossWhileTheyArePaused() throws Exception {
    Route route = createStream("running");
    TopicPartition inputs = createPartition("running");
    TopicPartition outputs = createPartition("outputs");
    kafkaProperties = "";
    ChildJvm source = startNamedSource("running", "running", "--stream=" + route, 1);
    ChildJvm sink = startConnector("sink", "outputs", "outputs", "--stream=" + route);
    copyRound(inputs, 1);
    kafka.createSnapshot();
    copyRound(inputs, 2);
    int lostEpoch = fetchEpoch(outputs);
    for (ChildJvm connector : List.of(source, sink)) {
      connector.sendSignal("STOP");
    }
    kafka.restoreSnapshot("running", "outputs");
    // Neither log's end shows the loss.
    writeRounds(inputs, "", 3, 4);
    writeRounds(outputs, "", 3, 4);
    assertThat(fetchEpoch(outputs)).isEqualTo(lostEpoch);

    sink.sendSignal("CONT");
    checkFailure(sink, "Kafka has lost committed outputs");
    source.sendSignal("CONT");
    checkFailure(source, LOSS_MESSAGE);

    checkFailure(startNamedSource("running", "running", "--stream=" + route, 1), LOSS_MESSAGE);
    assertThat(readUncommittedOutputs(route)).isEmpty();
    followRemedy(inputs, route);
    waitForRounds(route, 3, 4);
  }

  @Test
  void marksShowTheLossIfTheCheckpointsAreLostToo() throws Exception {
    Route route = createStream("stopped");
    TopicPartition partition = createPartition("stopped");
    replaceSecondRound(partition, route);

    for (int attempt = 0; attempt < 2; attempt++) {
      checkFailure(startSource("stopped", "--stream=" + route), LOSS_MESSAGE);
    }

    followRemedy(partition, route);
    waitForRounds(route, 1, 2, 3, 4);
  }

  @Test
  void resetToTheOffsetInTheErrorAppliesOrReportsEveryNewRecord() throws Exception {
    Route route = createStream("reset");
    TopicPartition partition = createPartition("reset");
    replaceSecondRound(partition, route);
    checkFailure(startSource("reset", "--stream=" + route), "group 'reset' to " + KEY_COUNT + ",");

    kafka.commitOffset("reset", partition, new OffsetAndMetadata(KEY_COUNT));
    runSourceToEnd(partition, "--stream=" + route);

    // Round 3 has the offsets of round 2, so the marks cover all of it.
    waitForRounds(route, 1, 2, 4);
    assertThat(
            readDeadLettersOf("reset").stream().map(it -> getHeader(it, "pawl-origin")).distinct())
        .hasSize(KEY_COUNT);
    assertThat(readDeadLetterErrors("reset")).allMatch(it -> it.startsWith("OUTCOME_UNKNOWN"));
  }

  @Test
  void routedSourceReportsTheLossAtEveryStart() throws Exception {
    Route route = createStream("routed");
    TopicPartition partition = createPartition("routed");
    writeRounds(partition, route + "/", 1, 1);
    runSourceToEnd(partition, BY_PREFIX);
    kafka.createSnapshot();
    writeRounds(partition, route + "/", 2, 2);
    runSourceToEnd(partition, BY_PREFIX);
    kafka.restoreSnapshot();
    writeRounds(partition, route + "/", 3, 4);

    for (int attempt = 0; attempt < 2; attempt++) {
      ChildJvm source = startNamedSource("routed", "routed", BY_PREFIX, 1);
      waitUntil("the source reports the loss", () -> getLogText().contains(LOSS_MESSAGE));
      source.stop();
      Files.writeString(getLogFile(), "");
      assertThat(kafka.fetchCommittedOffset("routed", partition)).isEqualTo(KEY_COUNT);
    }
  }

  @Test
  void remedyLowersTheStartOfARecreatedStream() throws Exception {
    Route route = createStream("namesake");
    TopicPartition partition = createPartition("namesake");
    writeRounds(partition, "", 1, 1);
    runSourceToEnd(partition, "--stream=" + route);
    kafka.createSnapshot();
    for (int round = 2; round <= 3; round++) {
      client.getAdmin().removeTenant("namesake", /* discardsUnread= */ true);
      createStream("namesake");
      writeRounds(partition, "", round, round);
      runSourceToEnd(partition, "--stream=" + route);
    }
    kafka.restoreSnapshot();
    writeRounds(partition, "", 4, 5);

    followRemedy(partition, route);

    waitForRounds(route, 3, 4, 5);
    assertThat(readDeadLettersOf("namesake")).isEmpty();
  }

  @Test
  void lossIsToldFromCompactionAlthoughEverySampleIsCompacted() throws Exception {
    Route route = createStream("compacted");
    TopicPartition partition = new TopicPartition("compacted", 0);
    kafka.createTopic(
        new NewTopic("compacted", 1, (short) 1)
            .configs(
                Map.of(
                    "cleanup.policy", "compact",
                    "segment.ms", "100",
                    "min.cleanable.dirty.ratio", "0")));
    // The first commit creates the topic of all groups' offsets, which the snapshot must know.
    kafka.commitOffset("other-group", partition, new OffsetAndMetadata(0));
    kafka.createSnapshot();
    writeRecords("compacted", List.of("quiet", "busy"), "lost".getBytes(UTF_8));
    runSourceToEnd(partition, "--stream=" + route);
    // At the second restart, the checksum of "quiet" is from a writer before the last.
    for (int restart = 0; restart < 2; restart++) {
      compactBusyKey(partition);
      runSourceToEnd(partition, "--stream=" + route);
    }
    long committedOffset = kafka.fetchCommittedOffset("compacted", partition);

    kafka.restoreSnapshot("compacted");
    writeRecords("compacted", List.of("quiet"), "new".getBytes(UTF_8));
    writeRecords("compacted", nCopies(Math.toIntExact(committedOffset), "busy"), new byte[1]);
    compactBusyKey(partition);

    checkFailure(
        startSource("compacted", "--stream=" + route),
        "no matching checksum of the record at offset 0");
    kafka.commitOffset("compacted", partition, new OffsetAndMetadata(committedOffset));
    runSourceToEnd(partition, "--stream=" + route);
  }

  /** Returns once the log has only the record at offset 0 and later ones than it has now. */
  private void compactBusyKey(TopicPartition partition) throws IOException {
    long endOffset = kafka.fetchEndOffset(partition);
    waitUntil(
        "the offsets from 1 to " + endOffset + " are compacted",
        () -> {
          // Kafka compacts a segment only after a write has closed it.
          writeRecords(partition.topic(), List.of("busy"), new byte[1]);
          List<Long> offsets = new ArrayList<>();
          kafka.readRecords(
              List.of(partition), new HashMap<>(), record -> offsets.add(record.offset()));
          return offsets.get(1) >= endOffset;
        });
  }

  /** Applies rounds 1 and 2. Kafka then loses round 2 and its commit, and gets rounds 3 and 4. */
  private void replaceSecondRound(TopicPartition partition, Route route) throws Exception {
    writeRounds(partition, "", 1, 1);
    runSourceToEnd(partition, "--stream=" + route);
    kafka.createSnapshot();
    writeRounds(partition, "", 2, 2);
    runSourceToEnd(partition, "--stream=" + route);
    kafka.restoreSnapshot();
    writeRounds(partition, "", 3, 4);
  }

  private void copyRound(TopicPartition inputs, int round) throws IOException {
    writeRounds(inputs, "", round, round);
    waitForCommitAtEnd(inputs.topic(), inputs);
    waitUntil(
        "the sink has committed round " + round,
        () -> readUncommittedOutputs(new Route(inputs.topic(), "events")).isEmpty());
  }

  private void followRemedy(TopicPartition partition, Route route) throws IOException {
    String name = partition.topic();
    kafka.commitOffset(name, partition, new OffsetAndMetadata(KEY_COUNT));
    client
        .getAdmin()
        .deleteSource(route.tenant(), route.stream(), "kafka/%s/%s/0".formatted(name, name));
    startSource(name, "--stream=" + route);
  }

  private static int fetchEpoch(TopicPartition partition) {
    return LogPosition.getEpoch(
        new PartitionLog(kafka.getClients(), partition).tryFetchHighWatermark().orElseThrow());
  }
}
