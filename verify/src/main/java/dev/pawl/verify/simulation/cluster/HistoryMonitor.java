package dev.pawl.verify.simulation.cluster;

import dev.pawl.protocol.Routing;
import dev.pawl.replication.ReplicaStatus;
import dev.pawl.storage.GroupLog;
import dev.pawl.storage.LogEntry;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Checks {@link Invariant#INPUTS_ON_TWO_DISKS} whenever a copy of history ends, by reading that
 * replica's disk, and whenever a move deletes a replica.
 */
public final class HistoryMonitor {
  private record ReplicaId(int nodeId, int groupId) {}

  private final Cluster cluster;

  /** The replicas that reported no gap when they were last inspected. */
  private final Set<ReplicaId> completeReplicas = new HashSet<>();

  /** The replicas that have reported no gap at some time, and that no move has deleted since. */
  private final Set<ReplicaId> holders = new HashSet<>();

  private final Map<Integer, Long> lastIndexesByGroup = new TreeMap<>();
  private final Map<Integer, Long> lastIndexesAtLoss = new HashMap<>();

  /** Up to these, two disks have lost data since the entry was written. */
  private final Map<Integer, Long> losableIndexes = new HashMap<>();

  private int requiredCopyCount = Scenario.REPLICA_COUNT;
  private boolean hasBudgetEnded;
  private boolean hasAcceptedLoss;

  HistoryMonitor(Cluster cluster) {
    this.cluster = cluster;
  }

  void onAppend(int groupId, LogEntry entry) {
    Invariant.INPUTS_ON_TWO_DISKS.require(
        entry.type() != LogEntry.COMMAND_WITHOUT_INPUTS,
        "a replica of group %d stored entry %d without its inputs",
        groupId,
        entry.index());
    lastIndexesByGroup.merge(groupId, entry.index(), Math::max);
  }

  /** A disk was emptied, replaced by an older copy or damaged. */
  void onDataLost() {
    losableIndexes.putAll(lastIndexesAtLoss);
    lastIndexesAtLoss.putAll(lastIndexesByGroup);
  }

  /** A node has dropped history for its age or size, so a copy may end early from now on. */
  void onHistoryExpired() {
    hasBudgetEnded = true;
  }

  /** The replicas of a node that is being removed need only two successors, if it is dead. */
  public void onNodeRemoved() {
    requiredCopyCount = 2;
  }

  void checkReplica(int nodeId, ReplicaStatus status, GroupLog log) {
    ReplicaId replica = new ReplicaId(nodeId, status.groupId());
    hasAcceptedLoss |= status.getHistoryEpoch() > 0 && !cluster.getScenario().usesOverride();
    if (status.groupId() == Routing.CATALOG_GROUP
        || status.isCopyingHistory()
        || status.isRecovering()) {
      completeReplicas.remove(replica);
    } else if (completeReplicas.add(replica)) {
      holders.add(replica);
      FirstEntryFinder finder = new FirstEntryFinder(status.commitIndex() + 1);
      log.readHistory(status.commitIndex(), finder, () -> checkHistory(replica, finder));
    }
  }

  private void checkHistory(ReplicaId replica, FirstEntryFinder finder) {
    Invariant.INPUTS_ON_TWO_DISKS.require(
        finder.firstIndex - 1 <= losableIndexes.getOrDefault(replica.groupId(), 0L)
            || finder.hasFoundDamage
            || !holders.contains(replica)
            || mayLackHistory(),
        "node %d reports no gap in the history of group %d, but lacks entry %d",
        replica.nodeId(),
        replica.groupId(),
        finder.firstIndex - 1);
  }

  void checkDeletion(int nodeId, int groupId) {
    cluster.inspectReplicasExcept(nodeId);
    ReplicaId replica = new ReplicaId(nodeId, groupId);
    completeReplicas.remove(replica);
    boolean wasHolder = holders.remove(replica);
    List<Integer> holderIds =
        holders.stream()
            .filter(holder -> holder.groupId() == groupId)
            .map(ReplicaId::nodeId)
            .sorted()
            .toList();
    Invariant.INPUTS_ON_TWO_DISKS.require(
        !wasHolder || holderIds.size() >= requiredCopyCount || hasAcceptedLoss,
        "node %d deleted its replica of group %d when only nodes %s had copied the history",
        nodeId,
        groupId,
        holderIds);
  }

  private boolean mayLackHistory() {
    return hasBudgetEnded
        || hasAcceptedLoss
        || cluster.getMachines().stream().anyMatch(Machine::mayHaveExpiredHistory);
  }

  private static final class FirstEntryFinder implements GroupLog.HistoryVisitor {
    long firstIndex;
    boolean hasFoundDamage;

    FirstEntryFinder(long endIndex) {
      firstIndex = endIndex;
    }

    @Override
    public boolean visit(LogEntry entry) {
      firstIndex = entry.index();
      return true;
    }

    @Override
    public void onDamage(String description) {
      hasFoundDamage = true; // The replica learns of it by this read.
    }
  }
}
