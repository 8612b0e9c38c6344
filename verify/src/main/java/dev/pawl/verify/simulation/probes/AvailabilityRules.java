package dev.pawl.verify.simulation.probes;

import dev.pawl.control.catalog.Catalog;
import dev.pawl.protocol.Routing;
import dev.pawl.replication.ReplicaStatus;
import dev.pawl.replication.quorum.CatalogVote;
import dev.pawl.replication.quorum.Membership;
import dev.pawl.storage.GroupLog;
import dev.pawl.verify.simulation.cluster.Cluster;
import dev.pawl.verify.simulation.cluster.Environment;
import dev.pawl.verify.simulation.cluster.Invariant;
import dev.pawl.verify.simulation.cluster.Machine;
import dev.pawl.verify.simulation.cluster.Scenario;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The cases in which a group may wait for a dead node, although all others run and reach one
 * another. They are those of "What still needs an operator" in docs/replication.md. Whether a
 * restart should have been proven follows from what was done to its machine, not from what the node
 * says.
 */
final class AvailabilityRules {
  /** Allows for a sync, and for the interval at which replicas are inspected. */
  private static final long MIN_ROUND_TRIP_MILLIS = 60;

  private static final int MIN_CONFIRMING_NODE_COUNT = 5;

  private record ReplicaId(int nodeId, int groupId) {}

  private final Environment environment;
  private final Cluster cluster;
  private final int deadId;
  private final Set<ReplicaId> provenIds = new HashSet<>();
  private final Set<Integer> interruptedGroupIds = new HashSet<>();
  private boolean hasPlannedStop;

  AvailabilityRules(Environment environment, Cluster cluster, int deadId) {
    this.environment = environment;
    this.cluster = cluster;
    this.deadId = deadId;
  }

  void onPlannedStop() {
    hasPlannedStop = true;
  }

  /** Records the groups whose membership is joint now, or is after one round trip. */
  void onFault() {
    recordJointGroups();
    environment.schedule(getRoundTripNanos(), this::recordJointGroups);
  }

  private void recordJointGroups() {
    cluster.getMachines().stream()
        .flatMap(machine -> Stream.ofNullable(machine.findProcess()))
        .flatMap(process -> process.getReplicaStatuses().stream())
        .filter(status -> status.membership().isJoint())
        .forEach(status -> interruptedGroupIds.add(status.groupId()));
  }

  private long getRoundTripNanos() {
    return Environment.toNanos(MIN_ROUND_TRIP_MILLIS)
        + 10 * cluster.getScenario().networkDelayNanos();
  }

  /** A kill is proven, unless it falls within a round trip of a recovery or a change of voters. */
  void onStop(Machine machine, boolean losesPower) {
    cluster.inspectReplicas();
    onFault();
    boolean isQuiet =
        environment.getNowNanos() - cluster.getLastChangeNanos() > getRoundTripNanos();
    for (ReplicaStatus status :
        Objects.requireNonNull(machine.findProcess()).getReplicaStatuses()) {
      ReplicaId id = new ReplicaId(machine.getId(), status.groupId());
      if (!losesPower
          && isQuiet
          && !status.membership().isJoint()
          && status.membership().isVoter(machine.getId())
          && getStatuses(status.groupId()).entrySet().stream()
              .filter(it -> status.membership().isVoter(it.getKey()))
              .map(Map.Entry::getValue)
              .allMatch(it -> !it.isRecovering() && it.membership().equals(status.membership()))) {
        provenIds.add(id);
      }
    }
  }

  /** Returns whether a leader has committed its log, and hears a quorum of normal voters. */
  boolean isCommitting(int groupId) {
    return cluster.getLeaderStatuses().stream()
        .filter(it -> it.groupId() == groupId && it.commitIndex() == it.lastIndex())
        .anyMatch(
            leader -> {
              List<Integer> voterIds = leader.membership().voters();
              long followerCount =
                  leader.followers().stream()
                      .filter(
                          it ->
                              it.isNormal() && it.isResponsive() && voterIds.contains(it.nodeId()))
                      .count();
              return 2 * (followerCount + 1) > voterIds.size();
            });
  }

  void requireException(int groupId) {
    Invariant.MAJORITY_COMMITS.require(
        isExcused(groupId),
        "group %d does not commit beside the dead node %d; proven restarts: %s; replicas: %s",
        groupId,
        deadId,
        provenIds,
        getStatuses(groupId));
  }

  private boolean isExcused(int groupId) {
    Map<Integer, ReplicaStatus> statuses = getStatuses(groupId);
    Membership membership = getNewestMembership(groupId, statuses);
    if (membership.isJoint()) {
      return interruptedGroupIds.contains(groupId)
          && Stream.of(membership.voters(), membership.outgoingVoters())
              .anyMatch(ids -> 2 * getNormalIds(ids, statuses).size() <= ids.size());
    }
    List<Integer> voterIds = membership.voters();
    List<Integer> normalIds = getNormalIds(voterIds, statuses);
    long intactCount =
        voterIds.stream()
            .filter(id -> normalIds.contains(id) || provenIds.contains(new ReplicaId(id, groupId)))
            .count();
    boolean hasCatalog = groupId == Routing.CATALOG_GROUP || isCommitting(Routing.CATALOG_GROUP);
    if (2 * intactCount > voterIds.size()) {
      // Restarted replicas alone wait for the catalog.
      return normalIds.isEmpty() && !hasCatalog;
    }
    if (groupId == Routing.CATALOG_GROUP
        && 2 * normalIds.size() < voterIds.size()
        && isNeededToConfirmVoters(statuses)) {
      return true;
    }
    if (!voterIds.contains(deadId)) {
      // A reboot needs half of the voters normal, or else the demoted replicas.
      return !hasCatalog
          || (membership.demoted().contains(deadId) && 2 * normalIds.size() < voterIds.size());
    }
    if (voterIds.size() != 2 || normalIds.isEmpty()) {
      // Too many have rebooted beside a dead voter, or the other of two has restarted.
      return true;
    }
    return !mayTakeOver(groupId, membership, hasCatalog);
  }

  private static List<Integer> getNormalIds(
      List<Integer> nodeIds, Map<Integer, ReplicaStatus> statuses) {
    return nodeIds.stream()
        .filter(id -> statuses.containsKey(id) && !statuses.get(id).isRecovering())
        .toList();
  }

  /** Rebooted voters of the catalog ask every host of a partition, unless five members answer. */
  private boolean isNeededToConfirmVoters(Map<Integer, ReplicaStatus> statuses) {
    Catalog catalog = getNewestCatalog();
    long answerCount =
        catalog.getNodes().stream()
            .flatMap(node -> Stream.ofNullable(statuses.get(node.getId())))
            .filter(status -> status.lastIndex() > 0)
            .count();
    return answerCount < MIN_CONFIRMING_NODE_COUNT
        && catalog.getAssignments().stream().anyMatch(it -> it.getHostIds().contains(deadId));
  }

  /** Three nodes have no takeover, but only a planned stop lets them demote this early. */
  private boolean mayTakeOver(int groupId, Membership membership, boolean hasCatalog) {
    Catalog catalog = getNewestCatalog();
    if (catalog.countNodesEverAdded() == Scenario.REPLICA_COUNT) {
      return !hasPlannedStop;
    }
    if (groupId == Routing.CATALOG_GROUP || !hasCatalog) {
      return false;
    }
    CatalogVote vote = catalog.getLastVote(groupId);
    boolean isInsideTakeover =
        vote.candidateId() == deadId
            && getStatuses(groupId).keySet().stream()
                .filter(membership::isVoter)
                .allMatch(id -> getLastTerm(id, groupId) < vote.term());
    List<Integer> settledIds = catalog.getAssignment(groupId).settled();
    return !isInsideTakeover
        && settledIds.containsAll(membership.voters())
        && settledIds.containsAll(membership.demoted());
  }

  private Membership getNewestMembership(int groupId, Map<Integer, ReplicaStatus> statuses) {
    return statuses.entrySet().stream()
        .max(
            Comparator.comparingLong(
                    (Map.Entry<Integer, ReplicaStatus> it) -> getLastTerm(it.getKey(), groupId))
                .thenComparingLong(it -> it.getValue().lastIndex()))
        .orElseThrow()
        .getValue()
        .membership();
  }

  private long getLastTerm(int nodeId, int groupId) {
    GroupLog log = cluster.getDurability().getLog(nodeId, groupId);
    return log.getTerm(log.getLastIndex());
  }

  private Catalog getNewestCatalog() {
    return cluster.getMachines().stream()
        .flatMap(machine -> Stream.ofNullable(machine.findProcess()))
        .flatMap(process -> Stream.ofNullable((Catalog) process.getNode().findDefinitions()))
        .max(Comparator.comparingLong(Catalog::getVersion))
        .orElseThrow();
  }

  /** Returns the running replicas of a group, by node id. */
  private Map<Integer, ReplicaStatus> getStatuses(int groupId) {
    Map<Integer, ReplicaStatus> statuses = new TreeMap<>();
    for (Machine machine : cluster.getMachines()) {
      Stream.ofNullable(machine.findProcess())
          .flatMap(process -> process.getReplicaStatuses().stream())
          .filter(status -> status.groupId() == groupId)
          .forEach(status -> statuses.put(machine.getId(), status));
    }
    return statuses;
  }
}
