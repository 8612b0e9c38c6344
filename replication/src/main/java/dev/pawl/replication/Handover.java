package dev.pawl.replication;

import dev.pawl.replication.Message.TimeoutNow;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Transfers leadership: on request, before a planned stop, and when this node's loop, disk or clock
 * is unfit. Intake pauses until everything is committed and the target holds it, so nothing at the
 * commit gate fails.
 */
final class Handover {
  /** A disk is slow if its syncs take this many times as long as another's. */
  private static final int SLOW_DISK_FACTOR = 8;

  private final Group group;
  private final HostContext host;
  private final Leader leader;
  private @Nullable Replicator target;
  private boolean hasSentTimeout;
  private long deadlineNanos;
  private long retryNanos;
  private long lastFitNanos;

  /** The confirmation rounds that began after this loop's last stall, and after the one before. */
  private long lastStallRound = Long.MAX_VALUE;

  private long previousStallRound = Long.MAX_VALUE;

  Handover(Group group, Leader leader) {
    this.group = group;
    this.leader = leader;
    host = group.host;
    lastFitNanos = host.getNowNanos();
  }

  boolean isInProgress() {
    return target != null;
  }

  /** Returns the target once it has been told to campaign, and otherwise this node. */
  int getLeaderHint() {
    return target != null && hasSentTimeout ? target.nodeId : host.nodeId;
  }

  /** Returns whether a transfer to {@code nodeId} is now in progress. */
  boolean tryStart(int nodeId, String reason) {
    if (target == null && host.getNowNanos() >= retryNanos && isReadyToLead(nodeId)) {
      target = leader.getReplicator(nodeId);
      hasSentTimeout = false;
      restartTimeout(nodeId);
      group.reportEvent(
          ReplicaEvent.HANDOVER_STARTED, "hands over to node " + nodeId + ", because " + reason);
      group.activate();
    }
    return target != null && target.nodeId == nodeId;
  }

  /** Starts a transfer to the most preferred voter that is ready and passes {@code filter}. */
  void startToPreferred(IntPredicate filter, String reason) {
    for (int voterId : group.log.getMembership().voters()) {
      if (filter.test(voterId) && tryStart(voterId, reason)) {
        return;
      }
    }
  }

  /**
   * Returns whether no transfer is in progress, and the loop and the disk give no reason for one.
   */
  boolean isIdle() {
    return target == null
        && !host.scheduler.getStallMonitor().isRepeated(host.getNowNanos())
        && !isSlower(host.walSyncer.getDelayNanos(), 0);
  }

  void markFit() {
    lastFitNanos = host.getNowNanos();
  }

  void onHeartbeatInterval() {
    Membership membership = group.log.getMembership();
    boolean isClockTrusted = host.peers.isClockTrusted(host.nodeId, membership);
    IntPredicate isFitter =
        voterId ->
            voterId != host.nodeId
                && leader.isCaughtUp(voterId)
                && (!isClockTrusted
                    || isSlower(
                        host.walSyncer.getDelayNanos(), host.peers.get(voterId).syncDelayNanos));
    if (membership.voters().stream().noneMatch(isFitter::test)) {
      markFit();
    } else if (host.getNowNanos() - lastFitNanos >= host.electionTimeoutNanos) {
      startToPreferred(
          isFitter,
          isClockTrusted ? "this disk is slow or full" : "this clock differs from the majority's");
    }
  }

  /** A loop's own stall is no reason to abandon a transfer. */
  void onStall(long stallNanos) {
    deadlineNanos += stallNanos;
    previousStallRound = lastStallRound;
    lastStallRound = leader.requestConfirmation();
  }

  void process() {
    if (target == null && host.peers.isStopping(host.nodeId)) {
      startToPreferred(_ -> true, "this node is stopping");
    }
    if (target == null && host.scheduler.getStallMonitor().isRepeated(host.getNowNanos())) {
      startToPreferred(this::stallsLess, "this loop stalls repeatedly");
    }
    if (target == null) {
      return;
    }
    if (host.getNowNanos() >= deadlineNanos) {
      group.reportEvent(
          ReplicaEvent.HANDOVER_ABANDONED,
          "abandons the handover to node " + target.nodeId + " after its timeout");
      target = null;
      retryNanos = host.getNowNanos() + host.electionTimeoutNanos;
      return;
    }
    group.proposePending();
    long lastIndex = group.log.getLastIndex();
    if (!hasSentTimeout
        && target.getMatchIndex() == lastIndex
        && group.log.getCommitIndex() == lastIndex) {
      hasSentTimeout = true;
      // Intake that resumed during the target's campaign would make its log too old to win.
      restartTimeout(target.nodeId);
      target.send(new TimeoutNow());
    }
    host.scheduler.wakeAt(group, deadlineNanos);
  }

  private void restartTimeout(int targetId) {
    // The target has at most two syncs ahead of it before it holds the log, and one to campaign.
    long syncNanos = host.peers.get(targetId).syncDelayNanos;
    deadlineNanos = host.getNowNanos() + host.heartbeatIntervalNanos + 3 * syncNanos;
  }

  /**
   * A target that would itself have to hand over is refused, so leadership does not flap. So is one
   * with many entries to apply, since the group would be unavailable until it has applied them.
   */
  private boolean isReadyToLead(int nodeId) {
    Membership membership = group.log.getMembership();
    return nodeId != host.nodeId
        && membership.voters().contains(nodeId)
        && leader.isNormal(nodeId)
        && leader.isCaughtUp(nodeId)
        && leader.hasAppliedRecentEntries(nodeId)
        && host.peers.isClockTrusted(nodeId, membership)
        && !host.peers.isStopping(nodeId)
        && (!membership.voters().contains(host.nodeId)
            || host.peers.isStopping(host.nodeId)
            || !isLessFit(host.peers.get(nodeId)));
  }

  private boolean isLessFit(Peer peer) {
    return isSlower(peer.syncDelayNanos, host.walSyncer.getDelayNanos())
        || (group.rebuildPoll.isDamaged(peer.nodeId) && !group.store.hasLatentDamage())
        || peer.stallStatus.isWorseThan(host.scheduler.getStallStatus());
  }

  /**
   * A voter may have stalled together with this node, so its status counts only if it was sent
   * after the previous stall. Waiting for one from after the last would cost a round trip.
   */
  private boolean stallsLess(int voterId) {
    return voterId != host.nodeId
        && leader.hasConfirmed(voterId, previousStallRound)
        && host.scheduler.getStallStatus().isWorseThan(host.peers.get(voterId).stallStatus);
  }

  private boolean isSlower(long delayNanos, long otherDelayNanos) {
    return delayNanos > host.heartbeatIntervalNanos / 2
        && delayNanos > SLOW_DISK_FACTOR * otherDelayNanos;
  }
}
