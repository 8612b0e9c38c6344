package dev.pawl.control.recovery;

import static java.util.stream.Collectors.joining;

import dev.pawl.control.catalog.Assignment;
import dev.pawl.control.catalog.Catalog;
import dev.pawl.control.catalog.Row.StreamRow;
import dev.pawl.protocol.ClusterStatus.Blocker;
import dev.pawl.protocol.NodeStatus;
import dev.pawl.protocol.Routing;
import dev.pawl.protocol.StreamDefinition;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * Finds the groups that cannot continue until an operator accepts a loss of data, and the one
 * command that lets all of them continue.
 */
final class LossSummary {
  private static final int MAX_LISTED_PARTITION_COUNT = 20;
  private static final String RISK =
      "Each of these groups then continues from the newest log that survives. Acknowledged messages"
          + " and catalog changes that only these nodes held are lost. A node that is down must be"
          + " stopped permanently, and not merely unreachable.";

  private final Map<Integer, NodeStatus> statusesByNode;

  /** For each node that has lost data or is down, the groups that wait because of it. */
  private final Map<Integer, Set<Integer>> groupIdsByNode = new TreeMap<>();

  private final Set<Integer> waitingGroupIds = new TreeSet<>();
  private final Set<Integer> commandNodeIds = new TreeSet<>();

  /** A node that {@code statusesByNode} lacks is down. */
  LossSummary(Map<Integer, NodeStatus> statusesByNode, List<Assignment> leaderlessAssignments) {
    this.statusesByNode = statusesByNode;
    statusesByNode.values().forEach(this::addReportedWaits);
    leaderlessAssignments.forEach(this::addExpectedWait);
    Set<Integer> leaderlessIds =
        leaderlessAssignments.stream().map(Assignment::groupId).collect(Collectors.toSet());
    statusesByNode.values().stream()
        .flatMap(status -> status.reducedGroups().stream())
        .filter(group -> leaderlessIds.contains(group.groupId()))
        .forEach(this::addReducedGroupWait);
  }

  boolean isWaiting(int groupId) {
    return waitingGroupIds.contains(groupId);
  }

  /** Returns whether the command also ends every other wait for {@code nodeId}. */
  boolean namesNode(int nodeId) {
    return groupIdsByNode.containsKey(nodeId);
  }

  /** Returns one sentence that names the groups and the command, or none. */
  List<String> getProblems() {
    if (waitingGroupIds.isEmpty()) {
      return List.of();
    }
    if (isCatalogMissing()) {
      return List.of(
          "No running node has stored the catalog. Start a node that has, or replace a node's data"
              + " directory with a copy.");
    }
    return List.of(
        ("Too many replicas of %s have lost their data or are down, on %s %s. Bring back their data"
                + " or, to continue without it, run '%s'.")
            .formatted(
                describeGroups(),
                groupIdsByNode.size() == 1 ? "node" : "nodes",
                join(groupIdsByNode.keySet(), ", "),
                getCommand()));
  }

  List<Blocker> getBlockers() {
    if (isCatalogMissing()) {
      return List.of();
    }
    String command = getCommand();
    return groupIdsByNode.entrySet().stream()
        .map(it -> new Blocker(it.getKey(), List.copyOf(it.getValue()), command, RISK, true))
        .toList();
  }

  /** Adds nodes whose loss other groups need accepted, so that the status prints one command. */
  void addToCommand(List<Integer> nodeIds) {
    commandNodeIds.addAll(nodeIds);
  }

  String getCommand() {
    return formatCommand(commandNodeIds);
  }

  static String formatCommand(Collection<Integer> nodeIds) {
    return "pawl cluster proceed-without " + join(nodeIds, " ") + " --accept-data-loss";
  }

  /** A replica that still expects the answer of a running node may not be blocked after all. */
  private void addReportedWaits(NodeStatus status) {
    for (NodeStatus.Wait wait : status.lossWaits()) {
      List<Integer> silentIds =
          status.waits().stream()
              .filter(other -> other.groupId() == wait.groupId())
              .map(NodeStatus.Wait::awaitedNodeId)
              .toList();
      if (silentIds.stream().noneMatch(statusesByNode::containsKey)) {
        addWait(wait.groupId(), List.of(wait.awaitedNodeId()));
        addWait(wait.groupId(), silentIds);
      }
    }
  }

  /**
   * Covers the replicas that an empty node opens only once it has a cluster and a catalog. During a
   * move, either set of nodes may be the voters. If any of those has data, it reports the wait.
   */
  void addExpectedWait(Assignment assignment) {
    List<Integer> lostIds =
        assignment.getHostIds().stream()
            .filter(id -> isDownOrEmpty(id, assignment.groupId()))
            .toList();
    List<List<Integer>> voterSets = List.of(assignment.settled(), assignment.target());
    boolean isBlocked =
        voterSets.stream().anyMatch(lostIds::containsAll)
            || voterSets.stream()
                .allMatch(ids -> 2 * ids.stream().filter(lostIds::contains).count() > ids.size());
    if (!assignment.isNew()
        && isBlocked
        && lostIds.stream().anyMatch(statusesByNode::containsKey)) {
      addWait(assignment.groupId(), lostIds);
    }
  }

  /** Only an accepted loss lets demoted replicas replace the voters that are down. */
  private void addReducedGroupWait(NodeStatus.ReducedGroup group) {
    List<Integer> downVoterIds = getDownNodeIds(group.voterIds());
    if (2 * downVoterIds.size() >= group.voterIds().size()) {
      addWait(group.groupId(), downVoterIds);
      addWait(group.groupId(), getDownNodeIds(group.demotedIds()));
    }
  }

  private List<Integer> getDownNodeIds(List<Integer> nodeIds) {
    return nodeIds.stream().filter(id -> !statusesByNode.containsKey(id)).toList();
  }

  /** The catalog never starts again empty, so no override helps without a copy of it. */
  private boolean isCatalogMissing() {
    return isWaiting(Routing.CATALOG_GROUP)
        && statusesByNode.values().stream()
            .noneMatch(status -> status.nonEmptyGroupIds().contains(Routing.CATALOG_GROUP));
  }

  private boolean isDownOrEmpty(int nodeId, int groupId) {
    NodeStatus status = statusesByNode.get(nodeId);
    if (status == null || status.clusterId() == NodeStatus.NO_CLUSTER) {
      return true;
    }
    int openGroupId = status.groupIds().contains(groupId) ? groupId : Routing.CATALOG_GROUP;
    return status.lostDataGroupIds().contains(openGroupId);
  }

  private void addWait(int groupId, List<Integer> nodeIds) {
    waitingGroupIds.add(groupId);
    addToCommand(nodeIds);
    nodeIds.forEach(id -> groupIdsByNode.computeIfAbsent(id, _ -> new TreeSet<>()).add(groupId));
  }

  private String describeGroups() {
    List<Integer> partitions =
        waitingGroupIds.stream().filter(id -> id != Routing.CATALOG_GROUP).toList();
    if (partitions.isEmpty()) {
      return "the catalog";
    }
    int listedCount = Math.min(partitions.size(), MAX_LISTED_PARTITION_COUNT);
    return (isWaiting(Routing.CATALOG_GROUP) ? "the catalog and of " : "")
        + (partitions.size() == 1 ? "partition " : "partitions ")
        + join(partitions.subList(0, listedCount), ", ")
        + (listedCount < partitions.size()
            ? " and " + (partitions.size() - listedCount) + " more"
            : "");
  }

  private static String join(Collection<Integer> ids, String separator) {
    return ids.stream().map(String::valueOf).collect(joining(separator));
  }

  /** Returns a sentence for the losses that are not checked, and one for the held streams. */
  static List<String> describePipelines(Catalog catalog) {
    List<String> problems = new ArrayList<>();
    long uncheckedCount = catalog.getLosses().stream().filter(loss -> !loss.isChecked()).count();
    if (uncheckedCount > 0) {
      problems.add(
          "%d partitions may have lost data, and forward no messages until every partition has answered a check of the pipelines."
              .formatted(uncheckedCount));
    } else if (catalog.findCatalogLoss() != null) {
      problems.add(
          "The catalog may have lost changes, so no partition forwards messages until every partition has answered a check.");
    }
    List<StreamDefinition> held =
        catalog.getStreams().stream()
            .map(StreamRow::definition)
            .filter(StreamDefinition::isHeldAfterLoss)
            .toList();
    if (!held.isEmpty()) {
      problems.add(
          ("%d streams, among them %s/%s, are held, because a loss of data has left their pipelines inconsistent."
                  + " 'pawl cluster status --pipelines' lists them. Restore each tenant from a backup, or run 'pawl tenant accept-loss TENANT'.")
              .formatted(held.size(), held.getFirst().tenant(), held.getFirst().name()));
    }
    return problems;
  }
}
