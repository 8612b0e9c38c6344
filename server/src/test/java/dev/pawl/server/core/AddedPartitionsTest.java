package dev.pawl.server.core;

import static dev.pawl.server.core.TestCluster.assertFails;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pawl.protocol.CatalogRequest.AddNodes;
import dev.pawl.protocol.CatalogRequest.AddPartitions;
import dev.pawl.protocol.CatalogRequest.PartitionsAdded;
import dev.pawl.protocol.ClusterStatus;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.NodeRequest.GetRouting;
import dev.pawl.protocol.NodeRequest.InitCluster;
import dev.pawl.protocol.NodeRequest.ProceedWithout;
import dev.pawl.protocol.PartitionRequest.GetHistoryEpoch;
import dev.pawl.protocol.values.ClusterFeature;
import dev.pawl.replication.ReplicaStatus;
import dev.pawl.storage.simulated.SimulatedDisk;
import dev.pawl.testing.ExpectedFailure;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AddedPartitionsTest {
  private TestCluster cluster;

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 5})
  void addedPartitionsServeOnceTheChangeIsAnsweredAndAfterARestart(int nodeCount) {
    createCluster(nodeCount, ClusterFeature.SLICES.getVersion());

    assertThat(cluster.callCatalog(new AddPartitions(20))).isEqualTo(new PartitionsAdded(2, 20));

    ClusterStatus status = cluster.waitUntil(_ -> true);
    assertThat(status.getPartitionCount()).isEqualTo(20);
    assertThat(status.hasEveryPartitionLeader()).isTrue();
    assertThat(cluster.callCatalog(new AddPartitions(20))).isEqualTo(new PartitionsAdded(20, 20));
    IntStream.rangeClosed(1, nodeCount).forEach(cluster::kill);
    IntStream.rangeClosed(1, nodeCount).forEach(cluster::start);
    assertThat(cluster.waitUntilHealthy().getPartitionCount()).isEqualTo(20);
  }

  /** Their replicas would pin 384 MiB. */
  @Test
  @ExpectedFailure(value = "capacity/02", message = "Expecting code to raise a throwable")
  void refusesMorePartitionsThanTheMemoryHolds() {
    createCluster(1, ClusterFeature.SLICES.getVersion());

    assertThatThrownBy(() -> cluster.callCatalog(new AddPartitions(4_096)))
        .hasMessageContaining("memory");
  }

  @Test
  void addedNodesAndPartitionsEndUpBalanced() {
    createCluster(3, ClusterFeature.SLICES.getVersion());
    for (int nodeId = 4; nodeId <= 6; nodeId++) {
      cluster.maxClusterVersionsByNode.put(nodeId, ClusterFeature.SLICES.getVersion());
      cluster.start(nodeId);
      cluster.callCatalog(new AddNodes(List.of(TestCluster.getSpec(nodeId))));
    }

    cluster.callCatalog(new AddPartitions(24));

    ClusterStatus status =
        cluster.waitUntil(
            polled ->
                polled.isHealthy()
                    && polled.members().stream()
                        .allMatch(it -> it.replicaCount() == 12 && it.leaderCount() == 4));
    assertThat(status.members()).hasSize(6);
  }

  @Test
  void partitionsStartWhileOneOfTheirNodesDies() {
    createCluster(4, ClusterFeature.SLICES.getVersion());
    cluster.kill(cluster.getCatalogLeaderId() == 4 ? 3 : 4);

    cluster.callCatalog(new AddPartitions(12));

    assertThat(cluster.waitUntil(_ -> true).hasEveryPartitionLeader()).isTrue();
  }

  @Test
  void nodeWithAnOldCatalogGivesNoPartitionCountUntilItHasCaughtUp() {
    createCluster(3, ClusterFeature.SLICES.getVersion());
    cluster.events.runFor(60_000); // Until the catalog is flushed.
    cluster.kill(3);
    SimulatedDisk.Copy earlierDisk = cluster.getDisk(3).copy();
    cluster.start(3);
    cluster.waitUntilHealthy();
    cluster.events.runFor(2_000);
    cluster.callCatalog(new AddPartitions(4));
    cluster.kill(3);
    cluster.getDisk(3).restore(earlierDisk);
    cluster.isolate(List.of(3));
    cluster.start(3);
    cluster.events.runFor(1_000);

    assertThat(cluster.callNode(3, new GetRouting()).getPartitionCount()).isEqualTo(2);
    assertFails(
        ErrorCode.UNAVAILABLE, "not caught up", () -> cluster.callNode(3, new GetRouting(true)));

    cluster.heal();
    cluster.waitUntilHealthy();
    assertThat(cluster.callNode(3, new GetRouting(true)).getPartitionCount()).isEqualTo(4);
  }

  @Test
  void refusesWhatItCannotDo() {
    createCluster(3, ClusterFeature.SLICES.getVersion());
    for (int count : List.of(1, InitCluster.MAX_PARTITION_COUNT + 1)) {
      assertFails(
          ErrorCode.INVALID_ARGUMENT,
          "between the present 2",
          () -> cluster.callCatalog(new AddPartitions(count)));
    }

    createCluster(3, ClusterFeature.LAST_AUTOMATIC_VERSION);
    assertFails(
        ErrorCode.INVALID_ARGUMENT,
        "pawl cluster upgrade",
        () -> cluster.callCatalog(new AddPartitions(3)));
  }

  @Test
  void replicasOfAPartitionThatTheCatalogHasLostAreDeleted() {
    loseAddedPartition();

    cluster.start(2);
    cluster.waitUntilHealthy();

    assertThat(cluster.getReplicaStatuses()).noneMatch(status -> status.groupId() > 2);
  }

  @Test
  void oldDiskOfALostPartitionDoesNotPassAsItsNamesake() {
    SimulatedDisk.Copy diskWithLostPartition = loseAddedPartition();
    cluster.start(2);
    cluster.waitUntilHealthy();
    cluster.events.runFor(2_000); // Until the controller has its first report.
    cluster.callCatalog(new AddPartitions(3));
    // Kafka sources would take any other epoch for a loss.
    assertThat(fetchHistoryEpoch(3)).isZero();

    cluster.kill(2);
    cluster.getDisk(2).restore(diskWithLostPartition);
    cluster.start(2);
    cluster.waitUntilHealthy();

    // The lost partition's log is in epoch 0, and could match the other's by index and term.
    List<ReplicaStatus> replicas =
        cluster.getReplicaStatuses().stream().filter(status -> status.groupId() == 3).toList();
    assertThat(replicas).hasSize(3).allMatch(status -> status.getHistoryEpoch() > 0);
    assertThat(cluster.callNode(1, new GetRouting()).getPartitionCount()).isEqualTo(3);
  }

  @Test
  void addedPartitionReportsAHistoryEpochOnlyAfterItsOwnLoss() {
    loseAddedPartition();
    cluster.start(2);
    cluster.waitUntilHealthy();
    cluster.events.runFor(2_000); // Until the controller has its first report.
    long earlierHistoryId = sumHistoryEpochs();

    cluster.callCatalog(new AddPartitions(3));

    assertThat(sumHistoryEpochs()).isEqualTo(earlierHistoryId);
    IntStream.of(1, 2).forEach(cluster::wipe);
    IntStream.of(1, 2).forEach(cluster::start);
    cluster.events.runFor(5_000);
    cluster.callNode(3, new ProceedWithout(List.of(1, 2), true));
    assertThat(fetchHistoryEpoch(3)).isPositive();
  }

  private long sumHistoryEpochs() {
    return IntStream.rangeClosed(1, cluster.waitUntilHealthy().getPartitionCount())
        .mapToLong(this::fetchHistoryEpoch)
        .sum();
  }

  private long fetchHistoryEpoch(int partition) {
    int leaderId = cluster.waitUntilHealthy().leaderIdsByGroup().get(partition);
    return cluster.callPartition(leaderId, partition, new GetHistoryEpoch()).epoch();
  }

  /** Leaves node 2 stopped, and returns its disk, the only one that has partition 3. */
  private SimulatedDisk.Copy loseAddedPartition() {
    createCluster(3, ClusterFeature.SLICES.getVersion());
    SimulatedDisk.Copy earlierDisk = cluster.getDisk(3).copy();
    cluster.callCatalog(new AddPartitions(3));
    cluster.events.runFor(3_000);
    IntStream.of(2, 3).forEach(cluster::kill);
    cluster.wipe(1);
    cluster.getDisk(3).restore(earlierDisk);
    IntStream.of(1, 3).forEach(cluster::start);
    cluster.events.runFor(5_000);
    cluster.callNode(3, new ProceedWithout(List.of(1, 2), true));
    assertThat(cluster.waitUntil(ClusterStatus::hasEveryPartitionLeader).getPartitionCount())
        .isEqualTo(2);
    return cluster.getDisk(2).copy();
  }

  private void createCluster(int nodeCount, int clusterVersion) {
    cluster = new TestCluster(0);
    int[] nodeIds = IntStream.rangeClosed(1, nodeCount).toArray();
    for (int nodeId : nodeIds) {
      cluster.maxClusterVersionsByNode.put(nodeId, clusterVersion);
      cluster.start(nodeId);
    }
    cluster.callNode(1, TestCluster.createInit(2, nodeIds));
    cluster.waitUntilHealthy();
    cluster.events.runFor(3_000);
  }
}
