package dev.pawl.server.core;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.pawl.protocol.CatalogRequest.AddNodes;
import dev.pawl.protocol.CatalogRequest.CreateTenant;
import dev.pawl.protocol.ClusterStatus;
import dev.pawl.protocol.ClusterStatus.Blocker;
import dev.pawl.protocol.ClusterStatus.DiskAge;
import dev.pawl.protocol.ClusterStatus.Member;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.NodeRequest.GetNodeStatus;
import dev.pawl.protocol.NodeRequest.GetRouting;
import dev.pawl.protocol.NodeRequest.InitCluster;
import dev.pawl.protocol.NodeRequest.ProceedWithout;
import dev.pawl.protocol.NodeStatus;
import dev.pawl.protocol.Principal;
import dev.pawl.storage.simulated.SimulatedDisk;
import dev.pawl.testing.ExpectedFailure;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Which groups continue beside a dead node, and what the status says of the others. */
@Tag("slow")
class AvailabilityTest {
  private static final int PARTITION_COUNT = 12;
  private static final String EMPTY_MODULE =
      "(module (memory (export \"memory\") 1) (func (export \"on_message\")))";

  @Test
  void statusNamesTheRemedyForAPartitionWhoseNodesAreAllDown() {
    TestCluster cluster = TestCluster.createHealthy(7, 1);
    List<Integer> hostIds = cluster.findProcess(1).node.getCatalog().getAssignment(1).getHostIds();
    hostIds.forEach(cluster::kill);

    ClusterStatus status =
        cluster.waitUntil(it -> it.problems().toString().contains("all their replicas on nodes"));
    assertThat(status.problems().toString())
        .contains(hostIds.stream().sorted().toList().toString(), "empty data directories");
  }

  @Test
  void statusNamesTheCommandThatReplacesOneOfTwoVoters() {
    TestCluster cluster = TestCluster.createHealthy(3, PARTITION_COUNT);
    cluster.kill(3);
    cluster.waitUntil(status -> status.demotedReplicaCount() == PARTITION_COUNT + 1);
    cluster.kill(2);
    assertThat(waitForBlockers(cluster))
        .extracting(Blocker::command)
        .containsOnly("pawl cluster proceed-without 2 3 --accept-data-loss");

    cluster.start(3);
    assertThat(waitForBlockers(cluster))
        .singleElement()
        .satisfies(
            blocker -> {
              assertThat(blocker.command())
                  .isEqualTo("pawl cluster proceed-without 2 --accept-data-loss");
              assertThat(blocker.groupIds()).hasSize(PARTITION_COUNT + 1);
            });
    TestCluster.assertFails(
        ErrorCode.INVALID_ARGUMENT,
        "no group can continue without nodes [2] unless their loss is accepted",
        () -> cluster.callNode(1, new ProceedWithout(2, false)));
    cluster.callNode(1, new ProceedWithout(2, true));

    cluster.waitUntil(status -> status.hasEveryPartitionLeader() && status.blockers().isEmpty());
    cluster.start(2);
    cluster.waitUntilHealthy();
  }

  @Test
  void restartedVotersInviteTheDemotedNodeBackAfterItHasLostItsDisk() {
    TestCluster cluster = TestCluster.createHealthy(3, PARTITION_COUNT);
    cluster.wipe(3);
    cluster.waitUntil(status -> status.demotedReplicaCount() == PARTITION_COUNT + 1);
    List.of(1, 2).forEach(cluster::kill);

    List.of(1, 2, 3).forEach(cluster::start);

    assertThat(cluster.waitUntilHealthy().demotedReplicaCount()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"6, 1", "6, 6", "9, 2", "9, 9"})
  void groupsWithNoReplicaOnTheMissingNodeResumeAfterAPowerLoss(int nodeCount, int missingId) {
    TestCluster cluster = TestCluster.createHealthy(nodeCount, PARTITION_COUNT);
    List<List<Integer>> replicaIds = cluster.callNode(1, new GetRouting()).replicaIdsByGroup();
    List<Integer> affectedIds =
        IntStream.rangeClosed(1, PARTITION_COUNT)
            .filter(partition -> replicaIds.get(partition).contains(missingId))
            .boxed()
            .toList();
    assertThat(affectedIds).hasSizeBetween(1, PARTITION_COUNT - 1);

    restartAllExcept(cluster, nodeCount, missingId);

    assertThat(waitForBlockers(cluster))
        .extracting(Blocker::nodeId, Blocker::groupIds, Blocker::needsAcceptedLoss)
        .containsExactly(tuple(missingId, affectedIds, false));
    List<Integer> leaderIds = cluster.waitUntil(_ -> true).leaderIdsByGroup();
    assertThat(IntStream.rangeClosed(0, PARTITION_COUNT).filter(id -> leaderIds.get(id) == 0))
        .containsExactlyElementsOf(affectedIds);
    cluster.callNode(3, new ProceedWithout(missingId, false));
    cluster.waitUntil(ClusterStatus::hasEveryPartitionLeader);
  }

  @Test
  void catalogWaitsForTwoMissingLearnersAndTheStatusCountsEveryGroup() {
    TestCluster cluster = TestCluster.createHealthy(9, PARTITION_COUNT);

    restartAllExcept(cluster, 9, 8, 9);

    assertThat(waitForBlockers(cluster))
        .hasSize(2)
        .allSatisfy(blocker -> assertThat(blocker.groupIds()).hasSize(PARTITION_COUNT + 1));
  }

  @Test
  void overrideNeedsAnAcceptedLossIfADiskIsOlderThanItsPeersHaveSeen() {
    TestCluster cluster = TestCluster.createHealthy(3, PARTITION_COUNT);
    SimulatedDisk.Copy oldDisk = copyDiskAndWriteMore(cluster, 2);
    List.of(1, 2, 3).forEach(cluster::kill);
    cluster.getDisk(2).restore(oldDisk);
    List.of(1, 2).forEach(cluster::start);
    cluster.events.runFor(30_000);
    cluster.kill(2);
    cluster.start(2);

    assertThat(waitForBlockers(cluster))
        .extracting(Blocker::command)
        .containsOnly("pawl cluster proceed-without 2 3 --accept-data-loss");
    List<Member> members = cluster.waitUntil(_ -> true).members();
    assertThat(members.get(0).diskAge()).isEqualTo(new DiskAge(0, false));
    assertThat(members.get(1).diskAge().lagMillis()).isBetween(10_000L, 20_000L);
    TestCluster.assertFails(
        ErrorCode.INVALID_ARGUMENT,
        "disks of nodes [2] are older",
        () -> cluster.callNode(1, new ProceedWithout(3, false)));

    cluster.callNode(1, new ProceedWithout(List.of(2, 3), true));
    cluster.waitUntil(ClusterStatus::hasEveryPartitionLeader);
  }

  @Test
  void diskThatHasRecoveredIsNoLongerOldEvenIfTheClocksWereSetBack() {
    TestCluster cluster = TestCluster.createHealthy(3, PARTITION_COUNT);
    SimulatedDisk.Copy oldDisk = copyDiskAndWriteMore(cluster, 2);
    cluster.kill(2);
    cluster.getDisk(2).restore(oldDisk);
    cluster.events.setWallClockBack(3_600_000);
    cluster.start(2);
    cluster.waitUntilHealthy();
    cluster.events.runFor(5_000);

    restartAllExcept(cluster, 3, 3);

    assertThat(waitForBlockers(cluster))
        .extracting(Blocker::command)
        .containsExactly("pawl cluster proceed-without 3");
  }

  @Test
  void statusListsHungDisksAndLeadersThatCannotCommit() {
    TestCluster cluster = TestCluster.createHealthy(3, 2);
    int leaderId = cluster.getCatalogLeaderId();
    List.of(1, 2, 3).forEach(nodeId -> cluster.getDisk(nodeId).setHung(true));
    var answer = cluster.submit(leaderId, Principal.OPERATOR, new CreateTenant("acme"));
    cluster.events.runFor(7_000);

    ClusterStatus status = cluster.waitUntil(_ -> true);
    assertThat(status.getCatalogLeaderId()).isZero();
    assertThat(status.problems())
        .contains(
            "The disk of node 2 does not complete its writes.",
            "1 groups refuse requests, because their leaders cannot commit.");
    assertThat(answer).isCompletedExceptionally();

    List.of(1, 2, 3).forEach(nodeId -> cluster.getDisk(nodeId).setHung(false));
    cluster.waitUntilHealthy();
    cluster.callCatalog(new CreateTenant("later"));
  }

  /** From cluster version 4, a cluster of this size demotes late, and restarts are proven. */
  @ParameterizedTest
  @CsvSource({"3", "4"})
  void nodeThatDiesDuringMovesLetsAnotherRestart(int clusterVersion) {
    for (int elapsedMillis = 0; elapsedMillis <= 600; elapsedMillis += 100) {
      TestCluster cluster = new TestCluster(0);
      for (int nodeId = 1; nodeId <= 4; nodeId++) {
        cluster.maxClusterVersionsByNode.put(nodeId, clusterVersion);
        cluster.start(nodeId);
      }
      cluster.callNode(1, TestCluster.createInit(PARTITION_COUNT, 1, 2, 3));
      cluster.waitUntilHealthy();
      cluster.callCatalog(new AddNodes(List.of(TestCluster.getSpec(4))));
      while (cluster.callNode(4, new GetNodeStatus()).groupIds().size() < 2) {
        cluster.events.runFor(10);
      }
      cluster.events.runFor(elapsedMillis);
      cluster.kill(3);
      cluster.events.runFor(8_000);
      cluster.killProcess(2);
      cluster.start(2);
      cluster.events.runFor(8_000);

      ClusterStatus status = cluster.waitUntil(_ -> true);
      assertThat(status.leaderIdsByGroup())
          .as("after a death at %d ms", elapsedMillis)
          .doesNotContain(0);
      // A new replica's poll waits for the dead node until that is demoted.
      cluster.events.runFor(clusterVersion == 3 ? 0 : 40_000);
      assertThat(cluster.waitUntil(_ -> true).blockers())
          .as("blockers after a death at %d ms", elapsedMillis)
          .isEmpty();
    }
  }

  @Test
  void catalogOfSixNodesThatWereStoppedInTurnResumesWithoutTheFirst() {
    TestCluster cluster = TestCluster.createHealthy(6, 2);
    cluster.events.runFor(3_000);
    for (int nodeId = 1; nodeId <= 6; nodeId++) {
      stopAsPlanned(cluster, nodeId);
      cluster.events.runFor(1_000);
    }

    IntStream.rangeClosed(2, 6).forEach(cluster::start);

    assertThat(cluster.getCatalogLeaderId()).isBetween(2, 6);
  }

  @Test
  void catalogOfSixNodesSurvivesARestartAfterTwoPlannedStops() {
    TestCluster cluster = TestCluster.createHealthy(6, 2);
    cluster.events.runFor(3_000);
    List.of(5, 6).forEach(nodeId -> stopAsPlanned(cluster, nodeId));
    cluster.events.runFor(3_000);

    stopAsPlanned(cluster, 1);
    cluster.start(1);
    cluster.events.runFor(10_000);

    assertThat(cluster.callCatalog(new CreateTenant("acme")).name()).isEqualTo("acme");
  }

  @Test
  void catalogOfSixNodesSurvivesTwoCrashesAfterAPlannedStop() {
    TestCluster cluster = TestCluster.createHealthy(6, 2);
    cluster.events.runFor(3_000);
    stopAsPlanned(cluster, 4);
    cluster.events.runFor(3_000);

    List.of(5, 6).forEach(cluster::kill);
    cluster.events.runFor(10_000);

    assertThat(cluster.callCatalog(new CreateTenant("acme")).name()).isEqualTo("acme");
  }

  @Test
  void sixVotersOfAMixedClusterDemoteAStoppingNodeBeforeItExits() {
    TestCluster cluster = new TestCluster(5);
    cluster.maxClusterVersionsByNode.put(6, 2);
    cluster.start(6);
    cluster.callNode(1, TestCluster.createInit(2, 1, 2, 3, 4, 5, 6));
    cluster.waitUntilHealthy();
    cluster.events.runFor(3_000);

    stopAsPlanned(cluster, 6);

    assertThat(cluster.waitUntil(_ -> true).demotedReplicaCount())
        .as("demoted replicas, of the catalog and of one partition")
        .isEqualTo(2);
  }

  @Test
  void catalogOfSixNodesThatWereStoppedSlowlyResumesWithoutTheFirst() {
    checkCatalogResumesAfterSlowStops(1, true);
  }

  @ParameterizedTest
  @CsvSource({"1", "3", "6"})
  void catalogOfSixProcessesThatWereStoppedSlowlyResumesWithoutAny(int missingId) {
    checkCatalogResumesAfterSlowStops(missingId, false);
  }

  @Test
  @ExpectedFailure(value = "history/04", message = "catalog leader without node 6")
  void catalogOfSixNodesThatWereStoppedSlowlyResumesWithoutTheLast() {
    checkCatalogResumesAfterSlowStops(6, true);
  }

  private static void checkCatalogResumesAfterSlowStops(int missingId, boolean reboots) {
    TestCluster cluster = TestCluster.createHealthy(6, 2);
    for (int nodeId = 1; nodeId <= 6; nodeId++) {
      cluster.events.runFor(5_000);
      stopProcessAsPlanned(cluster, nodeId);
      if (reboots) {
        cluster.getDisk(nodeId).crash();
      }
    }

    IntStream.rangeClosed(1, 6).filter(nodeId -> nodeId != missingId).forEach(cluster::start);
    cluster.events.runFor(30_000);

    assertThat(cluster.waitUntil(_ -> true).getCatalogLeaderId())
        .as("catalog leader without node %d", missingId)
        .isPositive();
  }

  @Test
  void catalogOfSixNodesSurvivesARestartImmediatelyAfterTwoPlannedStops() {
    TestCluster cluster = TestCluster.createHealthy(6, 2);
    cluster.events.runFor(3_000);

    List.of(5, 6, 1).forEach(nodeId -> stopAsPlanned(cluster, nodeId));
    cluster.start(1);
    cluster.events.runFor(30_000);

    assertThat(cluster.waitUntil(_ -> true).getCatalogLeaderId())
        .as("catalog leader after the restart")
        .isPositive();
  }

  @Test
  void catalogOfSixNodesInUnevenZonesResumesWithoutOne() {
    checkCatalogResumesInUnevenZones(4, true);
  }

  @Test
  void catalogOfSixProcessesInUnevenZonesResumesWithoutAVoter() {
    checkCatalogResumesInUnevenZones(6, false);
  }

  @Test
  @ExpectedFailure(value = "replication3/06", message = "catalog leader without node 6")
  void catalogOfSixNodesInUnevenZonesResumesWithoutAVoter() {
    checkCatalogResumesInUnevenZones(6, true);
  }

  private static void checkCatalogResumesInUnevenZones(int missingId, boolean reboots) {
    TestCluster cluster = new TestCluster(0);
    cluster.zonesByNode.putAll(Map.of(1, "a", 2, "a", 3, "a", 4, "a", 5, "b", 6, "c"));
    IntStream.rangeClosed(1, 6).forEach(cluster::start);
    cluster.callNode(
        1,
        new InitCluster(
            IntStream.rangeClosed(1, 6).mapToObj(cluster::getSpecWithZone).toList(),
            PARTITION_COUNT));
    cluster.waitUntilHealthy();

    cluster.events.runFor(2_000);
    IntStream.rangeClosed(1, 6).forEach(reboots ? cluster::kill : cluster::killProcess);
    IntStream.rangeClosed(1, 6).filter(nodeId -> nodeId != missingId).forEach(cluster::start);
    cluster.events.runFor(30_000);

    assertThat(cluster.waitUntil(_ -> true).getCatalogLeaderId())
        .as("catalog leader without node %d", missingId)
        .isPositive();
  }

  @Test
  void groupsContinueIfOneNodeDiesAfterAnotherWasBrieflyCutOff() {
    TestCluster cluster = TestCluster.createHealthy(3, 1);
    cluster.isolate(List.of(3));
    cluster.events.runFor(4_000);
    cluster.kill(2);
    cluster.heal();
    cluster.events.runFor(30_000);

    assertThat(cluster.waitUntil(_ -> true).leaderIdsByGroup())
        .isNotEmpty()
        .as("leaders beside the dead node")
        .doesNotContain(0);
  }

  @Test
  void nodeWithAnExpiredCertificateStillVotes() {
    TestCluster cluster = TestCluster.createHealthy(3, PARTITION_COUNT);
    cluster.events.runFor(3_000);
    assertThat(cluster.waitUntil(_ -> true).leaderIdsByGroup()).contains(3);
    cluster.findProcess(3).node.setCertificateExpired(true);
    cluster.events.runFor(12_000);
    assertThat(cluster.waitUntil(_ -> true).leaderIdsByGroup()).containsOnly(1, 2);

    cluster.kill(2);
    cluster.events.runFor(30_000);

    assertThat(cluster.waitUntil(_ -> true).leaderIdsByGroup())
        .as("leaders beside the expired node")
        .containsOnly(1);
  }

  @Test
  void twoNodesRestartInTurnBesideAnExpiredCertificate() {
    TestCluster cluster = TestCluster.createHealthy(3, PARTITION_COUNT);
    TestStream stream = new TestStream(cluster, "acme", "events", EMPTY_MODULE);
    expireCertificateOfNode3(cluster);

    for (int nodeId : List.of(2, 1)) {
      restartBesideNode3(cluster, nodeId);

      NodeStatus status = cluster.callNode(nodeId, new GetNodeStatus());
      assertThat(status.groupIds()).hasSize(PARTITION_COUNT + 1);
      assertThat(status.recoveringGroupIds()).as("recovering on node %d", nodeId).isEmpty();
    }

    assertThat(cluster.waitUntil(_ -> true).leaderIdsByGroup())
        .as("leaders after both restarts")
        .isNotEmpty()
        .doesNotContain(0);
    cluster.callCatalog(new CreateTenant("other"));
    List<String> keys = IntStream.range(0, 200).mapToObj(index -> "key-" + index).toList();
    assertThat(keys.stream().map(stream::getPartition).distinct()).hasSize(PARTITION_COUNT);
    assertThat(stream.sendMessages(0, keys, "payload")).isEqualTo(keys.size());
  }

  @Test
  @ExpectedFailure(value = "loss9/02", message = "leaders after the crash")
  void groupsRecoverFromARebootBesideARunningNodeWithAnExpiredCertificate() {
    TestCluster cluster = crashNode1BesideAnExpiredCertificate();

    cluster.events.runFor(20_000);

    assertThat(cluster.waitUntil(_ -> true).leaderIdsByGroup())
        .isNotEmpty()
        .as("leaders after the crash")
        .doesNotContain(0);
  }

  @Test
  void groupsRecoverFromACrashBesideARunningNodeWithAnExpiredCertificate() {
    TestCluster cluster = TestCluster.createHealthy(3, PARTITION_COUNT);
    expireCertificateOfNode3(cluster);
    restartBesideNode3(cluster, 2);

    cluster.killProcess(1);
    cluster.cutDirection(1, 3);
    cluster.start(1);
    cluster.events.runFor(5_000);

    assertThat(cluster.waitUntil(_ -> true).leaderIdsByGroup())
        .isNotEmpty()
        .as("leaders after the crash")
        .doesNotContain(0);
  }

  @ParameterizedTest
  @CsvSource({"1", "2"})
  void overrideIsRefusedForARunningNodeWithAnExpiredCertificate(int commandNodeId) {
    TestCluster cluster = crashNode1BesideAnExpiredCertificate();

    TestCluster.assertFails(
        ErrorCode.INVALID_ARGUMENT,
        "still send to it",
        () -> cluster.callNode(commandNodeId, new ProceedWithout(3, false)));
  }

  @ParameterizedTest
  @CsvSource({"false", "true"})
  void overrideIsRefusedForANodeThatSendsOnlyToAnotherNode(boolean acceptsDataLoss) {
    TestCluster cluster = crashNode1BesideAnExpiredCertificate();
    cluster.cutDirection(3, 1);
    cluster.events.runFor(5_000);

    TestCluster.assertFails(
        ErrorCode.INVALID_ARGUMENT,
        "still send to",
        () -> cluster.callNode(1, new ProceedWithout(3, acceptsDataLoss)));
  }

  @Test
  void overrideEndsTheWaitForAStoppedNodeWithAnExpiredCertificate() {
    TestCluster cluster = crashNode1BesideAnExpiredCertificate();
    cluster.kill(3);

    cluster.callNode(2, new ProceedWithout(3, false));
    cluster.events.runFor(20_000);

    assertThat(cluster.waitUntil(_ -> true).leaderIdsByGroup()).isNotEmpty().doesNotContain(0);
  }

  @Test
  void nodeBehindTheClusterEpochHandsOverItsLeaderships() {
    TestCluster cluster = TestCluster.createHealthy(3, PARTITION_COUNT);
    cluster.events.runFor(3_000);
    assertThat(cluster.waitUntil(_ -> true).leaderIdsByGroup()).contains(3);

    // Only this node is fenced, as if its peers had the version already.
    cluster.findProcess(3).node.getFence().recordVersion(1_000);
    cluster.events.runFor(10_000);

    assertThat(cluster.waitUntil(_ -> true).leaderIdsByGroup()).containsOnly(1, 2);
  }

  private static void expireCertificateOfNode3(TestCluster cluster) {
    cluster.events.runFor(3_000);
    cluster.findProcess(3).node.setCertificateExpired(true);
    cluster.events.runFor(12_000);
  }

  private static void restartBesideNode3(TestCluster cluster, int nodeId) {
    // A process exits after 13 s, even if it still awaits the promotion of the expired node.
    var _ = cluster.findProcess(nodeId).node.prepareStop();
    cluster.events.runFor(13_000);
    crashAndRestartBesideNode3(cluster, nodeId);
  }

  /** A new process cannot connect to a node whose certificate has expired. */
  private static void crashAndRestartBesideNode3(TestCluster cluster, int nodeId) {
    cluster.kill(nodeId);
    cluster.cutDirection(nodeId, 3);
    cluster.start(nodeId);
    cluster.events.runFor(15_000);
  }

  private static TestCluster crashNode1BesideAnExpiredCertificate() {
    TestCluster cluster = TestCluster.createHealthy(3, PARTITION_COUNT);
    expireCertificateOfNode3(cluster);
    restartBesideNode3(cluster, 2);
    crashAndRestartBesideNode3(cluster, 1);
    return cluster;
  }

  private static void stopAsPlanned(TestCluster cluster, int nodeId) {
    stopProcessAsPlanned(cluster, nodeId);
    cluster.getDisk(nodeId).crash();
  }

  private static void stopProcessAsPlanned(TestCluster cluster, int nodeId) {
    cluster.events.runUntil(cluster.findProcess(nodeId).node.prepareStop()::isDone, 13_000);
    cluster.killProcess(nodeId);
  }

  private static SimulatedDisk.Copy copyDiskAndWriteMore(TestCluster cluster, int nodeId) {
    cluster.events.runFor(3_000);
    SimulatedDisk.Copy copy = cluster.getDisk(nodeId).copy();
    cluster.events.runFor(10_000);
    cluster.callCatalog(new CreateTenant("acme"));
    cluster.events.runFor(3_000);
    return copy;
  }

  private static void restartAllExcept(TestCluster cluster, int nodeCount, Integer... missingIds) {
    cluster.events.runFor(2_000);
    IntStream.rangeClosed(1, nodeCount).forEach(cluster::kill);
    IntStream.rangeClosed(1, nodeCount)
        .filter(nodeId -> !List.of(missingIds).contains(nodeId))
        .forEach(cluster::start);
  }

  private static List<Blocker> waitForBlockers(TestCluster cluster) {
    cluster.events.runFor(5_000);
    ClusterStatus status = cluster.waitUntil(it -> !it.blockers().isEmpty());
    return status.blockers();
  }
}
