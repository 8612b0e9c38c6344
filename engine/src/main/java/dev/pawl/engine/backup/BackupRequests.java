package dev.pawl.engine.backup;

import dev.pawl.engine.forwarding.Forwarder;
import dev.pawl.engine.runtime.Call;
import dev.pawl.engine.runtime.LeaderLog;
import dev.pawl.engine.schedule.Scheduler;
import dev.pawl.engine.state.PartitionState;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.PartitionRequest.CutHolder;
import dev.pawl.protocol.PartitionRequest.Pause;
import dev.pawl.protocol.Request.Done;
import dev.pawl.replication.Replica;
import java.util.ArrayList;
import java.util.List;

/**
 * Takes a partition's cut while its forwarding is paused. The pause is not logged: a backup counts
 * only if the same term of leadership that paused confirms the resumption.
 */
final class BackupRequests {
  private static final long MAX_PAUSE_NANOS = 30_000_000_000L;
  static final Failure INTERRUPTED =
      Failure.of(
          ErrorCode.NOT_FOUND,
          "a partition has lost its part of the backup, by a change of leader, a timeout or another backup");

  private enum Phase {
    NONE,
    PAUSED,
    CUTTING,
    CUT,
    RESUMED
  }

  private final Replica replica;
  private final PartitionState state;
  private final LeaderLog log;
  private final Scheduler scheduler;
  private final Forwarder forwarder;
  private final BackupSnapshot cut;
  private final List<Call> callsAwaitingCut = new ArrayList<>();
  private Phase phase = Phase.NONE;
  private long backupId;
  private Pause pause = new Pause(0);
  private long pausePosition;
  private long pauseDeadlineNanos;

  BackupRequests(
      Replica replica,
      PartitionState state,
      LeaderLog log,
      Scheduler scheduler,
      Forwarder forwarder,
      BackupSnapshot cut) {
    this.replica = replica;
    this.state = state;
    this.log = log;
    this.scheduler = scheduler;
    this.forwarder = forwarder;
    this.cut = cut;
  }

  void pauseForwarding(Call call, long newBackupId) {
    if (newBackupId != backupId) {
      abort();
      backupId = newBackupId;
      phase = Phase.PAUSED;
      pauseDeadlineNanos = scheduler.getNowNanos() + MAX_PAUSE_NANOS;
      forwarder.setPaused(true);
      log.propose();
      pause = new Pause(replica.getAppliedIndex());
      pausePosition = state.getPosition();
    }
    call.replyAfterConfirmation(pause);
  }

  void takeCut(Call call, long requestedId, Pause expectedPause) {
    if (requestedId != backupId || !pause.equals(expectedPause) || phase == Phase.NONE) {
      throw INTERRUPTED.toException();
    }
    callsAwaitingCut.add(call);
    if (phase == Phase.PAUSED) {
      phase = Phase.CUTTING;
      cut.request(requestedId, () -> onCutTaken(requestedId));
    } else if (phase != Phase.CUTTING) {
      answerWaitingCalls();
    }
  }

  private void onCutTaken(long takenId) {
    if (takenId == backupId && phase == Phase.CUTTING) {
      phase = Phase.CUT;
      answerWaitingCalls();
    }
  }

  private void answerWaitingCalls() {
    CutHolder holder =
        new CutHolder(
            replica.getLeaderId(),
            state.getUnusedEpoch(),
            state.getTimeMillis(),
            cut.findVersion(),
            pausePosition);
    callsAwaitingCut.forEach(call -> call.replyAfterCommit(holder));
    callsAwaitingCut.clear();
  }

  void resumeForwarding(Call call, long requestedId) {
    if (requestedId != backupId) {
      throw INTERRUPTED.toException();
    } else if (phase != Phase.CUT && phase != Phase.RESUMED) {
      abort();
      throw INTERRUPTED.toException();
    }
    phase = Phase.RESUMED;
    forwarder.setPaused(false);
    call.replyAfterConfirmation(new Done());
  }

  void endPauseIfDue() {
    if (forwarder.isPaused() && scheduler.getNowNanos() > pauseDeadlineNanos) {
      abort();
    }
  }

  private void abort() {
    phase = Phase.NONE;
    forwarder.setPaused(false);
    callsAwaitingCut.forEach(call -> call.fail(INTERRUPTED));
    callsAwaitingCut.clear();
  }
}
