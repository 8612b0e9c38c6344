package dev.pawl.control.recovery;

import static java.util.Objects.requireNonNull;

import dev.pawl.control.catalog.Assignment;
import dev.pawl.control.catalog.Catalog;
import dev.pawl.control.catalog.Row.NodeRow;
import dev.pawl.protocol.ClusterStatus;
import dev.pawl.protocol.NodeStatus;
import dev.pawl.protocol.NodeStatus.BlobStatus;
import dev.pawl.protocol.NodeStatus.ProcessUsage;
import dev.pawl.protocol.Routing;
import dev.pawl.replication.Replica;
import dev.pawl.replication.quorum.SettledMembership;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Compares the nodes' answers with the catalog. */
public final class StatusSummary {
  private final Catalog catalog;
  private final Map<Integer, NodeStatus> statusesByNode;
  private final Map<Integer, Integer> demotedCountsByNode;
  private final DiskAges diskAges;
  private final List<String> problems = new ArrayList<>();
  private boolean isEveryReplicaNormal;
  private boolean hasLostCode;

  private StatusSummary(Catalog catalog, Map<Integer, NodeStatus> statusesByNode) {
    this.catalog = catalog;
    this.statusesByNode = statusesByNode;
    diskAges = new DiskAges(statusesByNode.values());
    demotedCountsByNode =
        statusesByNode.values().stream()
            .flatMap(status -> status.promotionWaits().stream())
            .distinct()
            .collect(Collectors.toMap(NodeStatus.Wait::awaitedNodeId, _ -> 1, Integer::sum));
    // Until the catalog has recorded that a partition has started, a loss of all its replicas is
    // silent.
    isEveryReplicaNormal =
        !catalog.isEmpty() && catalog.getAssignments().stream().noneMatch(Assignment::isNew);
    if (catalog.isEmpty()) {
      problems.add("The answering node has no catalog yet, so partitions are not listed.");
      if (statusesByNode.size() == 1 && catalog.getNodes().size() == 1) {
        problems.add(
            "If its catalog was damaged, no other node can rebuild it: stop the node, and replace"
                + " its data directory with a copy.");
      }
    }
  }

  /** A node that {@code statusesByNode} lacks is down. */
  static ClusterStatus summarize(Catalog catalog, Map<Integer, NodeStatus> statusesByNode) {
    return summarize(catalog, SettledMembership.INITIAL, statusesByNode);
  }

  /** {@code settled} is that of the catalog's own group, and may be newer than {@code catalog}. */
  public static ClusterStatus summarize(
      Catalog catalog, SettledMembership settled, Map<Integer, NodeStatus> statusesByNode) {
    StatusSummary summary = new StatusSummary(catalog, statusesByNode);
    List<ClusterStatus.Member> members =
        catalog.getNodes().stream().map(summary::describeMember).toList();
    List<Integer> leaderIds = summary.findLeaders();
    List<Assignment> leaderless =
        catalog.getAssignments().stream()
            .filter(assignment -> leaderIds.get(assignment.groupId()) == Replica.NO_NODE)
            .toList();
    LossSummary losses = new LossSummary(statusesByNode, leaderless);
    if (leaderIds.getFirst() == Replica.NO_NODE && !losses.isWaiting(Routing.CATALOG_GROUP)) {
      summary.findNewerCatalogAssignment(settled).ifPresent(losses::addExpectedWait);
    }
    if (!summary.diskAges.getOldNodeIds().isEmpty()) {
      summary.problems.add(summary.diskAges.describeOldDisks());
    }
    summary.findMissingMajorities(
        losses, leaderless.stream().filter(it -> !losses.isWaiting(it.groupId())).toList());
    summary.problems.addAll(losses.getProblems());
    List<ClusterStatus.Blocker> blockers = new ArrayList<>(losses.getBlockers());
    blockers.addAll(summary.findBlockers(losses, leaderless));
    summary.describeOverrideDelay();
    summary.removeSuspendedLeaders(leaderIds);
    summary.problems.addAll(LossSummary.describePipelines(catalog));
    return new ClusterStatus(
        catalog.getCluster().clusterId(),
        members,
        leaderIds,
        summary.isEveryReplicaNormal,
        catalog.countMovingPartitions(),
        summary.problems,
        blockers,
        summary.demotedCountsByNode.values().stream().mapToInt(Integer::intValue).sum(),
        catalog.getCluster().clusterVersion(),
        statusesByNode.values().stream().mapToInt(NodeStatus::coldReplicaCount).sum(),
        statusesByNode.values().stream().map(NodeStatus::toProcessSample).toList(),
        statusesByNode.values().stream().mapToInt(NodeStatus::historyCopyCount).sum(),
        summary.getOverrideDelayMillis(),
        summary.hasLostCode);
  }

  /**
   * Returns the voters after a move that {@link #catalog} lacks. A voter that it does not list has
   * not been polled, and must not count as down.
   */
  private Optional<Assignment> findNewerCatalogAssignment(SettledMembership settled) {
    List<Integer> voterIds = settled.voters();
    long version = settled.version();
    return !catalog.isEmpty()
            && version > catalog.getAssignment(Routing.CATALOG_GROUP).settledVersion()
            && catalog.getNodes().stream().map(NodeRow::getId).toList().containsAll(voterIds)
        ? Optional.of(
            new Assignment(Routing.CATALOG_GROUP, version, voterIds, voterIds, version, List.of()))
        : Optional.empty();
  }

  private ClusterStatus.Member describeMember(NodeRow node) {
    int nodeId = node.getId();
    List<Integer> assignedIds = getGroupIds(assignment -> assignment.getHostIds().contains(nodeId));
    Set<Integer> abnormalIds =
        new HashSet<>(getGroupIds(assignment -> assignment.target().contains(nodeId)));
    boolean isVoter = assignedIds.contains(Routing.CATALOG_GROUP);
    NodeStatus status = statusesByNode.get(nodeId);
    if (status == null) {
      problems.add("Node %d at %s is down.".formatted(nodeId, node.spec().address()));
      isEveryReplicaNormal &= abnormalIds.isEmpty();
      return new ClusterStatus.Member(
          node.spec(),
          false,
          !node.isActive(),
          isVoter,
          0,
          0,
          0,
          countPartitions(assignedIds),
          ProcessUsage.NONE,
          null,
          0);
    }
    if (status.isStopping()) {
      problems.add(
          "Node %d gives up its leaderships, because it is stopping or its certificate has expired."
              .formatted(nodeId));
    }
    for (int peerId : status.skewedClockNodeIds()) {
      // The last frame of a node that is down may have waited in a socket.
      if (statusesByNode.containsKey(peerId)) {
        problems.add(
            "The clocks of nodes %d and %d differ. Synchronize them.".formatted(nodeId, peerId));
      }
    }
    if (status.ignoredJumpMillis() > 0) {
      problems.add(
          "The clock of node %d has jumped from %s to %s, which the node ignores. If the later time is right, run 'pawl cluster accept-time'; otherwise correct the clock."
              .formatted(
                  nodeId,
                  Instant.ofEpochSecond(status.epochMillis() / 1_000),
                  Instant.ofEpochSecond(
                      (status.epochMillis() + status.ignoredJumpMillis()) / 1_000)));
    }
    if (status.isDiskStalled()) {
      problems.add("The disk of node %d does not complete its writes.".formatted(nodeId));
    }
    if (!status.stuckGroupIds().isEmpty()) {
      problems.add(
          "Messages have made no progress in partitions %s on node %d, which hands them over. If this recurs, see that node's log, and restart it."
              .formatted(status.stuckGroupIds(), nodeId));
    }
    if (status.isVolumeLow() && !status.isVolumeFull()) {
      problems.add(
          "The volume of node %d is nearly full. Remove data, or enlarge it. Partitions refuse their largest tenants while most of their replicas are on such volumes."
              .formatted(status.spec().id()));
    }
    if (status.isVolumeFull()) {
      problems.add(
          "The volume of node %d is full. Remove data, or enlarge it. Partitions refuse messages while most of their replicas are on full volumes."
              .formatted(nodeId));
    }
    if (!Collections.disjoint(
        new HashSet<>(status.deferredCopyGroupIds()),
        getGroupIds(it -> !it.retained().isEmpty() && it.target().contains(nodeId)))) {
      problems.add(
          "The volume of node %d is too full to copy the history of moved partitions. Remove data, enlarge it, or add a node. Their former replicas stay until two voters have the history."
              .formatted(nodeId));
    }
    if (status.blobs() != null) {
      describeBlobs(nodeId, status.blobs());
    }
    Set<Integer> normalIds = new HashSet<>(status.groupIds());
    status.recoveringGroupIds().forEach(normalIds::remove);
    abnormalIds.removeAll(normalIds);
    // A replica that a move replaces may be a voter until the move has settled.
    status.recoveringGroupIds().stream().filter(assignedIds::contains).forEach(abnormalIds::add);
    // A copy that was fetched from a peer is current, but only in memory.
    boolean hasCatalog =
        status.isCatalogCurrent() && !status.lostDataGroupIds().contains(Routing.CATALOG_GROUP);
    if (!hasCatalog) {
      problems.add("Node %d has not caught up with the catalog.".formatted(nodeId));
    } else if (!abnormalIds.isEmpty()) {
      problems.add(
          "Node %d has %d replicas that have not caught up.".formatted(nodeId, abnormalIds.size()));
    } else if (demotedCountsByNode.containsKey(nodeId)) {
      problems.add(
          "Node %d has %d replicas that do not vote yet."
              .formatted(nodeId, demotedCountsByNode.get(nodeId)));
    } else if (status.coldReplicaCount() > 0) {
      problems.add(
          "Node %d has %d replicas that are warming up."
              .formatted(nodeId, status.coldReplicaCount()));
    } else if (status.historyCopyCount() > 0) {
      problems.add(
          "Node %d has %d replicas that are copying history."
              .formatted(nodeId, status.historyCopyCount()));
    }
    isEveryReplicaNormal &= hasCatalog && abnormalIds.isEmpty();
    return new ClusterStatus.Member(
        node.spec(),
        true,
        !node.isActive(),
        isVoter,
        countPartitions(status.ledGroupIds()),
        countPartitions(status.groupIds()),
        countPartitions(status.recoveringGroupIds()),
        countPartitions(assignedIds),
        status.usage(),
        diskAges.findAge(status),
        status.maxClusterVersion());
  }

  private long getOverrideDelayMillis() {
    return statusesByNode.values().stream()
        .mapToLong(NodeStatus::overrideDelayMillis)
        .max()
        .orElse(0);
  }

  private void describeOverrideDelay() {
    long delayMillis = getOverrideDelayMillis();
    if (delayMillis > 0) {
      problems.add(
          "The last proceed-without takes effect in %d s, once the restart markers of ended processes have expired. Until then, start or restart no node."
              .formatted(Math.ceilDiv(delayMillis, 1_000)));
    }
  }

  private void describeBlobs(int nodeId, BlobStatus blobs) {
    if (blobs.missingCount() > 0) {
      isEveryReplicaNormal = false;
      problems.add(
          "Node %d lacks %d binaries or configurations, because its volume is full or no running node has them."
              .formatted(nodeId, blobs.missingCount()));
    }
    hasLostCode |= !blobs.lostModules().isEmpty();
    blobs.lostModules().stream()
        .map(
            "The code of module %s was lost with every node that had it, so its messages wait. Deploy it again, with its configuration, or remove it."
                ::formatted)
        .filter(problem -> !problems.contains(problem))
        .forEach(problems::add);
  }

  private List<Integer> findLeaders() {
    List<Integer> leaderIds =
        new ArrayList<>(Collections.nCopies(catalog.getAssignments().size(), Replica.NO_NODE));
    statusesByNode.forEach(
        (nodeId, status) ->
            status.ledGroupIds().stream()
                .filter(groupId -> groupId < leaderIds.size())
                .forEach(groupId -> leaderIds.set(groupId, nodeId)));
    if (leaderIds.getFirst() == Replica.NO_NODE) {
      problems.add("The catalog has no leader, so tenants, modules and nodes cannot change.");
    }
    int leaderlessCount =
        Collections.frequency(leaderIds.subList(1, leaderIds.size()), Replica.NO_NODE);
    if (leaderlessCount > 0) {
      problems.add(
          "%d of %d partitions have no leader.".formatted(leaderlessCount, leaderIds.size() - 1));
    }
    return leaderIds;
  }

  /** A leader that refuses requests counts as none, although its group needs no election. */
  private void removeSuspendedLeaders(List<Integer> leaderIds) {
    removeLeaders(
        leaderIds,
        NodeStatus::stalledGroupIds,
        " groups refuse requests, because their leaders cannot commit.");
    removeLeaders(
        leaderIds,
        NodeStatus::singleCopyGroupIds,
        " partitions refuse requests until they have a second replica. If no other node runs, start one with an empty data directory, or add one.");
  }

  private void removeLeaders(
      List<Integer> leaderIds,
      Function<NodeStatus, List<Integer>> getGroupIds,
      String problemSuffix) {
    int removedCount = 0;
    for (NodeStatus status : statusesByNode.values()) {
      for (int groupId : getGroupIds.apply(status)) {
        if (groupId < leaderIds.size() && leaderIds.get(groupId) == status.spec().id()) {
          leaderIds.set(groupId, Replica.NO_NODE);
          removedCount++;
        }
      }
    }
    if (removedCount > 0) {
      problems.add(removedCount + problemSuffix);
    }
  }

  private void findMissingMajorities(LossSummary losses, List<Assignment> leaderless) {
    Map<Boolean, List<Assignment>> groupsByIsHostless =
        leaderless.stream()
            .filter(this::isMajorityDown)
            .collect(Collectors.partitioningBy(this::isPartitionWithoutRunningHost));
    List<Assignment> hostless = requireNonNull(groupsByIsHostless.get(true));
    if (!hostless.isEmpty()) {
      problems.add(
          ("%d partitions have all their replicas on nodes %s, which are down. Restart those nodes"
                  + " or, if they are lost permanently, start them with empty data directories.")
              .formatted(hostless.size(), listDownHostIds(hostless)));
    }
    List<Assignment> minorities = requireNonNull(groupsByIsHostless.get(false));
    List<Integer> downIds = listDownHostIds(minorities);
    if (!downIds.isEmpty()) {
      losses.addToCommand(downIds);
      problems.add(
          ("%d groups have no majority of their nodes up. Restart those nodes or, if they are lost"
                  + " permanently, run '%s'.")
              .formatted(minorities.size(), losses.getCommand()));
    }
  }

  /** No override continues such a partition, since no running node has a replica to take it. */
  private boolean isPartitionWithoutRunningHost(Assignment assignment) {
    return assignment.groupId() != Routing.CATALOG_GROUP
        && assignment.getHostIds().stream().noneMatch(statusesByNode::containsKey);
  }

  private List<Integer> listDownHostIds(List<Assignment> assignments) {
    return assignments.stream()
        .flatMap(assignment -> assignment.getHostIds().stream())
        .filter(nodeId -> !statusesByNode.containsKey(nodeId))
        .distinct()
        .sorted()
        .toList();
  }

  /** During a move, an election may need a majority of either set of nodes. */
  private boolean isMajorityDown(Assignment assignment) {
    return !assignment.isNew()
        && Stream.of(assignment.settled(), assignment.target())
            .anyMatch(
                ids -> 2 * ids.stream().filter(statusesByNode::containsKey).count() <= ids.size());
  }

  private List<ClusterStatus.Blocker> findBlockers(
      LossSummary losses, List<Assignment> leaderless) {
    Map<Integer, Set<Integer>> groupIdsByNode = new TreeMap<>();
    for (NodeStatus status : statusesByNode.values()) {
      for (NodeStatus.Wait wait : status.waits()) {
        if (!statusesByNode.containsKey(wait.awaitedNodeId())
            && !losses.namesNode(wait.awaitedNodeId())) {
          groupIdsByNode
              .computeIfAbsent(wait.awaitedNodeId(), _ -> new TreeSet<>())
              .add(wait.groupId());
        }
      }
    }
    boolean hasCurrentCatalog =
        statusesByNode.values().stream().anyMatch(NodeStatus::isCatalogCurrent);
    List<ClusterStatus.Blocker> blockers = new ArrayList<>();
    groupIdsByNode.forEach(
        (nodeId, groupIds) -> {
          if (groupIds.contains(Routing.CATALOG_GROUP) && !hasCurrentCatalog) {
            // After a full restart, every partition waits for the catalog.
            leaderless.forEach(assignment -> groupIds.add(assignment.groupId()));
          }
          problems.add(
              "%d groups cannot recover until node %d returns.".formatted(groupIds.size(), nodeId));
          blockers.add(createBlocker(nodeId, List.copyOf(groupIds)));
        });
    return blockers;
  }

  private ClusterStatus.Blocker createBlocker(int nodeId, List<Integer> groupIds) {
    if (diskAges.getOldNodeIds().isEmpty()) {
      String command = "pawl cluster proceed-without " + nodeId;
      return new ClusterStatus.Blocker(
          nodeId, groupIds, command, describeOverrideRisk(nodeId), false);
    }
    String risk =
        "%s Acknowledged messages and catalog changes that only they and node %d held are lost."
            .formatted(diskAges.describeOldDisks(), nodeId);
    return new ClusterStatus.Blocker(
        nodeId,
        groupIds,
        LossSummary.formatCommand(diskAges.addOldNodeIds(List.of(nodeId))),
        risk,
        true);
  }

  private List<Integer> getGroupIds(Predicate<Assignment> filter) {
    return catalog.getAssignments().stream().filter(filter).map(Assignment::groupId).toList();
  }

  private static String describeOverrideRisk(int nodeId) {
    return ("If another replica of these groups has lost its disk or was restored from an older copy,"
            + " acknowledged messages and catalog changes that only node %d holds are lost. After plain"
            + " restarts, nothing is lost.")
        .formatted(nodeId);
  }

  private static int countPartitions(List<Integer> groupIds) {
    return groupIds.size() - Collections.frequency(groupIds, Routing.CATALOG_GROUP);
  }
}
