package dev.pawl.client.internal.transport;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.client.ConsumerOptions;
import dev.pawl.client.EphemeralSource;
import dev.pawl.client.FakeClusterTestBase;
import dev.pawl.client.OutputConsumer;
import dev.pawl.client.PawlClient;
import dev.pawl.client.SendStatus;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.NodeRequest.Ping;
import dev.pawl.protocol.NodeStatus;
import dev.pawl.protocol.values.Incarnation;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class ClusterBindingTest extends FakeClusterTestBase {
  @Test
  void clientNeitherSendsToNorReadsFromAClusterThatReplacedItsOwn() {
    EphemeralSource source = client.createProducer().createSource(1);
    assertEnds(source.send(createMessage("key", "old")), SendStatus.APPLIED, null);
    restartNodesInCluster(2);

    assertThat(source.send(createMessage("key", "new")).join().failure().message())
        .contains("cluster 0000000000000002");
    assertEnds(
        source.send(createMessage("other", "new")),
        SendStatus.REJECTED,
        ErrorCode.CLUSTER_MISMATCH);
    try (OutputConsumer consumer = client.createConsumer(ConsumerOptions.of(1))) {
      assertFails(() -> consumer.poll(Duration.ofSeconds(30)), ErrorCode.CLUSTER_MISMATCH);
    }
    assertFails(() -> client.findStream("tenant", "stream"), ErrorCode.CLUSTER_MISMATCH);
    assertThat(cluster.getPayloads()).containsExactly("old");
    try (PawlClient newClient = PawlClient.connect(cluster.getOptions())) {
      assertThat(newClient.getClusterId()).isEqualTo(2);
    }
  }

  @Test
  void clientFollowsADescendantIncarnationButNotASibling() {
    EphemeralSource source = client.createProducer().createSource(1);
    Incarnation first = new Incarnation(11, 0, 100, 1_000);
    // The second is that of a node whose catalog is behind.
    for (List<Incarnation> lineage : List.of(List.of(first), List.<Incarnation>of())) {
      cluster.incarnations = lineage;
      restartNodesInCluster(1);
      assertEnds(source.send(createMessage("key", "kept")), SendStatus.APPLIED, null);
    }

    cluster.incarnations = List.of(new Incarnation(12, 0, 101, 1_001));
    restartNodesInCluster(1);

    assertThat(source.send(createMessage("key", "new")).join().failure().message())
        .contains("accepted loss");
    assertFails(() -> client.findStream("tenant", "stream"), ErrorCode.CLUSTER_MISMATCH);
    assertThat(client.isSuperseded()).isTrue();
    assertThat(cluster.getPayloads()).containsExactly("kept", "kept");
  }

  /** Such a node may join any cluster while the connection is open. */
  @Test
  void onlyASingleCallReachesANodeWithoutACluster() {
    restartNodesInCluster(NodeStatus.NO_CLUSTER);

    PawlClient.callOnce(cluster.getOptions(), new Ping());
    assertFails(
        () -> PawlClient.connect(cluster.getOptions(), Duration.ofSeconds(2)),
        ErrorCode.NOT_INITIALIZED);
  }

  private void restartNodesInCluster(long clusterId) {
    cluster.clusterId = clusterId;
    IntStream.rangeClosed(1, 3).forEach(nodeId -> cluster.getNode(nodeId).closeSessions());
  }
}
