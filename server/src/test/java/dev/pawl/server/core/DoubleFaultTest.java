package dev.pawl.server.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.protocol.ClusterStatus;
import dev.pawl.protocol.NodeRequest.GetClusterStatus;
import dev.pawl.protocol.NodeRequest.GetRouting;
import dev.pawl.protocol.NodeRequest.InitCluster;
import dev.pawl.replication.ReplicaStatus;
import dev.pawl.replication.quorum.Role;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Faults that leave every partition a majority, after which it continues with no operator. */
@Tag("slow")
class DoubleFaultTest {
  private static final int PARTITION_COUNT = 24;
  private static final long RESUMPTION_MILLIS = 5_000;
  private static final List<String> KEYS =
      IntStream.range(0, 300).mapToObj(index -> "key-" + index).toList();

  private final TestCluster cluster = new TestCluster(0);
  private TestStream stream;

  @ParameterizedTest
  @CsvSource({"3, 4000", "3, 25000", "4, 4000", "5, 4000", "6, 4000", "6, 40000"})
  void deathWhileAnotherNodeIsCutOff(int nodeCount, long outageMillis) {
    createCluster(nodeCount);
    cluster.isolate(List.of(nodeCount));
    cluster.events.runFor(outageMillis);

    cluster.kill(2);
    cluster.heal();

    checkEveryPartitionResumes();
  }

  @ParameterizedTest
  @CsvSource({"6, 4000", "9, 4000", "9, 40000"})
  void deathWhileAZoneIsCutOff(int nodeCount, long outageMillis) {
    createCluster(nodeCount);
    cluster.isolate(IntStream.rangeClosed(1, nodeCount).filter(id -> id % 3 == 0).boxed().toList());
    cluster.events.runFor(outageMillis);

    cluster.kill(2);
    cluster.events.runFor(3_000);
    cluster.heal();

    checkEveryPartitionResumes();
  }

  @ParameterizedTest
  @CsvSource({"3, false", "6, false", "6, true"})
  void deathDuringAPlannedRestart(int nodeCount, boolean reboots) {
    createCluster(nodeCount);
    stopAsPlanned(3, reboots);
    cluster.events.runFor(10_000);

    cluster.kill(2);
    cluster.start(3);

    checkEveryPartitionResumes();
  }

  @ParameterizedTest
  @CsvSource({"3, 1000", "3, 40000", "6, 1000", "6, 10000"})
  void twoCrashesBesideADeadNode(int nodeCount, long delayMillis) {
    createCluster(nodeCount);
    cluster.kill(2);
    cluster.events.runFor(delayMillis);

    List.of(1, 3).forEach(cluster::killProcess);
    cluster.events.runFor(2_000);
    List.of(1, 3).forEach(cluster::start);

    checkEveryPartitionResumes();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void plannedRebootOnThreeNodesFirstDemotesADeadOne(int nodeId) {
    createCluster(3);
    cluster.kill(2);

    stopAsPlanned(nodeId, true);
    cluster.start(nodeId);

    checkEveryPartitionResumes();
  }

  @Test
  void threeNodesDemoteNeitherAStoppedNodeNorOneThatIsSilentForUnder30Seconds() {
    createCluster(3);

    stopAsPlanned(3, false);
    cluster.events.runFor(25_000);
    assertThat(cluster.waitUntil(_ -> true).demotedReplicaCount()).isZero();
    cluster.events.runFor(6_000);

    // A new leader counts the silence from its election.
    assertThat(cluster.waitUntil(_ -> true).demotedReplicaCount()).isPositive();
    cluster.waitUntil(status -> status.demotedReplicaCount() == PARTITION_COUNT + 1);
  }

  @ParameterizedTest
  @CsvSource({"4, true", "6, true", "6, false"})
  void nodeThatOnlyTheCatalogsLeaderCannotHearIsUpAndKeepsItsReplicas(
      int nodeCount, boolean isSymmetric) {
    createCluster(nodeCount);
    int leaderId = cluster.getCatalogLeaderId();
    int nodeId = leaderId % nodeCount + 1;
    List<Set<Integer>> placement = getPlacement(leaderId);

    cluster.cutDirection(nodeId, leaderId);
    if (isSymmetric) {
      cluster.cutDirection(leaderId, nodeId);
    }
    cluster.events.runFor(60_000);

    ClusterStatus status = cluster.callNode(leaderId, new GetClusterStatus());
    assertThat(status.members()).allMatch(ClusterStatus.Member::isUp);
    assertThat(status.leaderIdsByGroup()).doesNotContain(0);
    assertThat(getPlacement(leaderId)).isEqualTo(placement);
  }

  @Test
  void nodeThatOnlyOnePeerHearsIsDownAndIsReplaced() {
    createCluster(6);
    int leaderId = cluster.getCatalogLeaderId();
    int nodeId = leaderId % 6 + 1;
    int peerId = nodeId % 6 + 1;

    IntStream.rangeClosed(1, 6)
        .filter(id -> id != peerId && id != nodeId)
        .forEach(id -> cluster.cutLink(id, nodeId));
    cluster.events.runFor(60_000);

    assertThat(cluster.callNode(leaderId, new GetClusterStatus()).members().get(nodeId - 1).isUp())
        .isFalse();
    assertThat(getPlacement(leaderId).getFirst()).as("the catalog's voters").doesNotContain(nodeId);
  }

  private List<Set<Integer>> getPlacement(int nodeId) {
    return cluster.callNode(nodeId, new GetRouting()).replicaIdsByGroup().stream()
        .map(Set::copyOf)
        .toList();
  }

  private void createCluster(int nodeCount) {
    List<Integer> nodeIds = IntStream.rangeClosed(1, nodeCount).boxed().toList();
    nodeIds.forEach(id -> cluster.zonesByNode.put(id, nodeCount < 6 ? "" : "zone-" + id % 3));
    nodeIds.forEach(cluster::start);
    cluster.callNode(
        1,
        new InitCluster(nodeIds.stream().map(cluster::getSpecWithZone).toList(), PARTITION_COUNT));
    cluster.waitUntilHealthy();
    stream =
        new TestStream(
            cluster,
            "acme",
            "events",
            "(module (memory (export \"memory\") 1) (func (export \"on_message\")))");
    assertThat(KEYS.stream().map(stream::getPartition).distinct()).hasSize(PARTITION_COUNT);
    assertThat(stream.sendMessages(0, KEYS, "first")).isEqualTo(KEYS.size());
    cluster.events.runFor(3_000);
  }

  private void stopAsPlanned(int nodeId, boolean reboots) {
    var prepared = cluster.findProcess(nodeId).node.prepareStop();
    cluster.events.runUntil(prepared::isDone, 5_000);
    assertThat(prepared).isDone();
    if (reboots) {
      cluster.kill(nodeId);
    } else {
      cluster.killProcess(nodeId);
    }
  }

  private void checkEveryPartitionResumes() {
    cluster.events.runFor(RESUMPTION_MILLIS);
    List<ReplicaStatus> replicas = cluster.getReplicaStatuses();

    assertThat(IntStream.rangeClosed(0, PARTITION_COUNT).boxed())
        .allSatisfy(
            groupId ->
                assertThat(replicas.stream().filter(it -> it.groupId() == groupId))
                    .anyMatch(
                        it -> it.role() == Role.LEADER && it.commitIndex() == it.lastIndex()));
    // The sender does not follow the handovers of repairs.
    cluster.events.runFor(60_000);
    assertThat(stream.sendMessages(0, KEYS, "second")).isEqualTo(KEYS.size());
    cluster.start(2);
    cluster.waitUntilHealthy();
  }
}
