package dev.pawl.engine.leader;

import dev.pawl.engine.log.Invocation;
import dev.pawl.engine.log.RecordType;
import dev.pawl.engine.log.Slice;
import dev.pawl.engine.log.Timers;
import dev.pawl.engine.schedule.Task;
import dev.pawl.engine.state.InstanceCache;
import dev.pawl.engine.state.Instances;
import dev.pawl.engine.state.ModuleWakeups;
import dev.pawl.engine.state.OutageNotes;
import dev.pawl.engine.state.Wakeup;
import dev.pawl.engine.state.Wakeups;
import dev.pawl.protocol.Failure;
import dev.pawl.replication.GatedAction;
import dev.pawl.sandbox.Callback;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Gives each module that has due {@link Wakeup}s a task, which fires one timer in each step. */
final class TimerDispatch {
  private static final int MAX_MODULES_PER_TURN = 512;
  private static final int PREFETCH_WAKEUP_COUNT = 256;

  private static final long STALLED_RETRY_MILLIS = 10;

  /** A later wake-up needs no deadline yet, because heartbeats cause earlier turns. */
  private static final long MAX_WAIT_MILLIS = 1_000;

  private static final long MAX_UNRECORDED_MILLIS = 5_000;

  private final LeaderContext leader;
  private final TimerHold hold;
  private final Callbacks callbacks;
  private final StorageQuotas quotas;
  private final StreamOutages outages;
  private final Wakeups wakeups;
  private final StallNote stallNote = new StallNote();
  private final PartitionOutageNotes partitionNotes;

  TimerDispatch(
      LeaderContext leader,
      TimerHold hold,
      Callbacks callbacks,
      StorageQuotas quotas,
      StreamOutages outages) {
    this.outages = outages;
    this.leader = leader;
    this.hold = hold;
    this.callbacks = callbacks;
    this.quotas = quotas;
    wakeups = leader.state().getWakeups();
    partitionNotes = new PartitionOutageNotes(leader, hold);
  }

  void dispatchDueWakeups() {
    outages.pollOutages();
    stallNote.appendIfStalled();
    long maxDeadlineMillis = updateMaxDeadlineMillis();
    if (maxDeadlineMillis == Long.MIN_VALUE) {
      return;
    }
    recordSlewedTime();
    if (getWaitMillis() > 0) {
      return;
    }
    long throughMillis = Math.min(leader.log().readTimeMillis(), maxDeadlineMillis);
    for (int count = 0;
        count < MAX_MODULES_PER_TURN && wakeups.getEarliestMillis() <= throughMillis;
        count++) {
      ModuleWakeups due = wakeups.takeEarliest();
      ActiveStream stream = leader.loop().directory().find(due.getStreamId());
      if (stream != null) {
        leader.waiting().add(WaitingWork.Kind.TIMERS, stream, new DueWakeups(due, throughMillis));
      }
    }
  }

  long getNextDeadlineNanos() {
    long waitMillis = getWaitMillis();
    if (waitMillis > MAX_WAIT_MILLIS) {
      return Long.MAX_VALUE;
    } else if (waitMillis <= 0) {
      waitMillis =
          leader.canRunCallbacks() && !leader.replica().isStalled() ? 0 : STALLED_RETRY_MILLIS;
    }
    long dueNanos = getNowNanos() + TimeUnit.MILLISECONDS.toNanos(waitMillis);
    return wakeups.getEarliestMillis() <= hold.getReleasedThroughMillis()
        ? dueNanos
        : Math.max(hold.getEndNanos(), dueNanos);
  }

  /**
   * Tells the hold whether the partition is available, and returns the latest deadline of a timer
   * that may fire once it is due, or {@link Long#MIN_VALUE} if none may.
   */
  private long updateMaxDeadlineMillis() {
    if (wakeups.hasTimers() && leader.replica().isStalled()) {
      hold.onStalled();
      return Long.MIN_VALUE;
    } else if (wakeups.hasTimers() && !leader.canRunCallbacks()) {
      partitionNotes.onUnavailable(getNowNanos());
      return Long.MIN_VALUE;
    }
    hold.onAvailable(getNowNanos(), leader.loop().clock().getEpochMillis());
    partitionNotes.onAvailable(getNowNanos());
    if (!wakeups.hasTimers()) {
      return Long.MIN_VALUE;
    } else if (getNowNanos() >= hold.getEndNanos()) {
      return Long.MAX_VALUE;
    }
    hold.advancePeriod(leader.log().estimateTimeMillis());
    return hold.getReleasedThroughMillis();
  }

  /** While recorded time is ahead of the wall clock, a new leader continues from the last entry. */
  private void recordSlewedTime() {
    long recordedMillis = leader.state().getTimeMillis();
    if (recordedMillis > leader.loop().clock().getEpochMillis()
        && leader.log().estimateTimeMillis() - recordedMillis >= MAX_UNRECORDED_MILLIS) {
      leader.log().append(RecordType.NOTE_REVISION, 0, 0, 0, 0);
    }
  }

  private long getNowNanos() {
    return leader.loop().scheduler().getNowNanos();
  }

  /**
   * Returns the time until the earliest wake-up, without the cost of checking the clock's trust.
   */
  private long getWaitMillis() {
    return wakeups.getEarliestMillis() - leader.log().estimateTimeMillis();
  }

  /** Logs a stall once. A note that is slow to commit causes no further one. */
  private final class StallNote implements GatedAction {
    private boolean isNoted;
    private boolean isUncommitted;

    void appendIfStalled() {
      if (!wakeups.hasTimers() || !leader.replica().isStalled()) {
        isNoted = false;
      } else if (!isNoted && !isUncommitted && !leader.replica().isHandingOver()) {
        isNoted = isUncommitted = true;
        leader.log().append(RecordType.NOTE_REVISION, 0, 0, OutageNotes.STALL, 0);
        leader.log().releaseAfterCommit(this);
      }
    }

    @Override
    public void onCommitted() {
      isUncommitted = false;
    }

    @Override
    public void onOutcomeUnknown() {
      isUncommitted = false;
    }
  }

  /** Handles a module's wake-ups up to a time, and then returns the module to the schedule. */
  private final class DueWakeups implements Task {
    private final ModuleWakeups due;
    private long throughMillis;

    private long dispatchNanos = getNowNanos();

    /** The wake-up whose callback was discarded because it would keep adding to a full outbox. */
    private @Nullable Wakeup repeatingSender;

    /** Set while the first wake-up waits for room, which later timers may have to make. */
    private @Nullable WakeupCursor cursor;

    private long resumeNanos = Long.MIN_VALUE;

    /** Bounds the sum of the holds after refusals, so that repeated ones starve no timer. */
    private long remainingHoldNanos = TimerHold.PERIOD_NANOS;

    DueWakeups(ModuleWakeups due, long throughMillis) {
      this.due = due;
      this.throughMillis = throughMillis;
    }

    @Override
    public Progress run() {
      ActiveStream stream = leader.loop().directory().find(due.getStreamId());
      if (stream != null
          && (!hasStreamResumed(stream)
              || isHeld()
              || leader
                  .waiting()
                  .hasMessageFrom(stream.id(), Math.max(dispatchNanos, resumeNanos)))) {
        return Progress.BLOCKED;
      }
      ActiveModule module = stream == null ? null : stream.findModule(due.getModuleId());
      if (stream == null || module == null) {
        // Housekeeping drops the wake-ups of a removed module.
        return Progress.DONE;
      }
      if (due.getEarliestMillis() > throughMillis) {
        return finish();
      }
      Wakeup wakeup = due.findFirst();
      if (repeatingSender == null || quotas.hasRoomForRepeatingSender(stream.tenant())) {
        repeatingSender = null;
        cursor = null;
        return wakeup == null ? Progress.BLOCKED : handleWakeup(stream, module, wakeup);
      } else if (cursor == null) {
        cursor = new WakeupCursor(leader, due, repeatingSender);
      }
      return handleLaterWakeup(stream, module, cursor);
    }

    private Progress handleLaterWakeup(
        ActiveStream stream, ActiveModule module, WakeupCursor cursor) {
      long maxDeadlineMillis = updateMaxDeadlineMillis();
      Wakeup wakeup = cursor.findNext(throughMillis);
      if (wakeup == null) {
        throughMillis =
            Math.max(throughMillis, Math.min(leader.log().readTimeMillis(), maxDeadlineMillis));
        dispatchNanos = getNowNanos();
        return Progress.BLOCKED;
      }
      byte[] instance = leader.state().getInstances().find(module.getId(), Slice.of(wakeup.key()));
      if (instance == null || wakeup.timeMillis() > maxDeadlineMillis) {
        return Progress.BLOCKED;
      } else if (wakeup.equals(repeatingSender)
          || Instances.getWakeupMillis(instance) != wakeup.timeMillis()) {
        cursor.advance();
        return Progress.YIELDED;
      }
      return handleWakeup(stream, module, wakeup);
    }

    private boolean isHeld() {
      return Math.min(due.getEarliestMillis(), throughMillis) > updateMaxDeadlineMillis();
    }

    private boolean hasStreamResumed(ActiveStream stream) {
      if (outages.updateOutage(stream)) {
        return false;
      }
      long startNanos = Math.max(resumeNanos, getNowNanos());
      long endNanos = Math.min(outages.getHoldEndNanos(stream), startNanos + remainingHoldNanos);
      if (endNanos > startNanos) {
        remainingHoldNanos -= endNanos - startNanos;
        resumeNanos = endNanos;
      }
      return getNowNanos() >= resumeNanos;
    }

    private Progress handleWakeup(ActiveStream stream, ActiveModule module, Wakeup wakeup) {
      Slice key = Slice.of(wakeup.key());
      Progress progress = callbacks.prepare(stream, module, key);
      if (progress != Progress.DONE) {
        return progress;
      } else if (quotas.areTimersPaused(stream)) {
        // A conversion has reached a quota, and may not have been the instance's last.
        return Progress.BLOCKED;
      }
      byte[] instance = callbacks.getPrepared(module, key);
      if (Instances.getWakeupMillis(instance) != wakeup.timeMillis()) {
        if (wakeup.equals(due.findFirst())) {
          throw new IllegalStateException(
              "an instance of module %d has wake-up time %d, but is queued for %d"
                  .formatted(
                      module.getId(), Instances.getWakeupMillis(instance), wakeup.timeMillis()));
        }
        // A conversion has moved the wake-up.
        return Progress.YIELDED;
      }
      if (!openEntryAt(wakeup.timeMillis())) {
        return finish();
      }
      Slice timers = Instances.viewTimers(instance, new Slice());
      int earliest = Timers.findEarliest(timers);
      if (Timers.getDeadlineMillis(timers, earliest) > leader.state().getTimeMillis()) {
        callbacks.change(RecordType.REARM, stream, module, key, instance);
      } else {
        callbacks.run(
            stream,
            module,
            new Invocation().setEvent(Callback.TIMER, Timers.getId(timers, earliest), key),
            execution -> logFiring(stream, wakeup, execution));
      }
      return due.getEarliestMillis() > throughMillis ? finish() : Progress.YIELDED;
    }

    /** Only timers that leave fewer timers may add to the outboxes without a bound. */
    private void logFiring(ActiveStream stream, Wakeup wakeup, Execution execution) {
      if (execution.hasSent()
          && !execution.getContext().hasFewerTimers()
          && !quotas.hasRoomForRepeatingSender(stream.tenant())) {
        repeatingSender = wakeup;
      } else {
        leader.log().appendCheckpoints(stream, execution);
      }
    }

    private Progress finish() {
      wakeups.restore(due);
      return Progress.DONE;
    }

    /** Returns whether the entry's time has reached a wake-up: the clock may have gone back. */
    private boolean openEntryAt(long wakeupMillis) {
      if (leader.state().getTimeMillis() < wakeupMillis) {
        leader.log().propose();
      }
      leader.log().openEntry();
      return leader.state().getTimeMillis() >= wakeupMillis;
    }

    @Override
    public void prefetchInstances() {
      InstanceCache instances = leader.state().getInstances();
      if (instances.canExtendLoad()) {
        due.listDue(throughMillis, PREFETCH_WAKEUP_COUNT).stream()
            .takeWhile(_ -> instances.canExtendLoad())
            .forEach(wakeup -> instances.find(due.getModuleId(), Slice.of(wakeup.key())));
      }
    }

    @Override
    public void fail(Failure failure) {
      wakeups.restore(due);
    }

    /** A module has at most one such task, so it takes no room from messages. */
    @Override
    public int getSizeBytes() {
      return 0;
    }
  }
}
