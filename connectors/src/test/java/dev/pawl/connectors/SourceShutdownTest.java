package dev.pawl.connectors;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.connectors.kafka.KafkaCluster;
import dev.pawl.connectors.kafka.Route;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;

/** Ends a source while Kafka cannot serve all of its requests. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
@Tag("slow")
class SourceShutdownTest extends ConnectorTestBase {
  /** Runs last, since Kafka may assign new partitions to the broker that it kills. */
  @Test
  @Order(Integer.MAX_VALUE)
  void offlinePartitionDoesNotStopTheOthersAfterACrash() throws Exception {
    Route route = createStream("offline");
    TopicPartition available = createPartition("offline");
    writeRounds(available, "", 1, 1);
    // This creates the internal topics while broker 1 is the only broker.
    runSourceToEnd(available, "--stream=" + route);
    kafka.startNode(2);
    waitUntil(
        "two brokers are registered",
        () -> KafkaCluster.await(kafka.getAdmin().describeCluster().nodes()).size() == 2);
    kafka.createTopic(new NewTopic("split", Map.of(0, List.of(1), 1, List.of(2))));
    ChildJvm source = startNamedSource("offline", "split", "--stream=" + route, 1);
    writeRounds(new TopicPartition("split", 1), "", 2, 2);
    waitForCommitAtEnd("offline", new TopicPartition("split", 1));
    source.close();
    kafka.killNode(2);
    writeRounds(new TopicPartition("split", 0), "", 3, 3);

    startNamedSource("offline", "split", "--stream=" + route, 1);

    waitForRounds(route, 1, 2, 3);
  }

  @Test
  void sigtermDuringARebalanceCommitsOrFails() throws Exception {
    Route route = createStream("stalled");
    String routing = "--stream=" + route;
    kafka.createTopic("stalled", 2);
    kafkaProperties = "session.timeout.ms=240000\nheartbeat.interval.ms=300\n";
    ChildJvm source = startNamedSource("stalled", "stalled", routing, 1);
    ChildJvm paused = startNamedSource("stalled", "stalled", routing, 1);
    for (int index = 0; index < 2; index++) {
      waitForCommitAtEnd("stalled", new TopicPartition("stalled", index));
    }
    waitUntil("both sources have a partition", () -> countAssignedMembers("stalled") == 2);
    // A source delivers during a rebalance only as many records as it has recently read.
    List<TopicPartition> partitions =
        List.of(new TopicPartition("stalled", 0), new TopicPartition("stalled", 1));
    for (TopicPartition partition : partitions) {
      writeRounds(partition, "", 1, 20);
      waitForCommitAtEnd("stalled", partition);
    }
    paused.sendSignal("STOP");
    Files.writeString(getLogFile(), "");
    ChildJvm joining = startNamedSource("stalled", "stalled", routing, 1);
    waitUntil("a commit is refused", () -> getLogText().contains("will commit its offsets later"));
    joining.sendSignal("STOP");
    partitions.forEach(partition -> writeRounds(partition, "", 21, 21));
    waitUntil(
        "one partition's round 21 is applied",
        () -> readUncommittedOutputs(route).size() == 41 * InputFeeder.KEY_COUNT);

    source.sendSignal("TERM");
    Thread.sleep(Duration.ofSeconds(1)); // The first attempt at the final commit is refused.
    paused.sendSignal("CONT");

    int exitStatus = waitForExit(source);
    paused.close();
    if (exitStatus == 1) {
      assertThat(getLogText()).contains("did not commit its progress");
    } else {
      assertThat(partitions)
          .as("committed offsets")
          .map(partition -> kafka.fetchCommittedOffset("stalled", partition))
          .contains(21L * InputFeeder.KEY_COUNT);
    }
  }
}
