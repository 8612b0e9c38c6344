package dev.pawl.replication.group;

import dev.pawl.replication.ReplicaEvent;
import dev.pawl.replication.loop.HandoverPacer;
import dev.pawl.replication.loop.HostContext;
import dev.pawl.replication.quorum.Membership;
import dev.pawl.replication.transport.Message.TimeoutNow;
import dev.pawl.replication.transport.Peer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Transfers leadership: on request, before a planned stop, and when this node's state machine,
 * loop, disk, link or clock is unfit. Intake pauses until everything is committed and the target
 * holds it, so nothing at the commit gate fails. {@link StepDownRule} covers a node that cannot do
 * that.
 */
public final class Handover {
  static final String UNFIT_REASON =
      "this disk or link is slow, this volume is full, or clients cannot use this node";

  /** A disk is slow if its syncs take this many times as long as another's. */
  private static final int SLOW_DISK_FACTOR = 8;

  /** Leaves time for the demotions, before a stopping node exits in any case. */
  private static final long MAX_PACED_STOP_MILLIS = 10_000;

  private static final int UNTRUSTED_CLOCK_DELAY_IN_ELECTION_TIMEOUTS = 10;

  private final Group group;
  private final HostContext host;
  private final Leader leader;
  private @Nullable Replicator target;
  private boolean hasSentTimeout;
  private long deadlineNanos;
  private long retryNanos;
  private long lastFitNanos;

  /** The group's intake in the last heartbeat interval, and the log's total at its end. */
  private double bytesPerSecond;

  private long appendedBytes;

  /** The confirmation rounds that began after this loop's last stall, and after the one before. */
  private long lastStallRound = Long.MAX_VALUE;

  private long previousStallRound = Long.MAX_VALUE;

  public Handover(Group group, Leader leader) {
    this.group = group;
    this.leader = leader;
    host = group.host;
    appendedBytes = group.log.getAppendedBytes();
    lastFitNanos = host.getNowNanos();
  }

  public boolean isInProgress() {
    return target != null;
  }

  /** Returns the target once it has been told to campaign, and otherwise this node. */
  public int getLeaderHint() {
    return target != null && hasSentTimeout ? target.nodeId : host.nodeId;
  }

  /** Like {@link #tryStart}, for a transfer that can wait for the {@link HandoverPacer}. */
  public boolean tryStartPaced(int nodeId, String reason) {
    return (isInProgress() || tryAcquirePace(nodeId)) && tryStart(nodeId, reason);
  }

  private boolean tryAcquirePace(int nodeId) {
    return canStart(nodeId)
        && host.handoverPacer.tryAcquire(host.peers.get(nodeId), bytesPerSecond);
  }

  private boolean canStart(int nodeId) {
    return target == null && host.getNowNanos() >= retryNanos && isReadyToLead(nodeId);
  }

  /** Returns whether a transfer to {@code nodeId} is now in progress. */
  private boolean tryStart(int nodeId, String reason) {
    if (canStart(nodeId)) {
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
  public void startToPreferred(IntPredicate filter, String reason) {
    for (int voterId : group.log.getMembership().voters()) {
      if (filter.test(voterId) && tryStart(voterId, reason)) {
        return;
      }
    }
  }

  /**
   * Returns whether no transfer is in progress, and the state machine, the loop, disk and link give
   * no reason for one.
   */
  public boolean isIdle() {
    return target == null
        && !group.isStuck()
        && !host.scheduler.getStallMonitor().isRepeated(host.getNowNanos())
        && !isSlower(host.peers.getLocalDelayNanos(), 0);
  }

  public void markFit() {
    lastFitNanos = host.getNowNanos();
  }

  public void onHeartbeatInterval() {
    long newBytes = group.log.getAppendedBytes() - appendedBytes;
    appendedBytes += newBytes;
    bytesPerSecond = 1e9 * newBytes / host.heartbeatIntervalNanos;
    Membership membership = group.log.getMembership();
    boolean isClockTrusted = host.peers.isClockTrusted(host.nodeId, membership);
    IntPredicate isFitter =
        voterId ->
            voterId != host.nodeId
                && leader.isCaughtUp(voterId)
                && (!isClockTrusted || isSlowerThan(voterId));
    if (membership.voters().stream().noneMatch(isFitter::test)) {
      markFit();
    } else if (host.getNowNanos() - lastFitNanos >= host.electionTimeoutNanos) {
      startToPreferred(
          isFitter, isClockTrusted ? UNFIT_REASON : "this clock differs from the majority's");
    }
  }

  /** A loop's own stall is no reason to abandon a transfer. */
  public void onStall(long stallNanos) {
    deadlineNanos += stallNanos;
    previousStallRound = lastStallRound;
    lastStallRound = leader.requestConfirmation();
  }

  public void process() {
    if (target == null && host.peers.isStopping(host.nodeId)) {
      startToPreferred(id -> !isStopPaced() || tryAcquirePace(id), "this node is stopping");
    }
    if (target == null && host.scheduler.getStallMonitor().isRepeated(host.getNowNanos())) {
      startToPreferred(this::stallsLess, "this loop stalls repeatedly");
    }
    if (target == null && leader.isEstablished() && group.isSlowToLead()) {
      startToPreferred(_ -> true, "this replica is cold or has many entries to apply");
    }
    if (target == null && group.isStuck()) {
      startToPreferred(_ -> true, "its waiting messages make no progress");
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

  /** Call it only while this node is stopping. */
  private boolean isStopPaced() {
    return host.peers.getStopDurationMillis() < MAX_PACED_STOP_MILLIS;
  }

  /**
   * Returns whether {@code nodeId} refuses requests or has a hung disk, unlike another running
   * replica. With an expired certificate it may not hear that replica, and would demote it. Late in
   * this node's stop, only a replica that can be elected counts.
   */
  private boolean hasFitterAlternative(int nodeId, Membership membership) {
    IntPredicate isUnfit = id -> host.peers.get(id).syncDelayNanos >= host.electionTimeoutNanos;
    return isUnfit.test(nodeId)
        && membership.getElectorate().getReplicas().stream()
            .filter(id -> isStopPaced() || (membership.isVoter(id) && leader.isNormal(id)))
            .anyMatch(
                id -> !host.peers.isStopping(id) && leader.isResponsive(id) && !isUnfit.test(id));
  }

  private void restartTimeout(int targetId) {
    // The target has at most two syncs ahead of it before it holds the log, and one to campaign.
    long syncNanos = host.peers.get(targetId).syncDelayNanos;
    deadlineNanos = host.getNowNanos() + host.heartbeatIntervalNanos + 3 * syncNanos;
  }

  /**
   * A target that would itself have to hand over is refused, so leadership does not flap. So is one
   * that has state to load or many entries to apply, since the group would stall meanwhile.
   */
  private boolean isReadyToLead(int nodeId) {
    Membership membership = group.log.getMembership();
    return nodeId != host.nodeId
        && membership.voters().contains(nodeId)
        && leader.isNormal(nodeId)
        && leader.isCaughtUp(nodeId)
        && leader.isWarm(nodeId)
        && leader.hasAppliedRecentEntries(nodeId)
        && (host.peers.isClockTrusted(nodeId, membership) || mayTrustOwnClock(nodeId))
        && !host.peers.isStopping(nodeId)
        && (host.peers.isStopping(host.nodeId)
            ? !hasFitterAlternative(nodeId, membership)
            : !membership.voters().contains(host.nodeId) || !isLessFit(host.peers.get(nodeId)));
  }

  /** A former leader may still have the vote of a demoted node's clock, which this node lacks. */
  private boolean mayTrustOwnClock(int nodeId) {
    Membership membership = group.log.getMembership();
    return !membership.demoted().isEmpty()
        && host.getNowNanos() - lastFitNanos
            >= UNTRUSTED_CLOCK_DELAY_IN_ELECTION_TIMEOUTS * host.electionTimeoutNanos
        && !host.peers.isClockClose(nodeId)
        && !host.peers.isClockTrusted(host.nodeId, membership);
  }

  private boolean isLessFit(Peer peer) {
    return isSlower(peer.syncDelayNanos, host.peers.getLocalDelayNanos())
        || (group.rebuildPoll.isDamaged(peer.nodeId) && !group.store.hasLatentDamage())
        || (peer.stallStatus.isWorseThan(host.scheduler.getStallStatus()) && canServeRequests());
  }

  private boolean canServeRequests() {
    return !host.walSyncer.refusesRequests()
        && host.peers.isClockTrusted(host.nodeId, group.log.getMembership());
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

  boolean isSlowerThan(int nodeId) {
    return isSlower(host.peers.getLocalDelayNanos(), host.peers.get(nodeId).syncDelayNanos);
  }

  private boolean isSlower(long delayNanos, long otherDelayNanos) {
    return delayNanos > host.heartbeatIntervalNanos / 2
        && delayNanos > SLOW_DISK_FACTOR * otherDelayNanos;
  }
}
