package dev.pawl.verify.simulation.cluster;

import dev.pawl.replication.ReplicaStatus;
import dev.pawl.replication.quorum.HistoryEpochs;
import dev.pawl.storage.GroupLog;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Samples the replicas' commit points, and checks that they all lie on one history. That finds a
 * fenced leader's commit even when no client happened to see it, and covers the catalog too.
 */
public final class CommitMonitor {
  private record HistoryId(int groupId, long epoch) {}

  private final Map<HistoryId, NavigableMap<Long, Long>> termsByIndexByHistory = new HashMap<>();
  private boolean isLossAllowed;

  /** From now on, each history epoch has a history of its own. */
  public void allowLoss() {
    isLossAllowed = true;
  }

  void checkReplica(int nodeId, ReplicaStatus status, GroupLog log) {
    long commitIndex = status.commitIndex();
    // While a snapshot is installed, the log and the commit index belong to different moments.
    if (commitIndex <= log.getBaseIndex() || commitIndex > log.getLastIndex()) {
      return;
    }
    long term = log.getTerm(commitIndex);
    long epoch = isLossAllowed ? status.getHistoryEpoch() : 0;
    if (HistoryEpochs.getEpochOfTerm(term) < epoch) {
      // The new epoch has no committed entry here yet, and may replace this one.
      return;
    }
    NavigableMap<Long, Long> termsByIndex =
        termsByIndexByHistory.computeIfAbsent(
            new HistoryId(status.groupId(), epoch), _ -> new TreeMap<>());
    Map.Entry<Long, Long> earlier = termsByIndex.floorEntry(commitIndex);
    Map.Entry<Long, Long> later = termsByIndex.higherEntry(commitIndex);
    boolean followsEarlier =
        earlier == null
            || earlier.getKey() < log.getBaseIndex()
            || log.getTerm(earlier.getKey()) == earlier.getValue();
    Invariant.P3_SINGLE_HISTORY.require(
        followsEarlier && (later == null || term <= later.getValue()),
        "node %d committed entry %d of group %d in term %d, against the index=term pairs %s and %s",
        nodeId,
        commitIndex,
        status.groupId(),
        term,
        String.valueOf(earlier),
        String.valueOf(later));
    termsByIndex.put(commitIndex, term);
  }
}
