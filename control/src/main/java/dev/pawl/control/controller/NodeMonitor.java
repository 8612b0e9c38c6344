package dev.pawl.control.controller;

import dev.pawl.control.catalog.Assignment;
import dev.pawl.control.catalog.Row.NodeRow;
import dev.pawl.control.placement.Candidate;
import dev.pawl.control.rpc.ControlMessage;
import dev.pawl.control.rpc.Timers;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** What the controller knows of each node, from its reports during this term. */
final class NodeMonitor {
  private static final long SUSPECT_AFTER_MILLIS = 2_000;

  private record Contact(
      long timeMillis,
      long catalogVersion,
      Map<Integer, ControlMessage.Arrival> arrivalsByPartition,
      List<Integer> reducedPartitions,
      int maxClusterVersion,
      boolean mayHoldBlobs) {}

  private final Timers timers;
  private final long replaceAfterMillis;
  private final Contact noContact;
  private final Map<Integer, Contact> contactsByNode = new HashMap<>();
  private final Set<Integer> givenUpNodeIds = new HashSet<>();

  NodeMonitor(Timers timers, long replaceAfterMillis) {
    this.timers = timers;
    this.replaceAfterMillis = replaceAfterMillis;
    noContact = new Contact(timers.getMonotonicMillis(), 0, Map.of(), List.of(), 0, true);
  }

  void onReport(int nodeId, ControlMessage.Report report) {
    givenUpNodeIds.remove(nodeId);
    contactsByNode.put(
        nodeId,
        new Contact(
            timers.getMonotonicMillis(),
            report.catalogVersion(),
            report.arrivals().stream()
                .collect(
                    Collectors.toMap(
                        ControlMessage.Arrival::partition, arrival -> arrival, (_, last) -> last)),
            report.reducedPartitions(),
            report.maxClusterVersion(),
            report.mayHoldBlobs()));
  }

  /** Returns whether the node has recently reported a current catalog. */
  boolean isUp(int nodeId) {
    return getContact(nodeId).catalogVersion() > 0
        && getSilenceMillis(nodeId) < Math.min(SUSPECT_AFTER_MILLIS, replaceAfterMillis);
  }

  boolean isSilent(int nodeId) {
    return getSilenceMillis(nodeId) >= SUSPECT_AFTER_MILLIS;
  }

  /** Returns 0 for a node that is not up, since it may return with any release. */
  int getMaxClusterVersion(int nodeId) {
    return isUp(nodeId) ? getContact(nodeId).maxClusterVersion() : 0;
  }

  /** Returns whether the node may still have to pass a blob on to others. */
  boolean mayHoldBlobs(int nodeId) {
    return getContact(nodeId).mayHoldBlobs() && !isDead(nodeId);
  }

  boolean hasSeen(int nodeId, Assignment assignment) {
    return getContact(nodeId).catalogVersion() >= assignment.version();
  }

  boolean hasArrived(int nodeId, Assignment assignment) {
    return hasArrival(nodeId, assignment, _ -> true);
  }

  /** Returns whether the replica has copied all history that its volume has space for. */
  boolean hasCompleteHistory(int nodeId, Assignment assignment) {
    return hasArrival(nodeId, assignment, arrival -> !arrival.isCopyingHistory());
  }

  boolean isHistoryCopyDeferred(int nodeId, Assignment assignment) {
    return hasArrival(nodeId, assignment, ControlMessage.Arrival::isHistoryCopyDeferred);
  }

  boolean lacksSpaceForHistory(int nodeId, Assignment assignment) {
    return hasArrival(nodeId, assignment, ControlMessage.Arrival::lacksSpaceForHistory);
  }

  private boolean hasArrival(
      int nodeId, Assignment assignment, Predicate<ControlMessage.Arrival> filter) {
    ControlMessage.Arrival arrival =
        getContact(nodeId).arrivalsByPartition().get(assignment.groupId());
    return arrival != null
        && arrival.assignmentVersion() == assignment.version()
        && filter.test(arrival);
  }

  /** Returns whether a node leads the partition with fewer voters, as after an override. */
  boolean hasReducedLeader(Assignment assignment) {
    return assignment.getHostIds().stream()
        .anyMatch(
            id -> isUp(id) && getContact(id).reducedPartitions().contains(assignment.groupId()));
  }

  /** Treats a silent node as dead until it reports again. */
  void markGivenUp(int nodeId) {
    givenUpNodeIds.add(nodeId);
  }

  Candidate classify(NodeRow node) {
    Candidate.Availability availability;
    if (isDead(node.getId())) {
      availability = Candidate.Availability.DEAD;
    } else if (!node.isActive()) {
      availability = Candidate.Availability.DRAINING;
    } else {
      availability =
          isUp(node.getId()) ? Candidate.Availability.AVAILABLE : Candidate.Availability.SUSPECT;
    }
    return new Candidate(node.getId(), node.spec().zone(), availability);
  }

  boolean isGivenUp(int nodeId) {
    return givenUpNodeIds.contains(nodeId);
  }

  boolean isDead(int nodeId) {
    return getSilenceMillis(nodeId) >= replaceAfterMillis || isGivenUp(nodeId);
  }

  private long getSilenceMillis(int nodeId) {
    return timers.getMonotonicMillis() - getContact(nodeId).timeMillis();
  }

  private Contact getContact(int nodeId) {
    return contactsByNode.getOrDefault(nodeId, noContact);
  }
}
