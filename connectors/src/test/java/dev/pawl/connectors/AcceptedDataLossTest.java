package dev.pawl.connectors;

import static dev.pawl.connectors.InputFeeder.KEY_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.client.PawlClient;
import dev.pawl.connectors.kafka.Route;
import dev.pawl.protocol.ClusterStatus;
import dev.pawl.protocol.NodeRequest.GetClusterStatus;
import dev.pawl.protocol.NodeRequest.ProceedWithout;
import dev.pawl.protocol.PawlException;
import java.io.IOException;
import java.util.List;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Lets Pawl lose records that the connectors have committed in Kafka. */
@Tag("slow")
class AcceptedDataLossTest extends ConnectorTestBase {
  @Test
  void sourcesSendTheLostRecordsAgainAndTheSinkReportsItsCursor() throws Exception {
    // Each source has the name of its topic and of its tenant.
    Route idle = createStream("idle");
    Route stopped = createStream("stopped");
    Route sunk = createStream("sunk");
    List<Route> routes = List.of(idle, stopped, sunk);
    for (String topic : List.of("idle", "stopped", "sunk", "outputs")) {
      kafka.createTopic(topic, 1);
    }
    startSource("idle", "--route-by-key-prefix");
    ChildJvm stoppedSource = startSource("stopped", "--stream=" + stopped);
    startSource("sunk", "--stream=" + sunk);
    ChildJvm sink = startConnector("sink", "outputs", "outputs", "--stream=" + sunk);
    applyRound(routes, 1);
    waitUntil("the sink has committed round 1", () -> readUncommittedOutputs(sunk).isEmpty());

    cluster.stop(3);
    applyRound(routes, 2);
    waitUntil("the sink has committed round 2", () -> readUncommittedOutputs(sunk).isEmpty());
    stoppedSource.stop();
    for (int nodeId : List.of(1, 2)) {
      cluster.kill(nodeId);
    }
    for (int nodeId : List.of(1, 2)) {
      cluster.wipe(nodeId);
    }
    cluster.startAll();
    waitUntil("the loss is accepted", AcceptedDataLossTest::tryAcceptDataLoss);
    cluster.waitUntilReady();

    // Round 3 must not move the marks past round 2.
    writeRounds("stopped", List.of(""), 3, 3);
    startSource("stopped", "--stream=" + stopped);
    waitForRounds(stopped, 1, 2, 3);
    waitForRounds(idle, 1, 2);
    checkFailure(sink, "sink 'outputs' cannot continue from its cursor");

    // Round 2 was applied again, so its outputs are new ones.
    waitForRounds(sunk, 2);
    startConnector("sink", "renamed", "outputs", "--stream=" + sunk);
    waitUntil("the new sink has committed", () -> readUncommittedOutputs(sunk).isEmpty());
    assertThat(readOutputIds("outputs")).hasSize(3 * KEY_COUNT).doesNotHaveDuplicates();
  }

  private void applyRound(List<Route> routes, int round) throws IOException {
    for (Route route : routes) {
      String keyPrefix = route.tenant().equals("idle") ? route + "/" : "";
      writeRounds(route.tenant(), List.of(keyPrefix), round, round);
    }
    for (Route route : routes) {
      waitForCommitAtEnd(route.tenant(), new TopicPartition(route.tenant(), 0));
    }
  }

  /** An override does not cover a node that is still starting, so it waits until all answer. */
  static boolean tryAcceptDataLoss() {
    try {
      ClusterStatus status =
          PawlClient.callOnce(cluster.getClientOptions(), new GetClusterStatus());
      if (status.members().stream().filter(ClusterStatus.Member::isUp).count() < 3) {
        return false;
      }
      PawlClient.callOnce(cluster.getClientOptions(), new ProceedWithout(List.of(1, 2), true));
      return true;
    } catch (PawlException _) {
      return false;
    }
  }
}
