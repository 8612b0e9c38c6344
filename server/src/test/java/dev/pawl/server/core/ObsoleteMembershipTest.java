package dev.pawl.server.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.protocol.CatalogRequest.AddNodes;
import dev.pawl.protocol.CatalogRequest.CreateTenant;
import dev.pawl.protocol.CatalogRequest.DrainNodes;
import dev.pawl.protocol.CatalogRequest.ListTenants;
import dev.pawl.protocol.CatalogRequest.RemoveNodes;
import dev.pawl.protocol.ClusterStatus;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.NodeRequest.GetClusterStatus;
import dev.pawl.protocol.NodeRequest.GetRouting;
import dev.pawl.protocol.NodeRequest.ProceedWithout;
import dev.pawl.replication.quorum.Role;
import dev.pawl.storage.simulated.SimulatedDisk;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Former voters of a group that all return with disks from the time when they were its voters. */
class ObsoleteMembershipTest {
  private static final int PARTITION_COUNT = 4;
  private static final List<Integer> FIRST_THREE = List.of(1, 2, 3);

  @Test
  void removedNodesWaitForAnUnreachableNodeThatTheirDisksList() {
    TestCluster cluster = TestCluster.createHealthy(4, PARTITION_COUNT);
    Map<Integer, SimulatedDisk.Copy> oldDisks = copyDisks(cluster, FIRST_THREE);
    replaceNodes(cluster, FIRST_THREE, List.of(5, 6));

    cluster.isolate(FIRST_THREE);
    restartWithDisks(cluster, oldDisks);

    assertNoLeaderAmong(cluster, FIRST_THREE);
    assertThat(cluster.callNode(1, new GetClusterStatus()).blockers())
        .extracting(ClusterStatus.Blocker::nodeId)
        .containsExactly(4);
    cluster.isolate(List.of());
    assertNoLeaderAmong(cluster, FIRST_THREE);
  }

  @Test
  void removedNodesLearnOfAClusterThatTheirDisksDoNotListAndRememberIt() {
    TestCluster cluster = TestCluster.createHealthy(3, PARTITION_COUNT);
    Map<Integer, SimulatedDisk.Copy> oldDisks = copyDisks(cluster, FIRST_THREE);
    replaceNodes(cluster, FIRST_THREE, List.of(4, 5, 6));

    restartWithDisks(cluster, oldDisks);
    assertNoLeaderAmong(cluster, FIRST_THREE);

    cluster.isolate(FIRST_THREE);
    FIRST_THREE.forEach(cluster::kill);
    FIRST_THREE.forEach(cluster::start);
    assertNoLeaderAmong(cluster, FIRST_THREE);
  }

  @Test
  void oneNodeThatHearsOfANewerEpochFencesAllOfAnObsoleteCluster() {
    TestCluster cluster = TestCluster.createHealthy(3, PARTITION_COUNT);
    Map<Integer, SimulatedDisk.Copy> oldDisks = copyDisks(cluster, FIRST_THREE);
    replaceNodes(cluster, FIRST_THREE, List.of(4, 5, 6));
    cluster.isolate(FIRST_THREE);
    restartWithDisks(cluster, oldDisks);
    cluster.events.runFor(5_000);
    int leaderId = cluster.callNode(1, new GetClusterStatus()).getCatalogLeaderId();
    cluster.callNode(leaderId, new ListTenants());

    cluster
        .findProcess(leaderId % 3 + 1)
        .node
        .onClusterEpoch(cluster.findProcess(4).node.findClusterEpoch());
    cluster.events.runFor(1_000);

    TestCluster.assertFails(
        ErrorCode.UNAVAILABLE,
        "obsolete disks",
        () -> cluster.callNode(leaderId, new ListTenants()));
    assertThat(FIRST_THREE).noneMatch(id -> cluster.findProcess(id).node.isCatalogCurrent());
  }

  @Test
  void replicasThatWereMovedAwayWaitForTheCatalogAndAreThenDeleted() {
    TestCluster cluster = TestCluster.createHealthy(8, PARTITION_COUNT);
    List<Integer> formerIds = cluster.callNode(1, new GetRouting()).replicaIdsByGroup().get(1);
    Map<Integer, SimulatedDisk.Copy> oldDisks = copyDisks(cluster, formerIds);
    formerIds.forEach(nodeId -> cluster.callCatalog(new DrainNodes(List.of(nodeId), true)));
    cluster.waitUntil(status -> haveNoReplica(status, formerIds));

    cluster.isolate(formerIds);
    restartWithDisks(cluster, oldDisks);
    assertNoLeaderAmong(cluster, formerIds);

    cluster.isolate(List.of());
    assertNoLeaderAmong(cluster, formerIds);
    cluster.waitUntil(status -> status.isHealthy() && haveNoReplica(status, formerIds));
  }

  @Test
  void formerSoleVoterRejoinsTheClusterThatItGrewInto() {
    TestCluster cluster = TestCluster.createHealthy(1, PARTITION_COUNT);
    Map<Integer, SimulatedDisk.Copy> oldDisks = copyDisks(cluster, List.of(1));
    replaceNodes(cluster, List.of(), List.of(2, 3));
    cluster.callCatalog(new CreateTenant("acme"));

    restartWithDisks(cluster, oldDisks);

    assertNoLeaderAmong(cluster, List.of(1), 2_000);
    cluster.waitUntil(status -> status.members().size() == 3 && status.isEveryReplicaNormal());
    assertThat(cluster.callCatalog(new ListTenants()).tenants()).hasSize(1);
  }

  @Test
  void fullRestartDoesNotWaitForRemovedNodesThatOneOldDiskLists() {
    TestCluster cluster = TestCluster.createHealthy(4, PARTITION_COUNT);
    Map<Integer, SimulatedDisk.Copy> oldDisks = copyDisks(cluster, List.of(1));
    replaceNodes(cluster, List.of(3, 4), List.of(5));
    List.of(2, 3, 4, 5).forEach(cluster::kill);

    restartWithDisks(cluster, oldDisks);
    List.of(2, 5).forEach(cluster::start);

    assertThat(cluster.waitUntilHealthy().members()).hasSize(3);
  }

  @Test
  void fullRestartDoesNotWaitForADeadNodeThatHasBeenReplaced() {
    TestCluster cluster = TestCluster.createHealthy(4, PARTITION_COUNT);
    cluster.kill(4);
    cluster.waitUntil(status -> status.members().get(3).assignedReplicaCount() == 0);
    cluster.events.runFor(1_000);

    FIRST_THREE.forEach(cluster::kill);
    FIRST_THREE.forEach(cluster::start);

    assertThat(cluster.waitUntil(ClusterStatus::hasEveryPartitionLeader).blockers()).isEmpty();
  }

  @Test
  void overrideEndsTheWaitForANodeThatIsNoVoterOfTheCatalog() {
    TestCluster cluster = TestCluster.createHealthy(4, PARTITION_COUNT);
    IntStream.rangeClosed(1, 4).forEach(cluster::kill);
    FIRST_THREE.forEach(cluster::start);
    assertNoLeaderAmong(cluster, FIRST_THREE);

    cluster.callNode(1, new ProceedWithout(4, false));

    assertThat(cluster.waitUntil(ClusterStatus::hasEveryPartitionLeader).getCatalogLeaderId())
        .isIn(FIRST_THREE);
  }

  private static Map<Integer, SimulatedDisk.Copy> copyDisks(
      TestCluster cluster, List<Integer> nodeIds) {
    cluster.events.runFor(2_000);
    return nodeIds.stream().collect(Collectors.toMap(id -> id, id -> cluster.getDisk(id).copy()));
  }

  private static void restartWithDisks(
      TestCluster cluster, Map<Integer, SimulatedDisk.Copy> disksByNode) {
    disksByNode.keySet().forEach(cluster::kill);
    disksByNode.forEach((nodeId, disk) -> cluster.getDisk(nodeId).restore(disk));
    disksByNode.keySet().forEach(cluster::start);
  }

  /** The removed nodes keep running. */
  private static void replaceNodes(
      TestCluster cluster, List<Integer> removedIds, List<Integer> addedIds) {
    int expectedCount =
        cluster.waitUntilHealthy().members().size() + addedIds.size() - removedIds.size();
    for (int nodeId : addedIds) {
      cluster.start(nodeId);
      cluster.callCatalog(new AddNodes(List.of(TestCluster.getSpec(nodeId))));
    }
    removedIds.forEach(nodeId -> cluster.callCatalog(new RemoveNodes(List.of(nodeId))));
    cluster.events.runFor(30_000);
    assertThat(cluster.callNode(addedIds.getFirst(), new GetClusterStatus()).members())
        .hasSize(expectedCount)
        .allMatch(member -> member.isCatalogVoter() && member.replicaCount() == PARTITION_COUNT);
  }

  private static void assertNoLeaderAmong(TestCluster cluster, List<Integer> nodeIds) {
    assertNoLeaderAmong(cluster, nodeIds, 10_000);
  }

  private static void assertNoLeaderAmong(
      TestCluster cluster, List<Integer> nodeIds, long durationMillis) {
    for (long elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += 10) {
      cluster.events.runFor(10);
      assertThat(nodeIds)
          .as("nodes that must lead no group")
          .noneMatch(id -> isLeader(cluster, id));
    }
  }

  private static boolean isLeader(TestCluster cluster, int nodeId) {
    return IntStream.range(0, TestCluster.LOOP_COUNT)
        .mapToObj(cluster.findProcess(nodeId).node::getLoop)
        .flatMap(loop -> loop.getReplicaStatuses().stream())
        .anyMatch(status -> status.role() == Role.LEADER);
  }

  private static boolean haveNoReplica(ClusterStatus status, List<Integer> nodeIds) {
    return status.members().stream()
        .filter(member -> nodeIds.contains(member.spec().id()))
        .allMatch(member -> member.replicaCount() == 0 && !member.isCatalogVoter());
  }
}
