package dev.pawl.control.recovery;

import dev.pawl.control.catalog.Catalog;
import dev.pawl.protocol.ClusterStatus.Blocker;
import dev.pawl.protocol.NodeRequest.ProceedWithout;
import dev.pawl.protocol.NodeStatus;
import dev.pawl.protocol.NodeStatus.ProcessSample;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Compares an operator's override with the present statuses of the running nodes, by node id. */
record OverrideChecks(ProceedWithout request, Map<Integer, NodeStatus> statuses) {
  /** Below the command's timeout, so that a command that has timed out has no later effect. */
  private static final long MAX_STATUS_AGE_MILLIS = 20_000;

  /** {@code monotonicMillis} is a later reading of the clock of the same process. */
  static boolean isExpired(ProcessSample sample, long monotonicMillis) {
    return monotonicMillis - sample.monotonicMillis() > MAX_STATUS_AGE_MILLIS;
  }

  /** Returns why the override must not take effect, or null. */
  @Nullable String findRefusal(Catalog catalog) {
    if (!request.seenProcesses().isEmpty() && isStatusOutdated(catalog)) {
      return "the status that the command has read is over %d ms old, or a node has started or become unreachable since; check 'pawl cluster status', and run the command again"
          .formatted(MAX_STATUS_AGE_MILLIS);
    }
    if (request.acceptsDataLoss()) {
      return null;
    }
    for (int namedId : request.nodeIds()) {
      if (statuses.containsKey(namedId)) {
        return "node " + namedId + " is up";
      }
    }
    DiskAges diskAges = new DiskAges(statuses.values());
    if (!diskAges.getOldNodeIds().isEmpty()) {
      return "%s Acknowledged messages may be lost; to continue all the same, run '%s'"
          .formatted(
              diskAges.describeOldDisks(),
              LossSummary.formatCommand(diskAges.addOldNodeIds(request.nodeIds())));
    }
    return catalog.isEmpty() ? null : findMissingAcceptance(catalog);
  }

  /** This node's catalog may be too old to list every node that the operator has seen. */
  private boolean isStatusOutdated(Catalog catalog) {
    for (ProcessSample seen : request.seenProcesses()) {
      NodeStatus status = statuses.get(seen.nodeId());
      if (status == null
          ? catalog.findNode(seen.nodeId()) != null || request.nodeIds().contains(seen.nodeId())
          : status.bootId() != seen.bootId() || isExpired(seen, status.monotonicMillis())) {
        return true;
      }
    }
    List<Integer> seenIds = request.seenProcesses().stream().map(ProcessSample::nodeId).toList();
    return seenIds.stream().noneMatch(statuses::containsKey)
        || request.nodeIds().stream()
            .anyMatch(id -> statuses.containsKey(id) && !seenIds.contains(id));
  }

  /** Refuses a plain override if all groups that wait for its nodes need an accepted loss. */
  private @Nullable String findMissingAcceptance(Catalog catalog) {
    List<Blocker> blockers =
        StatusSummary.summarize(catalog, statuses).blockers().stream()
            .filter(it -> it.needsAcceptedLoss() && request.nodeIds().contains(it.nodeId()))
            .toList();
    Set<Integer> blockedIds =
        blockers.stream().flatMap(it -> it.groupIds().stream()).collect(Collectors.toSet());
    boolean endsAnyWait =
        statuses.values().stream()
            .flatMap(status -> status.waits().stream())
            .anyMatch(
                it ->
                    request.nodeIds().contains(it.awaitedNodeId())
                        && !blockedIds.contains(it.groupId()));
    return blockers.isEmpty() || endsAnyWait
        ? null
        : "no group can continue without nodes %s unless their loss is accepted; restart them, or run '%s'"
            .formatted(request.nodeIds(), blockers.getFirst().command());
  }
}
