package dev.pawl.server.core;

import static dev.pawl.server.core.TestCluster.assertFails;
import static dev.pawl.server.core.TestCluster.createInit;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pawl.protocol.CatalogRequest.CreateTenant;
import dev.pawl.protocol.CatalogRequest.ListTenants;
import dev.pawl.protocol.CatalogRequest.Tenant;
import dev.pawl.protocol.ClusterStatus;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.NodeRequest.GetClusterStatus;
import dev.pawl.protocol.NodeRequest.GetRouting;
import dev.pawl.protocol.NodeRequest.ProceedWithout;
import dev.pawl.protocol.NodeStatus;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.Principal;
import dev.pawl.replication.quorum.Role;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClusterBootstrapTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 7})
  void formsClusterFromAnyListedNode(int nodeCount) {
    TestCluster cluster = new TestCluster(nodeCount);
    assertFails(
        ErrorCode.NOT_INITIALIZED, "cluster init", () -> cluster.callNode(1, new GetRouting()));

    cluster.callNode(nodeCount, createInit(12, IntStream.rangeClosed(1, nodeCount).toArray()));

    ClusterStatus status = cluster.waitUntilHealthy();
    assertThat(status.members().stream().mapToInt(ClusterStatus.Member::replicaCount).sum())
        .isEqualTo(12 * Math.min(3, nodeCount));
    assertThat(status.members())
        .filteredOn(ClusterStatus.Member::isCatalogVoter)
        .hasSize(nodeCount >= 6 ? 6 : Math.min(3, nodeCount));
    assertThat(status.members())
        .allMatch(member -> member.usage().cpuNanos() == member.spec().id());
  }

  @Test
  void concurrentInitsCreateOneCluster() {
    TestCluster cluster = new TestCluster(3);
    var first = cluster.submit(2, Principal.OPERATOR, createInit(6, 1, 2, 3));
    var second = cluster.submit(3, Principal.OPERATOR, createInit(9, 1, 2, 3));

    cluster.await(first);

    assertThatThrownBy(() -> cluster.await(second)).isInstanceOf(PawlException.class);
    assertThat(cluster.waitUntilHealthy().getPartitionCount()).isEqualTo(6);
  }

  @Test
  void initIsRefusedUnlessEveryNodeAnswersWithTheSameLoopCount() {
    TestCluster cluster = new TestCluster(2);
    assertFails(ErrorCode.UNAVAILABLE, "node 3", () -> cluster.callNode(1, createInit(6, 1, 2, 3)));
    cluster.start(3, TestCluster.LOOP_COUNT + 1);
    assertFails(
        ErrorCode.INVALID_ARGUMENT, "loops", () -> cluster.callNode(1, createInit(6, 1, 2, 3)));
    assertFails(
        ErrorCode.INVALID_ARGUMENT,
        "partition count",
        () -> cluster.callNode(1, createInit(0, 1, 2)));
    assertFails(
        ErrorCode.INVALID_ARGUMENT,
        "id or address",
        () -> cluster.callNode(1, createInit(6, 1, 1)));
    assertThat(cluster.findProcess(1).node.getClusterId()).isEqualTo(NodeStatus.NO_CLUSTER);
  }

  @Test
  void secondInitIsRefusedOnAWipedNodeToo() {
    TestCluster cluster = TestCluster.createHealthy(3, 6);
    long clusterId = cluster.waitUntilHealthy().clusterId();
    assertFails(
        ErrorCode.ALREADY_EXISTS, "belongs", () -> cluster.callNode(2, createInit(6, 1, 2, 3)));

    cluster.wipe(1);
    cluster.start(1);

    assertFails(
        ErrorCode.ALREADY_EXISTS, "belongs", () -> cluster.callNode(1, createInit(6, 1, 2, 3)));
    assertThat(cluster.waitUntilHealthy().clusterId()).isEqualTo(clusterId);
  }

  @Test
  void wipedNodeThatFormsItsOwnClusterCountsAsDown() {
    TestCluster cluster = TestCluster.createHealthy(3, 6);
    cluster.callCatalog(new CreateTenant("acme"));
    cluster.wipe(3);
    cluster.start(3);

    cluster.callNode(3, createInit(6, 3));
    cluster.events.runFor(5_000);

    ClusterStatus status = cluster.waitUntil(ClusterStatus::hasEveryPartitionLeader);
    assertThat(status.problems()).containsExactly("Node 3 at node-3:7000 is down.");
    assertThat(cluster.callCatalog(new ListTenants()).tenants()).hasSize(1);
    assertThat(cluster.callNode(3, new ListTenants()).tenants()).isEmpty();
  }

  @Test
  void fullRestartWithOneEmptyDiskKeepsTheCatalog() {
    TestCluster cluster = TestCluster.createHealthy(3, 6);
    Tenant tenant = cluster.callCatalog(new CreateTenant("acme"));
    cluster.wipe(1);
    cluster.kill(2);
    cluster.kill(3);

    IntStream.rangeClosed(1, 3).forEach(cluster::start);

    cluster.waitUntilHealthy();
    assertThat(cluster.callCatalog(new ListTenants()).tenants()).containsExactly(tenant);
  }

  @Test
  void leaderThatHasCommittedNothingGetsBackAVoterWithAnEmptyDisk() {
    TestCluster cluster = TestCluster.createHealthy(3, 6);
    IntStream.rangeClosed(1, 3).forEach(cluster::kill);
    IntStream.rangeClosed(1, 3).forEach(cluster::start);
    IntPredicate isLeader =
        id ->
            cluster.findProcess(id).node.getLoop(0).getReplicaStatuses().stream()
                .anyMatch(status -> status.role() == Role.LEADER);
    cluster.events.runUntil(() -> IntStream.rangeClosed(1, 3).anyMatch(isLeader), 10_000);
    int[] followerIds = IntStream.rangeClosed(1, 3).filter(isLeader.negate()).toArray();

    cluster.wipe(followerIds[0]);
    cluster.kill(followerIds[1]);
    IntStream.of(followerIds).forEach(cluster::start);

    assertThat(cluster.waitUntilHealthy().members()).allMatch(member -> member.replicaCount() == 6);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 4})
  void partitionsStartAlthoughANodeDiesRightAfterInit(int deadId) {
    TestCluster cluster = new TestCluster(4);
    cluster.callNode(1, createInit(12, 1, 2, 3, 4));
    cluster.kill(deadId);

    cluster.waitUntil(ClusterStatus::hasEveryPartitionLeader);
    ClusterStatus status = cluster.waitUntil(ClusterStatus::isEveryReplicaNormal);

    assertThat(status.members())
        .filteredOn(ClusterStatus.Member::isUp)
        .hasSize(3)
        .allMatch(member -> member.replicaCount() == 12);
  }

  @Test
  void powerLossRightAfterInitIsSurvived() {
    TestCluster cluster = new TestCluster(6);
    cluster.callNode(1, createInit(12, 1, 2, 3, 4, 5, 6));

    IntStream.rangeClosed(1, 6).forEach(cluster::kill);
    IntStream.rangeClosed(1, 6).forEach(cluster::start);

    assertThat(cluster.waitUntilHealthy().members()).allMatch(member -> member.replicaCount() == 6);
  }

  @Test
  void wipedNodeReportsItsRecoveryOnlyOnceEveryReplicaIsRebuilt() {
    TestCluster cluster = TestCluster.createHealthy(3, 6);
    cluster.kill(2);
    cluster.wipe(3);
    cluster.start(3);
    List.of(1, 3).forEach(nodeId -> cluster.findProcess(nodeId).hasQuarantinedData = true);
    cluster.events.runFor(10_000);
    assertThat(cluster.findProcess(3).hasRecovered).isFalse();

    cluster.start(2);

    cluster.events.runUntil(() -> cluster.findProcess(3).hasRecovered, 10_000);
    assertThat(cluster.findProcess(1).hasRecovered).isFalse();
  }

  @Test
  void loopCountChangesWithAFullRestart() {
    TestCluster cluster = TestCluster.createHealthy(3, 6);
    cluster.callCatalog(new CreateTenant("acme"));
    for (int loopCount : new int[] {5, 2}) {
      List.of(1, 2).forEach(cluster::kill);
      cluster.wipe(3);
      List.of(1, 2, 3).forEach(nodeId -> cluster.start(nodeId, loopCount));
      cluster.waitUntilHealthy();
    }

    assertThat(cluster.callCatalog(new ListTenants()).tenants()).hasSize(1);
  }

  @Test
  void statusIsUsefulOnANodeThatHasNoCatalog() {
    TestCluster cluster = TestCluster.createHealthy(3, 6);
    cluster.kill(1);
    cluster.kill(2);
    cluster.wipe(3);
    cluster.start(2);
    cluster.start(3);
    cluster.events.runFor(5_000);

    ClusterStatus status = cluster.callNode(3, new GetClusterStatus());

    assertThat(cluster.findProcess(3).node.findDefinitions()).isNull();
    assertThat(status.blockers())
        .allMatch(it -> it.command().equals("pawl cluster proceed-without 1 3 --accept-data-loss"))
        .extracting(ClusterStatus.Blocker::nodeId)
        .containsExactly(1, 3);
  }

  @Test
  void statusNamesTheAwaitedNodeAndTheOverrideProceeds() {
    TestCluster cluster = TestCluster.createHealthy(3, 6);
    IntStream.rangeClosed(1, 3).forEach(cluster::kill);
    cluster.start(1);
    cluster.start(2);

    ClusterStatus status = cluster.waitUntil(polled -> !polled.blockers().isEmpty());

    assertThat(status.getCatalogLeaderId()).isZero();
    assertThat(status.hasEveryPartitionLeader()).isFalse();
    assertThat(status.blockers())
        .extracting(ClusterStatus.Blocker::command)
        .containsExactly("pawl cluster proceed-without 3");
    assertFails(
        ErrorCode.INVALID_ARGUMENT,
        "is up",
        () -> cluster.callNode(1, new ProceedWithout(2, false)));
    cluster.callNode(1, new ProceedWithout(3, false));
    cluster.waitUntil(
        polled -> polled.hasEveryPartitionLeader() && polled.getCatalogLeaderId() != 0);
  }
}
