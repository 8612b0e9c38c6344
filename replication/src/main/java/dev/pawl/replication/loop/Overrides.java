package dev.pawl.replication.loop;

import dev.pawl.replication.Replica;
import dev.pawl.replication.quorum.OperatorOverride;
import dev.pawl.replication.transport.Peer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The {@link OperatorOverride}s in force on one host. They add up, under the epoch of the latest.
 *
 * <p>An override covers only the data that was lost before it was given. So it is not stored, and
 * does not apply to a replica whose data is deleted afterwards.
 */
public final class Overrides {
  private static final int DURATION_IN_ELECTION_TIMEOUTS = 60;

  private final HostContext host;

  /** For each group, the epoch of the last override that preceded a deletion of its replica. */
  private final Map<Integer, Long> removalEpochsByGroupId = new HashMap<>();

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
    startNanos = host.getNowNanos();
    expiryNanos = host.getNowNanos() + DURATION_IN_ELECTION_TIMEOUTS * host.electionTimeoutNanos;
    for (int nodeId : override.runningNodeIds()) {
      host.peers.get(nodeId).excludedUntilNanos = 0;
    }
    for (int nodeId : override.downNodeIds()) {
      host.peers.get(nodeId).excludedUntilNanos = expiryNanos;
      host.peers.get(nodeId).lossAcceptedUntilNanos = 0;
      host.peers.get(nodeId).isHistoryLost = override.lostNodeIds().contains(nodeId);
    }
    for (int nodeId : override.lostNodeIds()) {
      host.peers.get(nodeId).lossAcceptedUntilNanos = expiryNanos;
      host.peers.get(nodeId).lossAcceptedEpoch = override.historyEpoch();
    }
  }

  public void onGroupRemoved(int groupId) {
    if (latest != null) {
      removalEpochsByGroupId.put(groupId, latest.historyEpoch());
    }
  }

  /** Returns the epoch of the override in force for a group, or 0 if there is none. */
  public long getEpoch(int groupId) {
    return latest != null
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
