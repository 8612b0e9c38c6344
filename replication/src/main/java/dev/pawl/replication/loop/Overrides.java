package dev.pawl.replication.loop;

import dev.pawl.replication.Replica;
import dev.pawl.replication.quorum.OperatorOverride;
import dev.pawl.replication.transport.Peer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The {@link OperatorOverride}s in force on one host. They add up, under the epoch of the latest.
 *
 * <p>An override covers only the data that was lost before it was given. So it is not stored, and
 * does not apply to a replica whose data is deleted afterwards.
 *
 * <p>A skipped node does not learn of the override, and would still confirm a proven restart. So an
 * override takes effect only once every restart marker that could join it has expired:
 *
 * <ul>
 *   <li>any that this node has left on another machine, which is older than this process;
 *   <li>those of the stopped nodes that are given up, if another skipped node could confirm them.
 * </ul>
 */
public final class Overrides {
  private static final int DURATION_IN_ELECTION_TIMEOUTS = 60;

  private final HostContext host;

  /** For each group, the epoch of the last override that preceded a deletion of its replica. */
  private final Map<Integer, Long> removalEpochsByGroupId = new HashMap<>();

  private final Set<Integer> excludedIds = new TreeSet<>();
  private @Nullable OperatorOverride latest;
  private long startNanos;
  private long expiryNanos;

  public Overrides(HostContext host) {
    this.host = host;
  }

  /** Ignores an override that a later one has overtaken. For each node, the latest decides. */
  public void add(OperatorOverride override) {
    long latestEpoch = latest == null ? 0 : latest.historyEpoch();
    if (override.historyEpoch() < latestEpoch) {
      return;
    }
    latest = override;
    expiryNanos = host.getNowNanos() + DURATION_IN_ELECTION_TIMEOUTS * host.electionTimeoutNanos;
    for (int nodeId : override.runningNodeIds()) {
      host.peers.get(nodeId).excludedUntilNanos = 0;
    }
    for (int nodeId : override.downNodeIds()) {
      if (!isDeclaredStopped(nodeId)) {
        host.peers.get(nodeId).declaredStoppedNanos = host.getNowNanos();
      }
      host.peers.get(nodeId).excludedUntilNanos = expiryNanos;
      host.peers.get(nodeId).lossAcceptedUntilNanos = 0;
      host.peers.get(nodeId).isHistoryLost = override.lostNodeIds().contains(nodeId);
    }
    for (int nodeId : override.lostNodeIds()) {
      host.peers.get(nodeId).lossAcceptedUntilNanos = expiryNanos;
      host.peers.get(nodeId).lossAcceptedEpoch = override.historyEpoch();
    }
    excludedIds.addAll(override.downNodeIds());
    excludedIds.removeIf(nodeId -> !isExcluded(nodeId));
    startNanos = Math.max(host.getNowNanos(), computeMarkerExpiryNanos());
  }

  /** The host's time starts at 0, and passes no faster than the machine's. */
  private long computeMarkerExpiryNanos() {
    if (excludedIds.isEmpty()) {
      return 0;
    }
    // A proof needs two nodes, so one of the skipped may keep its marker.
    long lastStopNanos =
        excludedIds.stream()
            .filter(this::isDeclaredStopped)
            .mapToLong(nodeId -> host.peers.get(nodeId).declaredStoppedNanos)
            .sorted()
            .limit(excludedIds.size() - 1)
            .max()
            .orElse(0);
    return lastStopNanos + TimeUnit.MILLISECONDS.toNanos(host.config.getMarkerExpiryWaitMillis());
  }

  private boolean isDeclaredStopped(int nodeId) {
    return isExcluded(nodeId) && host.getNowNanos() < host.peers.get(nodeId).lossAcceptedUntilNanos;
  }

  /** Returns the time until the last override takes effect, or 0 if it has or skips no node. */
  public long getDelayNanos() {
    return excludedIds.stream().anyMatch(this::isExcluded) ? Math.max(0, -getAgeNanos()) : 0;
  }

  public void onGroupRemoved(int groupId) {
    if (latest != null) {
      removalEpochsByGroupId.put(groupId, latest.historyEpoch());
    }
  }

  /** Returns the epoch of the override in force for a group, or 0 if there is none. */
  public long getEpoch(int groupId) {
    return latest != null
            && host.getNowNanos() >= startNanos
            && host.getNowNanos() < expiryNanos
            && coversReplica(latest.historyEpoch(), groupId)
        ? latest.historyEpoch()
        : 0;
  }

  /** Returns whether an override has found that no running node holds an entry of the group. */
  public boolean mayStartEmpty(int groupId) {
    return latest != null && !latest.survivingGroupIds().contains(groupId);
  }

  public long getAgeNanos() {
    return host.getNowNanos() - startNanos;
  }

  /** Returns the running nodes that may hold an entry of the group, whether or not they vote. */
  public List<Integer> getHolderIds(int groupId) {
    if (latest == null) {
      return List.of();
    }
    return groupId == Replica.CATALOG_GROUP_ID
        ? latest.runningNodeIds()
        : latest.holderIdsByGroupId().getOrDefault(groupId, List.of());
  }

  /** Returns whether {@code nodeId} was named as down, and has not been heard from since. */
  public boolean isExcluded(int nodeId) {
    return nodeId != host.nodeId && host.getNowNanos() < host.peers.get(nodeId).excludedUntilNanos;
  }

  public boolean isLossAccepted(int groupId, int nodeId) {
    Peer peer = host.peers.get(nodeId);
    return host.getNowNanos() < peer.lossAcceptedUntilNanos
        && coversReplica(peer.lossAcceptedEpoch, groupId);
  }

  private boolean coversReplica(long overrideEpoch, int groupId) {
    return overrideEpoch > removalEpochsByGroupId.getOrDefault(groupId, 0L);
  }
}
