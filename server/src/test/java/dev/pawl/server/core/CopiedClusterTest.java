package dev.pawl.server.core;

import static dev.pawl.server.core.TestCluster.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.protocol.CatalogRequest.AddNodes;
import dev.pawl.protocol.CatalogRequest.CreateTenant;
import dev.pawl.protocol.CatalogRequest.RemoveNodes;
import dev.pawl.protocol.CatalogRequest.SetNodeAddress;
import dev.pawl.protocol.ClusterStatus;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.NodeRequest.GetClusterStatus;
import dev.pawl.protocol.NodeRequest.GetNodeStatus;
import dev.pawl.protocol.NodeRequest.GetRouting;
import dev.pawl.protocol.NodeRequest.ProceedWithout;
import dev.pawl.protocol.NodeRequest.ProposeNodeAddress;
import dev.pawl.protocol.Request;
import dev.pawl.protocol.Routing;
import dev.pawl.storage.simulated.SimulatedDisk;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes that start at other addresses than their disks have for them. */
class CopiedClusterTest {
  private static final int PARTITION_COUNT = 4;
  private static final List<Integer> FIRST_THREE = List.of(1, 2, 3);

  @Test
  void removedNodeAcceptsNoProposedAddress() {
    TestCluster cluster = TestCluster.createHealthy(4, PARTITION_COUNT);
    removeNode(cluster, 4);

    for (int nodeId : FIRST_THREE) {
      assertFails(
          ErrorCode.NOT_FOUND,
          "node 4 was removed",
          () -> cluster.callNode(4, new ProposeNodeAddress(nodeId, getNewAddress(nodeId))));
    }

    assertThat(cluster.callNode(4, new GetRouting()).nodes())
        .extracting(Routing.NodeAddress::address)
        .containsExactly("node-1:7000", "node-2:7000", "node-3:7000");
  }

  @Test
  void copyOfRemovedNodeLeadsNoClientToTheOriginal() {
    TestCluster cluster = TestCluster.createHealthy(4, PARTITION_COUNT);
    removeNode(cluster, 4);
    cluster.kill(4);

    startAtNewAddress(cluster, 4);
    cluster.events.runFor(5_000);

    List<Request<?>> requests =
        List.of(new GetRouting(), new GetClusterStatus(), new ProceedWithout(1, false));
    for (Request<?> request : requests) {
      assertFails(
          ErrorCode.NOT_INITIALIZED, "node 4 was removed", () -> cluster.callNode(4, request));
    }
  }

  @Test
  void addressesTakeEffectWithTheLastProposalAlthoughOneDiskLacksANode() {
    TestCluster cluster = TestCluster.createHealthy(3, PARTITION_COUNT);
    cluster.kill(1);
    cluster.start(4);
    cluster.events.runFor(5_000);
    cluster.callCatalog(new AddNodes(List.of(TestCluster.getSpec(4))));
    cluster.events.runFor(10_000);
    List.of(2, 3, 4).forEach(cluster::kill);
    List.of(1, 2, 3, 4).forEach(nodeId -> startAtNewAddress(cluster, nodeId));

    FIRST_THREE.forEach(nodeId -> proposeAddress(cluster, nodeId, List.of(1, 2, 3, 4)));

    for (int nodeId : List.of(2, 3, 4)) {
      assertThat(cluster.callNode(nodeId, new GetNodeStatus()).registeredAddress())
          .isEqualTo(TestCluster.getSpec(nodeId).address());
    }
    proposeAddress(cluster, 4, List.of(2, 3, 4));
    assertHealthyAtNewAddresses(cluster, 4);
  }

  @Test
  void nodeWhoseDiskListsARemovedNodeJoinsTheMovedCluster() {
    TestCluster cluster = TestCluster.createHealthy(5, PARTITION_COUNT);
    cluster.kill(3);
    cluster.events.runFor(5_000);
    cluster.callCatalog(new RemoveNodes(List.of(5)));
    cluster.waitUntil(status -> status.members().size() == 4);
    cluster.events.runFor(1_000);
    List.of(1, 2, 4, 5).forEach(cluster::kill);
    List<Integer> memberIds = List.of(1, 2, 3, 4);
    memberIds.forEach(nodeId -> startAtNewAddress(cluster, nodeId));

    memberIds.forEach(nodeId -> proposeAddress(cluster, nodeId, memberIds));

    assertHealthyAtNewAddresses(cluster, 4);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void nodeThatStartsAfterTheProposalsJoinsTheMovedCluster(int lateId) {
    TestCluster cluster = TestCluster.createHealthy(4, PARTITION_COUNT);
    List<Integer> memberIds = List.of(1, 2, 3, 4);
    List<Integer> earlyIds = memberIds.stream().filter(nodeId -> nodeId != lateId).toList();
    cluster.events.runFor(3_000);
    memberIds.forEach(cluster::kill);
    earlyIds.forEach(nodeId -> startAtNewAddress(cluster, nodeId));
    memberIds.forEach(nodeId -> proposeAddress(cluster, nodeId, earlyIds));

    startAtNewAddress(cluster, lateId);

    assertHealthyAtNewAddresses(cluster, 4);
  }

  @Test
  void movedNodeContactsNoPeerUntilItsAddressIsRegistered() {
    TestCluster cluster = TestCluster.createHealthy(3, PARTITION_COUNT);
    cluster.kill(3);

    startAtNewAddress(cluster, 3);
    cluster.events.runFor(10_000);

    assertThat(cluster.findProcess(3).contactedPeerIds).isEmpty();
    cluster.callCatalog(new SetNodeAddress(3, getNewAddress(3)));
    cluster.waitUntilHealthy();
  }

  @Test
  void oldDisksAreDetectedAfterTheClusterHasMoved() {
    TestCluster cluster = TestCluster.createHealthy(3, PARTITION_COUNT);
    cluster.events.runFor(3_000);
    List<SimulatedDisk.Copy> oldDisks =
        List.of(cluster.getDisk(1).copy(), cluster.getDisk(2).copy());
    cluster.callCatalog(new CreateTenant("witnessed"));
    cluster.events.runFor(3_000);
    cluster.kill(3);
    cluster.callCatalog(new CreateTenant("last"));
    List.of(1, 2).forEach(cluster::kill);
    List.of(1, 2).forEach(nodeId -> cluster.getDisk(nodeId).restore(oldDisks.get(nodeId - 1)));
    FIRST_THREE.forEach(nodeId -> startAtNewAddress(cluster, nodeId));

    FIRST_THREE.forEach(nodeId -> proposeAddress(cluster, nodeId, FIRST_THREE));
    cluster.events.runFor(20_000);

    ClusterStatus status = cluster.waitUntil(_ -> true);
    assertThat(status.leaderIdsByGroup()).containsOnly(0);
    assertThat(status.blockers())
        .extracting(ClusterStatus.Blocker::command)
        .containsOnly("pawl cluster proceed-without 1 2 --accept-data-loss");
  }

  private static void removeNode(TestCluster cluster, int nodeId) {
    cluster.callCatalog(new RemoveNodes(List.of(nodeId)));
    cluster.waitUntil(
        status -> status.members().stream().noneMatch(member -> member.spec().id() == nodeId));
    cluster.events.runFor(3_000);
  }

  private static String getNewAddress(int nodeId) {
    return "copy-" + nodeId + ":7000";
  }

  private static void startAtNewAddress(TestCluster cluster, int nodeId) {
    cluster.addressesByNode.put(nodeId, getNewAddress(nodeId));
    cluster.start(nodeId);
  }

  private static void proposeAddress(TestCluster cluster, int nodeId, List<Integer> receiverIds) {
    for (int receiverId : receiverIds) {
      cluster.callNode(receiverId, new ProposeNodeAddress(nodeId, getNewAddress(nodeId)));
    }
    cluster.events.runFor(3_000);
  }

  private static void assertHealthyAtNewAddresses(TestCluster cluster, int nodeCount) {
    cluster.events.runFor(10_000);
    assertThat(cluster.waitUntilHealthy().members())
        .hasSize(nodeCount)
        .allMatch(member -> member.spec().address().equals(getNewAddress(member.spec().id())));
  }
}
