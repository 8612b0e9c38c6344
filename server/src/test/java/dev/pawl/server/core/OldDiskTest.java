package dev.pawl.server.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.protocol.CatalogRequest.AddNodes;
import dev.pawl.protocol.CatalogRequest.CreateTenant;
import dev.pawl.protocol.CatalogRequest.ListTenants;
import dev.pawl.protocol.ClusterStatus;
import dev.pawl.protocol.ClusterStatus.Blocker;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.NodeRequest.GetNodeStatus;
import dev.pawl.protocol.NodeRequest.ProceedWithout;
import dev.pawl.protocol.NodeStatus;
import dev.pawl.storage.simulated.SimulatedDisk;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the disks' marks and the restart markers prove when nodes restart. */
@ParameterizedClass(name = "keepsMarkers={0}")
@ValueSource(booleans = {false, true})
class OldDiskTest {
  @Parameter private boolean keepsMarkers;
  private TestCluster cluster;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void twoOldDisksWaitUntilTheCurrentOnesReturn(boolean isWitnessLate) {
    createCluster(3);
    List<SimulatedDisk.Copy> oldDisks = copyDisks();
    createTenant("witnessed");
    stop(3);
    createTenant("last");
    List<SimulatedDisk.Copy> currentDisks = copyDisks();

    restartWithDisks(oldDisks);
    if (isWitnessLate) {
      cluster.events.runFor(10_000);
      restartWithDisks(copyDisks());
      cluster.events.runFor(10_000);
    }
    cluster.start(3);
    cluster.events.runFor(20_000);

    ClusterStatus status = cluster.waitUntil(_ -> true);
    assertThat(status.leaderIdsByGroup()).containsOnly(0);
    assertThat(status.blockers())
        .extracting(Blocker::command)
        .containsOnly("pawl cluster proceed-without 1 2 --accept-data-loss");

    restartWithDisks(currentDisks);
    cluster.waitUntilHealthy();
    assertThat(cluster.callCatalog(new ListTenants()).tenants()).hasSize(2);
  }

  @Test
  void markRisesWhileOneReplicaCannotRecover() {
    createCluster(4);
    cluster.kill(2);
    SimulatedDisk.Copy oldDisk = cluster.getDisk(2).copy();
    cluster.cutLink(2, 4);
    cluster.start(2);
    cluster.events.runFor(10_000);
    createTenant("witnessed");
    assertThat(getStatus(2).recoveringGroupIds()).isNotEmpty();

    List.of(2, 3).forEach(this::stop);
    cluster.heal();
    cluster.getDisk(2).restore(oldDisk);
    cluster.start(2);
    cluster.events.runFor(3_000);

    TestCluster.assertFails(
        ErrorCode.INVALID_ARGUMENT,
        "disks of nodes [2] are older",
        () -> cluster.callNode(1, new ProceedWithout(3, false)));
  }

  @Test
  void rebuiltDiskThatRestartsAtOnceIsNotOld() {
    createCluster(3);
    cluster.wipe(2);
    cluster.start(2);
    while (getStatus(2).groupIds().size() < 5 || !getStatus(2).recoveringGroupIds().isEmpty()) {
      cluster.events.runFor(1);
    }
    assertThat(getStatus(2).hasRecovered()).isFalse();

    List.of(2, 3).forEach(this::stop);
    cluster.start(2);
    cluster.events.runFor(2_000);

    cluster.callNode(1, new ProceedWithout(3, false));
    cluster.waitUntil(ClusterStatus::hasEveryPartitionLeader);
  }

  @Test
  void diskFromBeforeTheClusterGrewWaitsForTheConfiguredPeers() {
    createCluster(1);
    SimulatedDisk.Copy oldDisk = cluster.getDisk(1).copy();
    List.of(2, 3).forEach(cluster::start);
    cluster.callCatalog(new AddNodes(List.of(TestCluster.getSpec(2), TestCluster.getSpec(3))));
    cluster.configuredPeerIds.addAll(List.of(2, 3));
    cluster.events.runFor(20_000);
    createTenant("kept");

    List.of(1, 2, 3).forEach(this::stop);
    cluster.getDisk(1).restore(oldDisk);
    cluster.start(1);
    cluster.events.runFor(5_000);
    assertThat(getStatus(1).ledGroupIds()).isEmpty();

    List.of(2, 3).forEach(cluster::start);
    cluster.waitUntilHealthy();
    assertThat(cluster.callCatalog(new ListTenants()).tenants()).hasSize(1);
  }

  @Test
  void diskAndConfigurationFromBeforeTheClusterGrewRestartAClusterOfOne() {
    createCluster(1);
    SimulatedDisk.Copy oldDisk = cluster.getDisk(1).copy();
    List.of(2, 3).forEach(cluster::start);
    cluster.callCatalog(new AddNodes(List.of(TestCluster.getSpec(2), TestCluster.getSpec(3))));
    cluster.events.runFor(20_000);
    createTenant("kept");

    List.of(1, 2, 3).forEach(cluster::kill);
    cluster.getDisk(1).restore(oldDisk);
    cluster.start(1);
    cluster.events.runFor(5_000);

    assertThat(getStatus(1).ledGroupIds()).containsExactlyInAnyOrder(0, 1, 2, 3, 4);
  }

  @Test
  void twoOldDisksWithNoWitnessContinueAsAfterAPowerLoss() {
    createCluster(3);
    List<SimulatedDisk.Copy> oldDisks = copyDisks();
    createTenant("witnessed");

    cluster.wipe(3);
    restartWithDisks(oldDisks, cluster::kill);
    cluster.start(3);
    cluster.events.runFor(20_000);

    cluster.waitUntilHealthy();
    assertThat(cluster.callCatalog(new ListTenants()).tenants()).isEmpty();
  }

  private void stop(int nodeId) {
    if (keepsMarkers) {
      cluster.killProcess(nodeId);
    } else {
      cluster.kill(nodeId);
    }
  }

  private void createCluster(int nodeCount) {
    cluster = TestCluster.createHealthy(nodeCount, 4);
    cluster.events.runFor(3_000);
  }

  private void createTenant(String name) {
    cluster.callCatalog(new CreateTenant(name));
    cluster.events.runFor(3_000);
  }

  private NodeStatus getStatus(int nodeId) {
    return cluster.callNode(nodeId, new GetNodeStatus());
  }

  private List<SimulatedDisk.Copy> copyDisks() {
    return List.of(cluster.getDisk(1).copy(), cluster.getDisk(2).copy());
  }

  private void restartWithDisks(List<SimulatedDisk.Copy> disks) {
    restartWithDisks(disks, this::stop);
  }

  private void restartWithDisks(List<SimulatedDisk.Copy> disks, Consumer<Integer> stopNode) {
    List.of(1, 2).forEach(stopNode);
    for (int nodeId : List.of(1, 2)) {
      cluster.getDisk(nodeId).restore(disks.get(nodeId - 1));
      cluster.start(nodeId);
    }
  }
}
