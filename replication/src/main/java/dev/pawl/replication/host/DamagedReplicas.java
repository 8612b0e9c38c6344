package dev.pawl.replication.host;

import dev.pawl.replication.group.Group;
import dev.pawl.replication.loop.HostContext;
import dev.pawl.replication.quorum.HistoryEpochs;
import dev.pawl.replication.quorum.Membership;
import dev.pawl.replication.quorum.SettledMembership;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** Replaces each replica whose stored data is damaged by an empty one, which peers then rebuild. */
final class DamagedReplicas {
  private final ReplicaHost host;
  private final HostContext context;
  private final Map<Integer, Group> groupsById;

  /** The history epoch of each damaged replica whose successor is not normal yet. */
  private final Map<Integer, Long> epochsByGroupId = new TreeMap<>();

  DamagedReplicas(ReplicaHost host, HostContext context, Map<Integer, Group> groupsById) {
    this.host = host;
    this.context = context;
    this.groupsById = groupsById;
  }

  /** The successor has lost its data. It keeps the term, and what the host's owner had set. */
  void replaceReplica(int groupId) {
    Group damaged = groupsById.get(groupId);
    context.scheduler.readClock();
    host.removeGroup(groupId);
    if (damaged == null) {
      return;
    }
    epochsByGroupId.putIfAbsent(groupId, HistoryEpochs.getEpochOfTerm(damaged.getTerm()));
    host.joinGroup(groupId, damaged.log.getHardState().joinVersion());
    if (damaged.recovery.isNormal()) {
      Objects.requireNonNull(groupsById.get(groupId))
          .recovery
          .succeedNormalReplica(damaged.getTerm(), damaged.log.getLastPosition());
    }
    SettledMembership settled = damaged.recovery.getSettledMembership();
    if (settled != null) {
      host.confirmMembership(groupId, settled);
    }
    host.setSettledVoters(groupId, damaged.demotionRules.getSettledVoters());
    Membership target = damaged.findTargetMembership();
    if (target != null) {
      host.setTargetMembership(groupId, target.voters(), target.learners(), target.version());
    }
  }

  void deleteReplacedData() {
    epochsByGroupId.entrySet().removeIf(entry -> tryFinish(entry.getKey(), entry.getValue()));
  }

  /** In a later history epoch a loss was accepted, so the damaged files may be the only copy. */
  private boolean tryFinish(int groupId, long epoch) {
    Group group = groupsById.get(groupId);
    if (group == null) {
      return true;
    }
    boolean isRebuilt = group.recovery.isNormal();
    if (isRebuilt && HistoryEpochs.getEpochOfTerm(group.getTerm()) == epoch) {
      context.storage.deleteQuarantinedData(groupId);
    }
    return isRebuilt;
  }
}
