package dev.pawl.replication;

/** Decides when a stopping node can exit: once its groups can do no more to prepare for that. */
final class PlannedStop {
  private PlannedStop() {}

  /** Returns whether no handover or demotion of this node's replica is still to be expected. */
  static boolean isPrepared(Group group) {
    HostContext host = group.host;
    Membership membership = group.log.getMembership();
    Leader leader = group.getLeader();
    if (leader != null) {
      return membership.voters().stream()
          .noneMatch(
              id -> !host.peers.isStopping(id) && leader.isNormal(id) && leader.isResponsive(id));
    }
    int leaderId = group.getLeaderHint();
    if (!membership.isVoter(host.nodeId)
        || leaderId == Replica.NO_NODE
        || host.peers.isStopping(leaderId)) {
      return true;
    }
    // The promotion of a running replica will allow the demotion of this one.
    return !membership.isJoint()
        && !group.demotionRules.mayDemote(host.nodeId)
        && membership.demoted().stream().noneMatch(host.peers::isRunningDuringStop);
  }
}
