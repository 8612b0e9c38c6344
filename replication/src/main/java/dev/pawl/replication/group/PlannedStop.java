package dev.pawl.replication.group;

import dev.pawl.replication.Replica;
import dev.pawl.replication.loop.HostContext;
import dev.pawl.replication.quorum.Membership;
import java.util.HashSet;
import java.util.Set;

/** Decides when a stopping node can exit: once its groups can do no more to prepare for that. */
public final class PlannedStop {
  private final Group group;
  private final HostContext host;

  /** The peers that have been normal and warm during the stop. */
  private final Set<Integer> readyIds = new HashSet<>();

  private long nextProbeNanos = Long.MIN_VALUE;

  public PlannedStop(Group group) {
    this.group = group;
    host = group.host;
  }

  public void onPeerReady(int nodeId) {
    if (host.peers.isStopping(host.nodeId)) {
      readyIds.add(nodeId);
    }
  }

  /** Returns whether no handover, demotion or promotion is still to be expected. */
  public boolean prepare() {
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
        && (group.demotionRules.isDeferred(host.nodeId)
            ? areOtherVotersReady(membership)
            : !group.demotionRules.mayDemote(host.nodeId))
        && membership.demoted().stream().noneMatch(host.peers::isRunningDuringStop);
  }

  /**
   * This replica stays a voter. Its machine may reboot, and its poll would then wait for a silent
   * voter, so the leader demotes that one first. Followers hear one another only if they ask.
   */
  private boolean areOtherVotersReady(Membership membership) {
    if (!group.recovery.isNormal()) {
      return true;
    }
    if (host.getNowNanos() >= nextProbeNanos) {
      nextProbeNanos = host.getNowNanos() + host.heartbeatIntervalNanos;
      membership.voters().stream().filter(this::isUnready).forEach(group.lineages::probe);
    }
    return membership.voters().stream()
        .filter(this::isUnready)
        .noneMatch(id -> group.demotionRules.mayDemote(id) || host.peers.isRunningDuringStop(id));
  }

  private boolean isUnready(int nodeId) {
    return nodeId != host.nodeId && !readyIds.contains(nodeId);
  }
}
