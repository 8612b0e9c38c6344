package dev.pawl.server.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.protocol.CatalogRequest.AddNodes;
import dev.pawl.protocol.CatalogRequest.DrainNodes;
import dev.pawl.protocol.CatalogRequest.RemoveNodes;
import dev.pawl.protocol.ClusterStatus;
import dev.pawl.storage.StorageConfig;
import dev.pawl.storage.simulated.SimulatedDisk;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What waits for a replica that copies 30 MB of history onto a slow disk. */
@Tag("slow")
class HistoryCopyWaitTest {
  private static final long DISK_LATENCY_NANOS = 100_000_000;

  private final TestCluster cluster = new TestCluster(0);
  private TestStream stream;

  @BeforeEach
  void writeHistory() {
    for (int nodeId = 1; nodeId <= 6; nodeId++) {
      cluster.getDisk(nodeId).setConfig(StorageConfig.DEFAULT.withLogBytes(4 << 20));
      cluster.start(nodeId);
    }
    cluster.callNode(1, TestCluster.createInit(1, 1, 2, 3));
    cluster.waitUntilHealthy();
    stream =
        new TestStream(
            cluster,
            "acme",
            "s",
            "(module (memory (export \"memory\") 1) (func (export \"on_message\")))");
    sendMessages(0, 600);
  }

  private void sendMessages(int firstSequence, int count) {
    for (int sequence = firstSequence; sequence < firstSequence + count; sequence++) {
      assertThat(stream.sendMessages(sequence, List.of("key"), TestStream.LARGE_PAYLOAD))
          .isEqualTo(1);
    }
  }

  @Test
  void statusIsHealthyOnlyOnceAReplacedDiskHasItsHistory() {
    cluster.wipe(3);
    cluster.getDisk(3).setExtraLatencyNanos(DISK_LATENCY_NANOS);
    cluster.start(3);

    cluster.waitUntilHealthy();

    checkCopyIsComplete(3);
  }

  @Test
  void moveBesideADeadNodeKeepsTheFormerReplicaUntilTheCopyIsComplete() {
    cluster.kill(3);
    cluster.getDisk(4).setExtraLatencyNanos(DISK_LATENCY_NANOS);
    cluster.callCatalog(new AddNodes(List.of(TestCluster.getSpec(4), TestCluster.getSpec(5))));
    cluster.callCatalog(new RemoveNodes(List.of(2, 3)));

    cluster.waitUntil(status -> status.members().size() == 3);

    checkCopyIsComplete(4);
  }

  @Test
  void shortOutageOfTheNewNodeKeepsTheFormerReplica() {
    checkOutageOfTheNewNode(10_000);
  }

  @Test
  void outageOfTheNewNodeBeyondTheReplacementTimeoutKeepsTheFormerReplica() {
    checkOutageOfTheNewNode(40_000);
  }

  @Test
  void removalEndsWhenTheNewNodeDiesDuringItsCopy() {
    startCopyToNewNode();

    cluster.kill(4);
    cluster.callCatalog(new AddNodes(List.of(TestCluster.getSpec(5))));

    cluster.waitUntil(
        status ->
            status.members().size() == 4
                && status.movingPartitionCount() == 0
                && status.members().getLast().replicaCount() == 1);
    checkCopyIsComplete(5);
  }

  @Test
  void partitionResumesIfANodeRestartsSoonAfterTheNewNodeDied() {
    startCopyToNewNode();

    cluster.kill(4);
    cluster.events.runFor(8_000);
    cluster.killProcess(2);
    cluster.start(2);
    cluster.events.runFor(60_000);

    assertThat(cluster.waitUntil(_ -> true).leaderIdsByGroup())
        .isNotEmpty()
        .as("leaders beside the dead new node")
        .doesNotContain(0);
  }

  /** As in a reboot of each machine in turn, while the repairs cannot store any history yet. */
  @ParameterizedTest
  @ValueSource(longs = {30_000, 100_000})
  void outagesOfEachReplicaInTurnLoseNoInput(long outageMillis) {
    List<Integer> formerIds = List.of(1, 2, 3);
    List<Integer> newIds = List.of(4, 5, 6);
    newIds.forEach(
        id -> cluster.getDisk(id).failCreationOf(it -> it.toString().contains(".history")));
    cluster.callCatalog(new AddNodes(newIds.stream().map(TestCluster::getSpec).toList()));
    for (int formerId : formerIds) {
      cluster.callCatalog(new DrainNodes(List.of(formerId), true));
      cluster.kill(formerId);
      cluster.events.runFor(outageMillis);
      cluster.start(formerId);
      cluster.events.runFor(20_000);
    }
    assertThat(newIds).allMatch(id -> countHistoryFiles(id) == 0);

    newIds.forEach(id -> cluster.getDisk(id).failCreationOf(_ -> false));
    cluster.callCatalog(new RemoveNodes(formerIds));
    cluster.waitUntil(status -> status.members().size() == 3 && status.isHealthy());

    assertThat(newIds).allMatch(id -> countHistoryFiles(id) >= 28, "has 30 MB of history");
  }

  private void checkOutageOfTheNewNode(long outageMillis) {
    startCopyToNewNode();

    cluster.isolate(List.of(4));
    cluster.events.runFor(outageMillis);
    assertThat(cluster.waitUntil(_ -> true).members()).as("members during the outage").hasSize(4);
    cluster.heal();

    cluster.waitUntil(status -> status.members().size() == 3);
    checkCopyIsComplete(4);
  }

  /** Replaces node 3 with node 4, and returns when that has copied a part of the history. */
  private void startCopyToNewNode() {
    cluster.getDisk(4).setExtraLatencyNanos(DISK_LATENCY_NANOS);
    cluster.callCatalog(new AddNodes(List.of(TestCluster.getSpec(4))));
    cluster.callCatalog(new RemoveNodes(List.of(3)));
    cluster.waitUntil(_ -> countHistoryFiles(4) >= 10);
  }

  @Test
  void statusCountsARecoveringReplicaThatAMoveReplaces() {
    cluster.getDisk(4).setExtraLatencyNanos(DISK_LATENCY_NANOS);
    cluster.callCatalog(new AddNodes(List.of(TestCluster.getSpec(4))));
    cluster.callCatalog(new RemoveNodes(List.of(3)));
    cluster.waitUntil(status -> status.movingPartitionCount() > 0 && status.isEveryReplicaNormal());

    cluster.wipe(3);
    cluster.getDisk(3).setExtraLatencyNanos(DISK_LATENCY_NANOS);
    cluster.start(3);

    ClusterStatus status =
        cluster.waitUntil(
            it -> it.problems().contains("Node 3 has 1 replicas that have not caught up."));
    assertThat(status.movingPartitionCount()).isEqualTo(1);
    assertThat(status.isEveryReplicaNormal()).isFalse();
    cluster.waitUntilHealthy();
  }

  /** A second copy of the 30 MB that it has would take the budget of older history. */
  @Test
  void followerThatMissedTenMegabytesCopiesOnlyThose() {
    cluster.kill(3);
    cluster.events.runFor(10_000);
    sendMessages(600, 200);
    cluster.events.runFor(10_000);
    cluster.start(3);

    cluster.waitUntilHealthy();

    assertThat(countHistoryFiles(3)).as("chunks of 1 MiB").isBetween(8L, 12L);
  }

  private void checkCopyIsComplete(int nodeId) {
    long fileCount = countHistoryFiles(nodeId);
    cluster.events.runFor(60_000);
    assertThat(fileCount)
        .as("files of copied history")
        .isPositive()
        .isEqualTo(countHistoryFiles(nodeId));
  }

  private long countHistoryFiles(int nodeId) {
    return cluster.getDisk(nodeId).listFiles(SimulatedDisk.DIRECTORY).stream()
        .filter(path -> path.toString().endsWith(".history"))
        .count();
  }
}
