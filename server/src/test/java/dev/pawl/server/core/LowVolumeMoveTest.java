package dev.pawl.server.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.protocol.CatalogRequest.AddNodes;
import dev.pawl.protocol.CatalogRequest.RemoveNodes;
import dev.pawl.protocol.ClusterStatus;
import dev.pawl.storage.StorageConfig;
import dev.pawl.storage.simulated.SimulatedDisk;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Moves onto volumes that are too full to copy history leave it on at least two disks. */
@Tag("slow")
class LowVolumeMoveTest {
  private static final String MODULE =
      "(module (memory (export \"memory\") 1) (func (export \"on_message\")))";
  private static final int INPUT_COUNT = 400;

  private final TestCluster cluster = new TestCluster(0);
  private TestStream stream;
  private long sinceMillis;

  @BeforeEach
  void writeHistory() {
    for (int nodeId = 1; nodeId <= 6; nodeId++) {
      cluster.getDisk(nodeId).setConfig(StorageConfig.DEFAULT.withLogBytes(4 << 20));
      cluster.start(nodeId);
    }
    cluster.callNode(1, TestCluster.createInit(1, 1, 2, 3));
    cluster.waitUntilHealthy();
    stream = new TestStream(cluster, "acme", "s", MODULE);
    sinceMillis = cluster.events.getEpochMillis();
    cluster.events.runFor(1_000);
    for (int sequence = 0; sequence < INPUT_COUNT; sequence++) {
      assertThat(stream.sendMessages(sequence, List.of("key"), TestStream.LARGE_PAYLOAD))
          .isEqualTo(1);
    }
  }

  @Test
  void formerReplicasStayUntilTheNewVolumesHaveSpace() throws IOException {
    lowerVolumes(4, 5, 6);
    replaceNodes(List.of(1, 2, 3), List.of(4, 5, 6));
    cluster.events.runFor(120_000);
    ClusterStatus waiting = cluster.waitUntil(_ -> true);

    List.of(4, 5, 6).forEach(nodeId -> cluster.getDisk(nodeId).setFull(false));
    cluster.waitUntil(status -> status.members().size() == 3 && status.isHealthy());

    assertThat(stream.countBacktestedInputs(MODULE, sinceMillis, List.of("key")))
        .isEqualTo(INPUT_COUNT);
    assertThat(waiting.problems())
        .anyMatch(problem -> problem.startsWith("The volume of node 4 is too full to copy"));
  }

  @Test
  void addedNodeEndsTheWaitForLowVolumes() throws IOException {
    lowerVolumes(4, 5);
    replaceNodes(List.of(2, 3), List.of(4, 5));
    cluster.events.runFor(120_000);
    assertThat(cluster.waitUntil(_ -> true).members()).hasSizeGreaterThan(3);

    replaceNodes(List.of(5), List.of(6));

    cluster.waitUntil(status -> status.members().size() == 3 && status.isHealthy());
    assertThat(cluster.getDisk(6).listFiles(SimulatedDisk.DIRECTORY))
        .anyMatch(path -> path.toString().endsWith(".history"));
  }

  @Test
  void removalDoesNotWaitForOneLowVolume() throws IOException {
    lowerVolumes(4);

    replaceNodes(List.of(3), List.of(4));

    assertThat(cluster.waitUntil(status -> status.members().size() == 3 && status.isHealthy()))
        .returns(0, ClusterStatus::movingPartitionCount);
  }

  @Test
  void formerReplicaWhoseOwnVolumeIsLowDoesNotStay() throws IOException {
    lowerVolumes(2, 3, 4, 5);

    replaceNodes(List.of(2, 3), List.of(4, 5));

    assertThat(cluster.waitUntil(status -> status.members().size() == 3 && status.isHealthy()))
        .returns(0, ClusterStatus::movingPartitionCount);
  }

  private void lowerVolumes(int... nodeIds) throws IOException {
    for (int nodeId : nodeIds) {
      SimulatedDisk disk = cluster.getDisk(nodeId);
      disk.setFreeBytes(disk.createPlatform().files().getTotalBytes() / 6);
    }
    cluster.events.runFor(5_000);
  }

  private void replaceNodes(List<Integer> formerIds, List<Integer> newIds) {
    cluster.callCatalog(new AddNodes(newIds.stream().map(TestCluster::getSpec).toList()));
    cluster.callCatalog(new RemoveNodes(formerIds));
  }
}
