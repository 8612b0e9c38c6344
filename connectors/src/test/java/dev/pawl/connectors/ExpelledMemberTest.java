package dev.pawl.connectors;

import static dev.pawl.connectors.InputFeeder.KEY_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

/** A source cannot tell a stopped coordinator from one that has expelled it. */
class ExpelledMemberTest extends ConnectorTestBase {
  @Test
  void memberDeliversNothingFromAFailedCommitUntilOneSucceeds() throws Exception {
    kafka.startNode(2);
    Files.createFile(getLogFile());
    waitUntil(
        "two brokers are registered",
        () -> KafkaCluster.await(kafka.getAdmin().describeCluster().nodes()).size() == 2);
    kafka.createTopic(new NewTopic("__consumer_offsets", Map.of(0, List.of(2))));
    for (String topic : List.of("expelled", "pawl-offsets-expelled")) {
      kafka.createTopic(new NewTopic(topic, Map.of(0, List.of(1))));
    }
    Route route = createStream("expelled");
    TopicPartition partition = new TopicPartition("expelled", 0);
    writeRounds(partition, route + "/", 1, 1);
    kafkaProperties += "default.api.timeout.ms=8000\nrequest.timeout.ms=8000\n";
    startNamedSource("expelled", "expelled", BY_PREFIX, 1);
    waitForCommitAtEnd("expelled", partition);
    kafka.stopNode(2);
    waitUntil("a commit has failed", () -> countFailedCommits() > 0);

    writeRounds(partition, route + "/", 2, 2);

    long failedCommitCount = countFailedCommits();
    waitUntil("more commits have failed", () -> countFailedCommits() > failedCommitCount + 1);
    assertThat(readUncommittedOutputs(route)).hasSize(KEY_COUNT);
    startReplica(2);
    waitForRounds(route, 1, 2);
  }
}
