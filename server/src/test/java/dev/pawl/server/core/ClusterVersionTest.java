package dev.pawl.server.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.protocol.CatalogRequest.AddNodes;
import dev.pawl.protocol.CatalogRequest.RemoveNodes;
import dev.pawl.protocol.CatalogRequest.UpgradeCluster;
import dev.pawl.protocol.ClusterStatus;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.NodeRequest.GetNodeStatus;
import java.util.List;
import org.junit.jupiter.api.Test;

/** When the cluster version rises, and what it gates. */
class ClusterVersionTest {
  @Test
  void olderNodeHoldsTheVersionAndItsFeaturesBackUntilItIsRemoved() {
    TestCluster cluster = new TestCluster(3);
    cluster.maxClusterVersionsByNode.put(4, 1);
    cluster.start(4);
    cluster.callNode(1, TestCluster.createInit(4, 1, 2, 3, 4));
    cluster.waitUntilHealthy();

    cluster.kill(4);
    cluster.events.runFor(10_000);
    assertThat(cluster.waitUntil(_ -> true))
        .extracting(ClusterStatus::clusterVersion, ClusterStatus::demotedReplicaCount)
        .containsExactly(1, 0);
    assertThat(cluster.callNode(1, new GetNodeStatus()).diskMarks())
        .allMatch(mark -> mark.nodeId() == 1);

    cluster.callCatalog(new RemoveNodes(List.of(4)));
    cluster.waitUntil(status -> status.clusterVersion() == 4);
    cluster.events.runFor(3_000);
    assertThat(cluster.callNode(1, new GetNodeStatus()).diskMarks()).hasSize(3);
  }

  @Test
  void versionSixNeedsEveryNodeButNoCommand() {
    TestCluster cluster = TestCluster.createHealthy(3, 4, 4);
    restartWithMaxVersion(cluster, 1, 6);
    restartWithMaxVersion(cluster, 2, 6);
    assertThat(restartWithMaxVersion(cluster, 3, 5)).isEqualTo(4);

    assertThat(cluster.callCatalog(new UpgradeCluster(false)).version()).isEqualTo(5);
    assertThat(restartWithMaxVersion(cluster, 3, 5)).isEqualTo(5);
    assertThat(restartWithMaxVersion(cluster, 3, 6)).isEqualTo(6);
  }

  /** Returns the cluster version 10 s later. */
  private static int restartWithMaxVersion(TestCluster cluster, int nodeId, int maxVersion) {
    cluster.kill(nodeId);
    cluster.maxClusterVersionsByNode.put(nodeId, maxVersion);
    cluster.start(nodeId);
    cluster.waitUntilHealthy();
    cluster.events.runFor(10_000);
    return cluster.waitUntil(_ -> true).clusterVersion();
  }

  @Test
  void olderNodeCannotBeAdded() {
    TestCluster cluster = TestCluster.createHealthy(3, 4);
    cluster.maxClusterVersionsByNode.put(4, 1);
    cluster.start(4);

    TestCluster.assertFails(
        ErrorCode.INVALID_ARGUMENT,
        "the cluster has version 6, but node 4 supports at most 1",
        () -> cluster.callCatalog(new AddNodes(List.of(TestCluster.getSpec(4)))));
  }
}
