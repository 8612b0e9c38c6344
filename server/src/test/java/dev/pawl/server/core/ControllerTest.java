package dev.pawl.server.core;

import static dev.pawl.server.core.TestCluster.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.protocol.CatalogRequest.AddNodes;
import dev.pawl.protocol.CatalogRequest.CreateSubscription;
import dev.pawl.protocol.CatalogRequest.CreateTenant;
import dev.pawl.protocol.CatalogRequest.DrainNodes;
import dev.pawl.protocol.CatalogRequest.ListTenants;
import dev.pawl.protocol.CatalogRequest.RemoveNodes;
import dev.pawl.protocol.ClusterStatus;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.NodeRequest.GetClusterStatus;
import dev.pawl.protocol.NodeRequest.GetRouting;
import dev.pawl.protocol.NodeRequest.ProceedWithout;
import dev.pawl.protocol.PartitionRequest;
import dev.pawl.protocol.Principal;
import dev.pawl.protocol.Routing;
import dev.pawl.protocol.frames.Frames;
import dev.pawl.protocol.wire.WireWriter;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Tag("slow")
class ControllerTest {
  private static final int PARTITION_COUNT = 60;

  @Test
  void replacesTheReplicasAndSeatOfADeadCatalogLeader() {
    TestCluster cluster = TestCluster.createHealthy(6, PARTITION_COUNT);
    int deadId = cluster.getCatalogLeaderId();
    long killTimeMillis = cluster.events.getEpochMillis();

    cluster.kill(deadId);
    ClusterStatus status =
        cluster.waitUntil(
            polled -> polled.isEveryReplicaNormal() && polled.movingPartitionCount() == 0);

    assertThat(cluster.events.getEpochMillis() - killTimeMillis).isLessThan(60_000);
    assertThat(status.members())
        .filteredOn(ClusterStatus.Member::isUp)
        .hasSize(5)
        .allMatch(ClusterStatus.Member::isCatalogVoter);
    cluster.waitUntil(polled -> isBalanced(polled, 5));

    cluster.start(deadId);
    cluster.waitUntil(polled -> isBalanced(polled, 6));
  }

  @ParameterizedTest
  @CsvSource({"5, 2, false", "5, 2, true", "6, 3, false", "6, 3, true"})
  void rebuildsGroupsThatLostAMajorityAfterTheOverride(
      int nodeCount, int lostCount, boolean restartsSurvivors) {
    TestCluster cluster = TestCluster.createHealthy(nodeCount, 6);
    cluster.callCatalog(new CreateTenant("acme"));
    cluster.events.runFor(2_000);
    List<List<Integer>> layout = cluster.callNode(1, new GetRouting()).replicaIdsByGroup();
    List<Integer> lostIds = findLostIds(layout, lostCount);
    lostIds.forEach(cluster::kill);
    List<Integer> survivorIds =
        IntStream.rangeClosed(1, nodeCount).filter(id -> !lostIds.contains(id)).boxed().toList();
    if (restartsSurvivors) {
      survivorIds.forEach(cluster::kill);
      survivorIds.forEach(cluster::start);
    }
    cluster.events.runFor(60_000);
    assertThat(cluster.callNode(survivorIds.getFirst(), new GetClusterStatus()).problems())
        .anyMatch(problem -> problem.contains("--accept-data-loss"));

    lostIds.forEach(id -> cluster.callNode(survivorIds.getFirst(), new ProceedWithout(id, true)));

    cluster.waitUntil(ClusterStatus::hasEveryPartitionLeader);
    ClusterStatus status =
        cluster.waitUntil(
            polled -> polled.isEveryReplicaNormal() && polled.movingPartitionCount() == 0);
    assertThat(status.members())
        .filteredOn(ClusterStatus.Member::isUp)
        .allMatch(member -> member.replicaCount() == 6 && member.isCatalogVoter());
    assertThat(cluster.callCatalog(new ListTenants()).tenants()).hasSize(1);
  }

  @Test
  void replacesANodeWhoseDiskHangs() {
    TestCluster cluster = TestCluster.createHealthy(4, PARTITION_COUNT);

    cluster.getDisk(4).setHung(true);
    // Every partition logs this revision.
    var _ =
        cluster.submit(
            cluster.getCatalogLeaderId(),
            Principal.OPERATOR,
            new CreateSubscription(PartitionRequest.ALL_STREAMS, "all", false));

    ClusterStatus status =
        cluster.waitUntil(polled -> polled.members().get(3).assignedReplicaCount() == 0);
    assertThat(status.members().subList(0, 3))
        .allMatch(member -> member.replicaCount() == PARTITION_COUNT);
  }

  @Test
  void shortOutageMovesNothingAndLeadershipReturns() {
    TestCluster cluster = TestCluster.createHealthy(5, PARTITION_COUNT);
    cluster.waitUntil(status -> isBalanced(status, 5));
    Routing before = cluster.callNode(1, new GetRouting());

    cluster.kill(4);
    cluster.events.runFor(20_000);
    cluster.start(4);

    cluster.waitUntil(status -> isBalanced(status, 5));
    assertThat(cluster.callNode(1, new GetRouting()).replicaIdsByGroup())
        .isEqualTo(before.replicaIdsByGroup());
  }

  @Test
  void growsFromSixToTwelveNodesAndShrinksAgain() {
    TestCluster cluster = TestCluster.createHealthy(6, PARTITION_COUNT);
    for (int nodeId = 7; nodeId <= 12; nodeId++) {
      cluster.start(nodeId);
      cluster.callCatalog(new AddNodes(List.of(TestCluster.getSpec(nodeId))));
    }
    cluster.waitUntil(status -> isBalanced(status, 12));

    // The first six include every voter of the catalog.
    for (int nodeId = 1; nodeId <= 6; nodeId++) {
      cluster.callCatalog(new RemoveNodes(List.of(nodeId)));
    }
    cluster.waitUntil(status -> status.members().size() == 6);
    IntStream.rangeClosed(1, 6).forEach(cluster::kill);

    assertThat(cluster.waitUntil(status -> isBalanced(status, 6)).problems()).isEmpty();
    assertFails(
        ErrorCode.INVALID_ARGUMENT,
        "was removed",
        () -> cluster.callCatalog(new AddNodes(List.of(TestCluster.getSpec(1)))));
  }

  @Test
  void singleNodeGrowsToThreeReplicas() {
    TestCluster cluster = TestCluster.createHealthy(1, PARTITION_COUNT);
    assertFails(
        ErrorCode.UNAVAILABLE,
        "node 2",
        () -> cluster.callCatalog(new AddNodes(List.of(TestCluster.getSpec(2)))));

    for (int nodeId = 2; nodeId <= 3; nodeId++) {
      cluster.start(nodeId);
      cluster.callCatalog(new AddNodes(List.of(TestCluster.getSpec(nodeId))));
    }

    assertThat(cluster.waitUntil(status -> isBalanced(status, 3)).members())
        .allMatch(ClusterStatus.Member::isCatalogVoter);
    assertFails(
        ErrorCode.INVALID_ARGUMENT,
        "add a node first",
        () -> cluster.callCatalog(new DrainNodes(List.of(1), true)));
  }

  @Test
  void drainedNodeDeletesItsReplicasAndCanReturn() {
    TestCluster cluster = TestCluster.createHealthy(4, PARTITION_COUNT);

    cluster.callCatalog(new DrainNodes(List.of(2), true));
    cluster.waitUntil(
        status ->
            status.members().get(1).replicaCount() == 0
                && !status.members().get(1).isCatalogVoter());
    cluster.callCatalog(new DrainNodes(List.of(2), false));

    cluster.waitUntil(status -> isBalanced(status, 4));
  }

  @Test
  void moveContinuesWhenItsDestinationDies() {
    TestCluster cluster = TestCluster.createHealthy(5, PARTITION_COUNT);
    cluster.callCatalog(new DrainNodes(List.of(4), true));
    cluster.getDisk(5).setExtraLatencyNanos(TimeUnit.MILLISECONDS.toNanos(200));
    cluster.waitUntil(status -> status.movingPartitionCount() > 0);

    cluster.kill(5);

    cluster.waitUntil(
        status ->
            status.isEveryReplicaNormal()
                && status.members().subList(0, 3).stream()
                    .allMatch(member -> member.replicaCount() == PARTITION_COUNT));
  }

  @Test
  void busyPartitionsSpreadOverTheLeadersAndThenStay() {
    TestCluster cluster = TestCluster.createHealthy(3, PARTITION_COUNT);
    List<Integer> leaderIds = cluster.waitUntil(status -> isBalanced(status, 3)).leaderIdsByGroup();
    List<Integer> busyPartitions = listLedPartitions(leaderIds, 1);

    List<Integer> balancedIds = sendLoad(cluster, busyPartitions, 60);

    assertThat(busyPartitions.stream().filter(partition -> balancedIds.get(partition) == 1).count())
        .isBetween(3L, 5L);
    assertThat(sendLoad(cluster, busyPartitions, 120)).isEqualTo(balancedIds);
  }

  @Test
  void busyPartitionsSpreadWhileANodeIsDown() {
    TestCluster cluster = TestCluster.createHealthy(3, PARTITION_COUNT);
    List<Integer> leaderIds = cluster.waitUntil(status -> isBalanced(status, 3)).leaderIdsByGroup();
    List<Integer> busyPartitions = listLedPartitions(leaderIds, 1);
    cluster.kill(3);
    cluster.events.runFor(3_000);

    List<Integer> balancedIds = sendLoad(cluster, busyPartitions, 60);

    // The 48 idle partitions together weigh as much as three busy ones.
    assertThat(busyPartitions)
        .filteredOn(partition -> balancedIds.get(partition) == 1)
        .hasSizeBetween(5, 8);
    cluster.start(3);
    assertThat(sendLoad(cluster, busyPartitions, 60)).contains(3);
  }

  @Test
  void nodeTalksToFewPeersInALargeCluster() {
    TestCluster cluster = TestCluster.createHealthy(60, 240);
    cluster.events.runFor(3_000);

    // Its copysets, and the catalog's five voters.
    assertThat(cluster.findProcess(40).contactedPeerIds).hasSizeBetween(6, 16);
  }

  private static List<Integer> listLedPartitions(List<Integer> leaderIds, int nodeId) {
    return IntStream.rangeClosed(1, PARTITION_COUNT)
        .filter(partition -> leaderIds.get(partition) == nodeId)
        .limit(12)
        .boxed()
        .toList();
  }

  /** Sends about 1 MB a second to each partition, and returns the leaders at the end. */
  private static List<Integer> sendLoad(
      TestCluster cluster, List<Integer> partitions, int durationSeconds) {
    for (int second = 0; second < durationSeconds; second++) {
      List<Integer> leaderIds = cluster.waitUntil(ControllerTest::hasAllLeaders).leaderIdsByGroup();
      for (int partition : partitions) {
        // The engine refuses the frame's content, but its size counts as load.
        byte[] frame = new byte[cluster.random.nextInt(500_000, 1_500_000)];
        Arrays.fill(frame, (byte) -1);
        byte[] header =
            Frames.writeHeader(new WireWriter(), Frames.SEND, 1, partition).toByteArray();
        System.arraycopy(header, 0, frame, 0, header.length);
        cluster.await(cluster.submitFrame(leaderIds.get(partition), Principal.OPERATOR, frame));
      }
      cluster.events.runFor(1_000);
    }
    return cluster.waitUntil(ControllerTest::hasAllLeaders).leaderIdsByGroup();
  }

  private static boolean hasAllLeaders(ClusterStatus status) {
    return !status.leaderIdsByGroup().contains(0);
  }

  /** Returns voters of the catalog that hold two replicas of some partition, and three of none. */
  private static List<Integer> findLostIds(List<List<Integer>> layout, int lostCount) {
    List<Integer> voterIds = layout.getFirst();
    return IntStream.rangeClosed(0, voterIds.size() - lostCount)
        .mapToObj(index -> voterIds.subList(index, index + lostCount))
        .filter(
            ids ->
                layout.stream()
                        .skip(1)
                        .mapToLong(replicaIds -> replicaIds.stream().filter(ids::contains).count())
                        .max()
                        .orElseThrow()
                    == 2)
        .findFirst()
        .orElseThrow();
  }

  private static boolean isBalanced(ClusterStatus status, int upCount) {
    List<ClusterStatus.Member> members =
        status.members().stream().filter(ClusterStatus.Member::isUp).toList();
    return members.size() == upCount
        && status.isEveryReplicaNormal()
        && members.stream()
            .allMatch(
                member ->
                    member.replicaCount() == 3 * PARTITION_COUNT / upCount
                        && member.leaderCount() == PARTITION_COUNT / upCount);
  }
}
