package dev.pawl.connectors;

import static dev.pawl.connectors.InputFeeder.KEY_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.connectors.kafka.KafkaCluster;
import dev.pawl.connectors.kafka.Route;
import java.nio.file.Files;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;

/** A source cannot tell whether another member has taken its partition, except by a commit. */
@TestMethodOrder(MethodOrderer.MethodName.class) // The first test places the group's coordinator.
@Tag("slow")
class ExpelledMemberTest extends ConnectorTestBase {
  @Test
  void memberDeliversNothingBeyondItsCommittedBound() throws Exception {
    kafka.startNode(2);
    Files.createFile(getLogFile());
    waitUntil(
        "two brokers are registered",
        () -> KafkaCluster.await(kafka.getAdmin().describeCluster().nodes()).size() == 2);
    kafka.createTopic(new NewTopic("__consumer_offsets", Map.of(0, List.of(2))));
    kafka.createTopic(new NewTopic("expelled", Map.of(0, List.of(1))));
    createCompactedTopic("pawl-offsets-expelled");
    Route route = createStream("expelled");
    TopicPartition partition = new TopicPartition("expelled", 0);
    writeRounds(partition, route + "/", 1, 1);
    kafkaProperties += "default.api.timeout.ms=8000\nrequest.timeout.ms=8000\n";
    startNamedSource("expelled", "expelled", BY_PREFIX, 1);
    waitForCommitAtEnd("expelled", partition);
    kafka.stopNode(2);
    waitUntil("a commit has failed", () -> countFailedCommits() > 0);

    writeRounds(partition, route + "/", 2, 4);

    long failedCommitCount = countFailedCommits();
    waitUntil("more commits have failed", () -> countFailedCommits() > failedCommitCount + 1);
    assertThat(readUncommittedOutputs(route)).hasSizeLessThanOrEqualTo(2 * KEY_COUNT);
    startReplica(2);
    waitForRounds(route, 1, 2, 3, 4);
  }

  @Test
  void pausedMemberGivesARecreatedStreamNoEarlierRecord() throws Exception {
    Route route = createStream("paused");
    TopicPartition partition = createPartition("paused");
    writeRounds(partition, route + "/", 1, 1);
    ChildJvm paused = startNamedSource("paused", "paused", BY_PREFIX, 1);
    waitForCommitAtEnd("paused", partition);
    paused.sendSignal("STOP");
    writeRounds(partition, route + "/", 2, 3);
    runSourceToEnd(partition, BY_PREFIX);
    client.getAdmin().removeTenant("paused", /* discardsUnread= */ true);
    createStream("paused");
    writeRounds(partition, route + "/", 4, 4);

    paused.sendSignal("CONT");

    waitForCommitAtEnd("paused", partition);
    waitForRounds(route, 4);
  }
}
