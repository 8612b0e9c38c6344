package dev.pawl.replication;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The {@link OperatorOverride}s in force on one host. They add up, under the epoch of the latest.
 *
 * <p>An override covers only the data that was lost before it was given. So it is not stored, and
 * does not apply to a replica whose data is deleted afterwards.
 */
final class Overrides {
  private static final int DURATION_IN_ELECTION_TIMEOUTS = 60;

  private final HostContext host;
  private final Set<Integer> removedGroupIds = new HashSet<>();
  private @Nullable OperatorOverride latest;
  private long startNanos;
  private long expiryNanos;

  Overrides(HostContext host) {
    this.host = host;
  }

  /** Ignores an override that a later one has overtaken. For each node, the latest decides. */
  void add(OperatorOverride override) {
    long latestEpoch = latest == null ? 0 : latest.historyEpoch();
    if (override.historyEpoch() < latestEpoch) {
      return;
    }
    if (override.historyEpoch() > latestEpoch) {
      removedGroupIds.clear();
    }
    latest = override;
    startNanos = host.getNowNanos();
    expiryNanos = host.getNowNanos() + DURATION_IN_ELECTION_TIMEOUTS * host.electionTimeoutNanos;
    for (int nodeId : override.runningNodeIds()) {
      host.peers.get(nodeId).excludedUntilNanos = 0;
    }
    for (int nodeId : override.downNodeIds()) {
      host.peers.get(nodeId).excludedUntilNanos = expiryNanos;
      host.peers.get(nodeId).lossAcceptedUntilNanos = 0;
    }
    for (int nodeId : override.lostNodeIds()) {
      host.peers.get(nodeId).lossAcceptedUntilNanos = expiryNanos;
    }
  }

  void onGroupRemoved(int groupId) {
    if (latest != null) {
      removedGroupIds.add(groupId);
    }
  }

  /** Returns the epoch of the override in force for a group, or 0 if there is none. */
  long getEpoch(int groupId) {
    return latest != null && host.getNowNanos() < expiryNanos && !removedGroupIds.contains(groupId)
        ? latest.historyEpoch()
        : 0;
  }

  /** Returns whether an override has found that no running node holds an entry of the group. */
  boolean mayStartEmpty(int groupId) {
    return latest != null && !latest.survivingGroupIds().contains(groupId);
  }

  long getAgeNanos() {
    return host.getNowNanos() - startNanos;
  }

  List<Integer> getRunningNodeIds() {
    return latest == null ? List.of() : latest.runningNodeIds();
  }

  /** Returns whether {@code nodeId} was named as down, and has not been heard from since. */
  boolean isExcluded(int nodeId) {
    return nodeId != host.nodeId && host.getNowNanos() < host.peers.get(nodeId).excludedUntilNanos;
  }

  boolean isLossAccepted(int nodeId) {
    return host.getNowNanos() < host.peers.get(nodeId).lossAcceptedUntilNanos;
  }
}
