package dev.pawl.server.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.protocol.CatalogRequest.AddNodes;
import dev.pawl.protocol.CatalogRequest.RemoveNodes;
import dev.pawl.protocol.NodeRequest.ProceedWithout;
import dev.pawl.replication.ReplicaStatus;
import dev.pawl.storage.StorageConfig;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Readiness and the removal of a dead node, when the survivors' histories begin with a gap. */
class DeadHistorySourceTest {
  private final TestCluster cluster = new TestCluster(0);

  enum GapCause {
    REPLACED_DISKS,
    MOVES
  }

  @ParameterizedTest
  @EnumSource
  void copiesStayCompleteAfterRestartsBesideADeadNode(GapCause cause) {
    writeHistory(8 << 20);
    List<Integer> survivorIds = cause == GapCause.MOVES ? List.of(4, 5) : List.of(2, 3);
    if (cause == GapCause.MOVES) {
      cluster.callCatalog(new AddNodes(survivorIds.stream().map(TestCluster::getSpec).toList()));
      cluster.callCatalog(new RemoveNodes(List.of(2, 3)));
      cluster.waitUntil(status -> status.members().size() == 3 && status.isHealthy());
      List.of(2, 3).forEach(cluster::kill);
    } else {
      for (int nodeId : survivorIds) {
        cluster.wipe(nodeId);
        cluster.start(nodeId);
        cluster.waitUntilHealthy();
      }
    }
    cluster.events.runFor(3_000);
    cluster.kill(1);
    cluster.events.runFor(3_000);

    survivorIds.forEach(cluster::killProcess);
    survivorIds.forEach(cluster::start);
    cluster.events.runFor(20_000);

    assertThat(cluster.getReplicaStatuses())
        .isNotEmpty()
        .noneMatch(ReplicaStatus::isCopyingHistory);
    replaceFirstNode();
    cluster.waitUntil(status -> status.members().size() == 3 && status.isHealthy());
  }

  @Test
  void copiesThatOnlyAwaitADeadNodeAreReadyAndContinueOnItsReturn() {
    loseOnlyCompleteReplica();

    cluster.start(1);
    cluster.getDisk(2).failCreationOf(path -> path.toString().contains(".history"));
    cluster.waitUntil(
        _ -> cluster.getReplicaStatuses().stream().anyMatch(ReplicaStatus::isRestoringHistory));

    cluster.getDisk(2).failCreationOf(_ -> false);
    cluster.waitUntilHealthy();
  }

  @Test
  void removalOfTheOnlyCompleteReplicaEndsOnceItsLossIsAccepted() {
    loseOnlyCompleteReplica();
    replaceFirstNode();
    cluster.events.runFor(100_000);
    assertThat(cluster.waitUntil(_ -> true).members()).hasSize(4);

    cluster.callNode(2, new ProceedWithout(1, true));

    cluster.waitUntil(status -> status.members().size() == 3 && status.isHealthy());
  }

  /** Node 1 dies before the new disks of nodes 2 and 3 have stored any of its history. */
  private void loseOnlyCompleteReplica() {
    writeHistory(256 << 20);
    for (int nodeId : List.of(2, 3)) {
      cluster.wipe(nodeId);
      cluster.getDisk(nodeId).failCreationOf(path -> path.toString().contains(".history"));
      cluster.start(nodeId);
      cluster.events.runFor(15_000);
    }
    assertThat(cluster.getReplicaStatuses())
        .filteredOn(ReplicaStatus::isRestoringHistory)
        .hasSize(2);
    cluster.kill(1);
    List.of(2, 3).forEach(nodeId -> cluster.getDisk(nodeId).failCreationOf(_ -> false));
    cluster.events.runFor(20_000);

    assertThat(cluster.getReplicaStatuses()).filteredOn(ReplicaStatus::isCopyingHistory).hasSize(2);
    assertThat(cluster.getReplicaStatuses()).noneMatch(ReplicaStatus::isRestoringHistory);
  }

  private void replaceFirstNode() {
    cluster.callCatalog(new AddNodes(List.of(TestCluster.getSpec(6))));
    cluster.callCatalog(new RemoveNodes(List.of(1)));
  }

  /** Writes 20 MB. */
  private void writeHistory(long historyBytes) {
    StorageConfig config =
        StorageConfig.DEFAULT.withLogBytes(4 << 20).withHistory(Duration.ofHours(1), historyBytes);
    for (int nodeId = 1; nodeId <= 6; nodeId++) {
      cluster.getDisk(nodeId).setConfig(config);
      cluster.start(nodeId);
    }
    cluster.callNode(1, TestCluster.createInit(1, 1, 2, 3));
    cluster.waitUntilHealthy();
    TestStream stream =
        new TestStream(
            cluster,
            "acme",
            "s",
            "(module (memory (export \"memory\") 1) (func (export \"on_message\")))");
    for (int sequence = 0; sequence < 400; sequence++) {
      assertThat(stream.sendMessages(sequence, List.of("key"), TestStream.LARGE_PAYLOAD))
          .isEqualTo(1);
    }
    cluster.events.runFor(35_000);
  }
}
