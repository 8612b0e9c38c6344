package dev.pawl.replication;

import java.util.List;
import java.util.stream.Stream;

/** Destroys disks beyond the fault bound, and overrides the waits that follow. */
final class TestOperator {
  private final TestCluster cluster;
  private final List<TestPlacement> placements;
  private boolean hasAcceptedLoss;

  /** {@code placements} is the simulation's live list. */
  TestOperator(TestCluster cluster, List<TestPlacement> placements) {
    this.cluster = cluster;
    this.placements = placements;
  }

  /** Empties the disk of each node that is up with probability 1/2, unless it is the last copy. */
  void emptyDisks() {
    for (TestNode node : cluster.getNodes()) {
      if (node.isUp() && cluster.random.nextBoolean() && isDispensable(node)) {
        node.restartWithEmptyDisk();
      }
    }
  }

  /**
   * Runs the command that a status report would print. Only an accepted loss may lose anything, and
   * a node that is given up while it is down returns with an empty disk.
   */
  void overrideWaits() {
    List<Integer> flaggedIds =
        getStatuses().flatMap(status -> status.blockingFlaggedIds().stream()).distinct().toList();
    List<Integer> downIds =
        getStatuses()
            .flatMap(status -> status.awaitedNodeIds().stream())
            .filter(nodeId -> !cluster.getNode(nodeId).isUp())
            .distinct()
            .toList();
    if (flaggedIds.isEmpty() && downIds.isEmpty()) {
      return;
    }
    List<Integer> lostIds = List.of();
    if (!flaggedIds.isEmpty()) {
      hasAcceptedLoss = true;
      lostIds = Stream.concat(flaggedIds.stream(), downIds.stream()).distinct().toList();
      List<TestNode> goneNodes =
          lostIds.stream().map(cluster::getNode).filter(node -> !node.isUp()).toList();
      if (!goneNodes.stream().allMatch(this::isDispensable)) {
        return;
      }
      goneNodes.forEach(node -> node.disk.wipe());
    }
    long epoch = cluster.sendOverride(downIds, lostIds);
    if (hasAcceptedLoss) {
      placements.forEach(placement -> cluster.getChecker(placement.groupId()).allowLoss(epoch));
    }
  }

  /** Returns whether every group has a normal voter on another node. */
  private boolean isDispensable(TestNode node) {
    return placements.stream()
        .allMatch(
            placement ->
                placement.voters().stream()
                    .filter(
                        id -> id != node.id && cluster.getNode(id).hasGroup(placement.groupId()))
                    .anyMatch(id -> holdsData(id, placement.groupId())));
  }

  private boolean holdsData(int nodeId, int groupId) {
    ReplicaStatus status = cluster.getNode(nodeId).getStatus(groupId);
    return !status.isRecovering() && status.membership().isVoter(nodeId);
  }

  private Stream<ReplicaStatus> getStatuses() {
    return cluster.getNodes().stream()
        .flatMap(
            node ->
                placements.stream()
                    .map(TestPlacement::groupId)
                    .filter(node::hasGroup)
                    .map(node::getStatus));
  }
}
