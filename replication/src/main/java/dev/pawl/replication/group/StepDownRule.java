package dev.pawl.replication.group;

import dev.pawl.replication.loop.HostContext;
import dev.pawl.replication.quorum.Membership;
import dev.pawl.replication.transport.Message.TimeoutNow;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;

/**
 * Decides when a leader with an unfit disk or link stops waiting for a {@link Handover}, which
 * needs both of them, and has the group fail over as after a crash. See journal/degraded-nodes.md.
 *
 * <p>The much faster voters must form a quorum. So an overload, which slows all nodes alike, ends
 * no term, and neither does a fault beside which the group needs this node.
 */
final class StepDownRule {
  private final Group group;
  private final HostContext host;
  private final Leader leader;
  private long lastFitNanos;

  StepDownRule(Group group, Leader leader) {
    this.group = group;
    this.leader = leader;
    host = group.host;
    markFit();
  }

  void markFit() {
    lastFitNanos = host.getNowNanos();
  }

  /** Returns whether to step down now. Call it at each heartbeat at which the group is not idle. */
  boolean pollDue() {
    Membership membership = group.log.getMembership();
    if (!membership.hasQuorum(this::isFitter)) {
      markFit();
      return false;
    }
    if (!membership.hasQuorum(leader::isResponsive)) {
      return true;
    }

    // The handover starts after one election timeout. A leader that is slow but serves waits on.
    return host.getNowNanos() - lastFitNanos >= host.electionTimeoutNanos * 3 / 2
        && (host.linkMonitor.isSlow()
            || host.walSyncer.getDelayNanos() >= host.electionTimeoutNanos / 2);
  }

  /** Starts the followers' election, which would otherwise wait until this node is silent. */
  void notifyFollowers() {
    List<Replicator> followers =
        group.log.getMembership().getAllVoters().stream()
            .filter(this::isFitter)
            .map(id -> Objects.requireNonNull(leader.getReplicator(id)))
            .toList();
    if (host.linkMonitor.isSlow()) {
      // Each of the queued frames would restart their election timeouts.
      followers.forEach(follower -> host.peers.resetConnection(follower.nodeId));
      host.linkMonitor.startHoldOff();
    }
    followers.stream()
        .max(Comparator.comparingLong(Replicator::getSentIndex))
        .ifPresent(follower -> follower.send(new TimeoutNow()));
  }

  /** On a slow link, this group's answers wait behind the frames of other groups. */
  private boolean isFitter(int nodeId) {
    return nodeId != host.nodeId
        && leader.getHandover().isSlowerThan(nodeId)
        && leader.isNormal(nodeId)
        && !host.peers.isStopping(nodeId)
        && (leader.isResponsive(nodeId)
            || (host.linkMonitor.isSlow()
                && host.peers.hasSentFrameWithin(nodeId, host.config.electionTimeoutMillis() / 2)));
  }
}
