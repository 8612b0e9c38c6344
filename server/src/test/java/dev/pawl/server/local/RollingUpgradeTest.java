package dev.pawl.server.local;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pawl.client.PawlClient;
import dev.pawl.protocol.CatalogRequest.ClusterUpgraded;
import dev.pawl.protocol.ClusterStatus;
import dev.pawl.protocol.values.ClusterFeature;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Takes three real node processes from cluster version 1 to 3, under load. */
@Timeout(300)
@Tag("slow")
class RollingUpgradeTest {
  private static final String SETTING = "max-cluster-version";

  @Test
  void versionRisesWithTheLastNodeAndThenKeepsOlderNodesOut() throws Exception {
    LocalClusterSpec spec =
        LocalClusterSpec.ofNodes(3)
            .withPartitionCount(6)
            .withSmallFootprint()
            .withSetting(SETTING, "1");
    try (LocalCluster cluster = LocalCluster.startTemporary(spec);
        PawlClient client = cluster.connect()) {
      CounterLoad load = new CounterLoad(client, "upgrade");
      for (int nodeId : cluster.getNodeIds()) {
        load.waitForProgress();
        cluster.stop(nodeId);
        assertThat(cluster.getStatus())
            .extracting(ClusterStatus::clusterVersion, ClusterStatus::demotedReplicaCount)
            .containsExactly(1, 0);
        setMaxClusterVersion(cluster, nodeId, 3);
        cluster.start(nodeId);
        cluster.waitUntilReady();
      }
      waitForStatus(cluster, status -> status.clusterVersion() == 3);

      cluster.stop(3);
      waitForStatus(cluster, status -> status.demotedReplicaCount() == 7);
      setMaxClusterVersion(cluster, 3, 2);
      cluster.start(3);

      assertThatThrownBy(cluster::waitUntilReady).isInstanceOf(IOException.class);
      assertThat(cluster.getLogFile(3))
          .content()
          .contains("the cluster has version 3, but node 3 supports at most 2");
      load.waitForProgress();
      load.stopAndVerify();
    }
  }

  @Test
  void onlyTheOperatorRaisesTheVersionThatRefusesOldClients() throws Exception {
    LocalClusterSpec spec =
        LocalClusterSpec.ofNodes(1)
            .withPartitionCount(2)
            .withSmallFootprint()
            .withSetting(SETTING, "3");
    try (LocalCluster cluster = LocalCluster.startTemporary(spec);
        PawlClient client = cluster.connect()) {
      CounterLoad load = new CounterLoad(client, "upgrade");
      cluster.stop(1);
      setMaxClusterVersion(cluster, 1, ClusterFeature.LATEST_VERSION);
      cluster.start(1);
      waitForStatus(cluster, status -> status.clusterVersion() == 4);
      load.waitForProgress();

      assertThat(client.getAdmin().upgradeCluster(false))
          .isEqualTo(new ClusterUpgraded(4, ClusterFeature.LATEST_VERSION, List.of()));
      load.waitForProgress();
      load.stopAndVerify();
    }
  }

  private static void setMaxClusterVersion(LocalCluster cluster, int nodeId, int version)
      throws IOException {
    Path file = cluster.getDirectory().resolve("config/node-" + nodeId + "/node.properties");
    Files.writeString(
        file, Files.readString(file).replaceAll(SETTING + "=\\d+", SETTING + "=" + version));
  }

  private static void waitForStatus(LocalCluster cluster, Predicate<ClusterStatus> condition)
      throws IOException {
    assertThat(Polling.waitUntil(Duration.ofMinutes(1), () -> condition.test(cluster.getStatus())))
        .as(() -> cluster.getStatus().toString())
        .isTrue();
  }
}
