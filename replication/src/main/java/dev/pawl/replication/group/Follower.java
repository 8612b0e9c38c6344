package dev.pawl.replication.group;

import dev.pawl.replication.log.ReplicaLog;
import dev.pawl.replication.quorum.LogPosition;
import dev.pawl.replication.transport.Envelope;
import dev.pawl.replication.transport.Message;
import dev.pawl.replication.transport.Message.Append;
import dev.pawl.replication.transport.Message.AppendAccepted;
import dev.pawl.replication.transport.Message.AppendRejected;
import dev.pawl.replication.transport.Message.ApplyLag;
import dev.pawl.replication.transport.Message.KeepAlive;
import dev.pawl.replication.transport.Message.KeepAliveResponse;
import dev.pawl.replication.transport.Message.RecoveryTarget;
import dev.pawl.replication.transport.Message.VolumeStatus;
import dev.pawl.replication.transport.Peer;
import dev.pawl.storage.LogEntry;
import java.util.OptionalLong;

/**
 * Appends the entries of one term's leader to the log, and reports how far they are durable.
 *
 * <p>While too many entries wait for the disk, it drops further ones. It rejects the resulting gap
 * only once there is room, so until then the leader's window stays full, and it sends none again.
 */
final class Follower {
  private final Group group;
  private final ReplicaLog log;
  private final int leaderId;
  private final long leaderBootId;

  /** The log is known to equal the leader's up to here. */
  private long verifiedIndex;

  private long confirmationRound;
  private long reportedIndex;
  private boolean hasReportedNormal;
  private boolean hasReportedLow;
  private ApplyLag reportedLag = ApplyLag.NONE;
  private boolean isLagReportDue;
  private boolean isResponseDue;
  private boolean isIdle;
  private boolean isKeepAliveResponseDue;

  /** The leader's last probe id, if a rejection waits for room in the WAL. */
  private OptionalLong deferredProbeId = OptionalLong.empty();

  Follower(Group group, int leaderId, long leaderBootId) {
    this.group = group;
    this.log = group.log;
    this.leaderId = leaderId;
    this.leaderBootId = leaderBootId;
  }

  /** Returns whether {@code envelope} comes from the leader's node after it has restarted. */
  boolean isFromRestartedLeader(Envelope envelope) {
    return envelope.senderId() == leaderId && envelope.senderBootId() != leaderBootId;
  }

  long getVerifiedIndex() {
    return verifiedIndex;
  }

  /** Returns the end of the leader's entries that are durable here. */
  long getMatchIndex() {
    return Math.min(verifiedIndex, log.getDurableIndex());
  }

  /** Returns whether the leader's last message was a keep-alive that matched this log. */
  boolean isIdle() {
    return isIdle;
  }

  /** A follower that has missed a commit does not answer, so the leader sends an append. */
  void onKeepAlive(KeepAlive keepAlive) {
    isIdle = keepAlive.commitIndex() == log.getCommitIndex();
    isKeepAliveResponseDue = isIdle;
  }

  void onHeartbeatInterval() {
    if (isKeepAliveResponseDue) {
      isKeepAliveResponseDue = false;
      send(new KeepAliveResponse());
    }
    boolean isFull = !group.host.storage.hasFreeSpace();
    long tenantLimitBytes = group.host.storage.getTenantLimitBytes();
    boolean isLow = isFull || tenantLimitBytes != Long.MAX_VALUE;
    if (isLow || hasReportedLow) {
      boolean isExhausted = group.host.storage.isSpaceExhausted();
      send(new VolumeStatus(isFull, isExhausted, group.store.getSizeBytes(), tenantLimitBytes));
    }
    hasReportedLow = isLow;
    isLagReportDue = reportedLag.lagMillis() > 0;
    reportFreeSpace();
  }

  /** All groups of a host have their heartbeat at one time, and share the report. */
  private void reportFreeSpace() {
    Peer peer = group.host.peers.get(leaderId);
    if (group.host.isFreeSpaceReportEnabled
        && peer.freeSpaceReportNanos != group.host.getNowNanos()) {
      peer.freeSpaceReportNanos = group.host.getNowNanos();
      send(new Message.FreeSpaceReport(group.host.storage.getReportedFreeBytes()));
      long limitPermille = group.host.memoryLimitPermille.getAsLong();
      if (limitPermille != Long.MAX_VALUE) {
        send(new Message.MemoryReport(limitPermille));
      }
    }
  }

  void onAppend(Envelope envelope, Append append) {
    isIdle = false;
    RecoveryTarget target = append.recoveryTarget();
    if (target != null && envelope.receiverBootId() == group.bootId) {
      group.recovery.onTarget(target);
    }
    if (append.previous().index() == 0) {
      group.recovery.onSnapshotRequestAnswered();
    }
    if (!log.contains(append.previous())) {
      if (deferredProbeId.isPresent()) {
        deferRejection(append);
      } else {
        reject(append.probeId(), findHint(append.previous()));
      }
      return;
    }
    markVerified(append.previous().index(), append);
    for (LogEntry entry : append.entries()) {
      if (entry.type() == LogEntry.COMMAND_WITHOUT_INPUTS
          && entry.index() > log.getLastIndex()
          && group.recovery.needsSnapshotForInputs()) {
        // The leader treats this as the rejection of an empty follower.
        send(new AppendRejected(append.probeId(), LogPosition.ZERO, LogPosition.ZERO));
        return;
      }
      if (entry.index() > log.getLastIndex() && !group.host.walSyncer.pollRoomToAppend(group)) {
        deferRejection(append);
        return;
      }
      if (!tryAppend(entry)) {
        reject(append.probeId(), LogPosition.ZERO);
        return;
      }
      markVerified(entry.index(), append);
    }
    if (verifiedIndex >= append.commitIndex()) {
      group.recovery.onCaughtUp();
    }
    confirmLeader(append);
  }

  private void deferRejection(Append append) {
    deferredProbeId = OptionalLong.of(append.probeId());
    confirmLeader(append);
  }

  private void confirmLeader(Append append) {
    confirmationRound = Math.max(confirmationRound, append.confirmationRound());
    isResponseDue |= append.isResponseRequested();
  }

  void process(Applier applier) {
    if (deferredProbeId.isPresent() && group.host.walSyncer.pollRoomToAppend(group)) {
      reject(deferredProbeId.getAsLong(), log.getLastPosition());
      deferredProbeId = OptionalLong.empty();
    }

    long matchIndex = getMatchIndex();
    boolean isNormal = group.recovery.isNormal();
    if (isResponseDue || matchIndex > reportedIndex || (isNormal && !hasReportedNormal)) {
      long unappliedCount = Math.max(0, log.getCommitIndex() - applier.getAppliedIndex());
      send(
          new AppendAccepted(
              verifiedIndex,
              matchIndex,
              unappliedCount,
              confirmationRound,
              isNormal,
              applier.pollWarm() && !applier.isStuck()));
      isResponseDue = false;
      reportedIndex = matchIndex;
      hasReportedNormal = isNormal;
    }
    reportApplyLag(applier.getBacklog());
  }

  private void reportApplyLag(ApplyBacklog backlog) {
    if (group.host.isApplyLagReportEnabled
        && (isLagReportDue
            || backlog.isPauseRequested() != reportedLag.isPauseRequested()
            || (backlog.getLagMillis() > 0) != (reportedLag.lagMillis() > 0))) {
      isLagReportDue = false;
      reportedLag = new ApplyLag(backlog.getLagMillis(), backlog.isPauseRequested());
      send(reportedLag);
    }
  }

  /** Returns false if {@code entry} conflicts with a committed one. */
  private boolean tryAppend(LogEntry entry) {
    if (entry.index() <= log.getLastIndex()) {
      if (log.getPosition(entry.index()).term() == entry.term()) {
        return true;
      }
      if (entry.index() <= log.getCommitIndex()) {
        return false;
      }
      group.onOverwrite(entry.index());
    }
    log.append(entry);
    return true;
  }

  private void markVerified(long index, Append append) {
    verifiedIndex = Math.max(verifiedIndex, index);
    log.advanceCommitIndex(Math.min(append.commitIndex(), verifiedIndex));
  }

  /**
   * Returns the last entry that may match the leader's log. It is before the commit index only if
   * an operator's override has discarded committed entries; the leader then forces a snapshot.
   */
  private LogPosition findHint(LogPosition previous) {
    if (previous.index() < log.getBaseIndex()) {
      return log.getPosition(log.getCommitIndex());
    }
    long index = log.findPossibleMatch(new LogPosition(previous.term(), previous.index() - 1));
    return index < log.getCommitIndex() ? LogPosition.ZERO : log.getPosition(index);
  }

  private void reject(long probeId, LogPosition hint) {
    send(new AppendRejected(probeId, hint, log.getPosition(log.getCommitIndex())));
  }

  private void send(Message message) {
    group.send(leaderId, leaderBootId, message);
  }
}
