package dev.pawl.engine.timers;

import dev.pawl.engine.directory.ActiveModule;
import dev.pawl.engine.directory.ActiveStream;
import dev.pawl.engine.directory.StreamDirectory;
import dev.pawl.engine.execution.Callbacks;
import dev.pawl.engine.guest.CallbackContext;
import dev.pawl.engine.guest.Execution;
import dev.pawl.engine.log.Hold;
import dev.pawl.engine.log.Invocation;
import dev.pawl.engine.log.RecordType;
import dev.pawl.engine.log.Slice;
import dev.pawl.engine.log.Timers;
import dev.pawl.engine.quota.StorageQuotas;
import dev.pawl.engine.runtime.HoldInterval;
import dev.pawl.engine.runtime.LeaderLog;
import dev.pawl.engine.runtime.LeaderReadiness;
import dev.pawl.engine.runtime.TimerTick;
import dev.pawl.engine.runtime.WaitingWork;
import dev.pawl.engine.schedule.Scheduler;
import dev.pawl.engine.schedule.Task;
import dev.pawl.engine.state.OutageNotes;
import dev.pawl.engine.state.PartitionState;
import dev.pawl.engine.state.instances.InstanceCache;
import dev.pawl.engine.state.instances.Instances;
import dev.pawl.engine.state.instances.ModuleWakeups;
import dev.pawl.engine.state.instances.Wakeup;
import dev.pawl.engine.state.instances.Wakeups;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.time.Clock;
import dev.pawl.protocol.values.StoredQuota;
import dev.pawl.replication.GatedAction;
import dev.pawl.replication.Replica;
import dev.pawl.sandbox.api.Callback;
import java.util.Set;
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
  private static final long MAX_UNRECORDED_HOLD_MILLIS = 1_000;

  // The pause between two passes over a module's timers grows with the callbacks that it discarded.
  private static final long PAUSE_NANOS_PER_DISCARD = 2_000_000;
  private static final long MIN_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long MAX_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(30);

  private final Replica replica;
  private final PartitionState state;
  private final LeaderLog log;
  private final WaitingWork waiting;
  private final LeaderReadiness readiness;
  private final StreamDirectory directory;
  private final Scheduler scheduler;
  private final Clock clock;
  private final TimerHold hold;
  private final TimerTick tick;
  private final Callbacks callbacks;
  private final StorageQuotas quotas;
  private final StreamOutages outages;
  private final Wakeups wakeups;
  private final StallNote stallNote = new StallNote();
  private final PartitionOutageNotes partitionNotes;
  private final HoldInterval holdSum = new HoldInterval();

  /** When the partition last took messages, or had timers. */
  private long unblockedNanos;

  TimerDispatch(
      Replica replica,
      PartitionState state,
      LeaderLog log,
      WaitingWork waiting,
      LeaderReadiness readiness,
      StreamDirectory directory,
      Scheduler scheduler,
      Clock clock,
      TimerHold hold,
      TimerTick tick,
      Callbacks callbacks,
      StorageQuotas quotas,
      StreamOutages outages) {
    this.outages = outages;
    this.replica = replica;
    this.state = state;
    this.log = log;
    this.waiting = waiting;
    this.readiness = readiness;
    this.directory = directory;
    this.scheduler = scheduler;
    this.clock = clock;
    this.hold = hold;
    this.tick = tick;
    this.callbacks = callbacks;
    this.quotas = quotas;
    wakeups = state.getWakeups();
    partitionNotes = new PartitionOutageNotes(replica, state, log, clock, hold);
    unblockedNanos = clock.getMonotonicNanos();
  }

  /** See {@link LeaderLog#setHoldFinder}. */
  @Nullable Hold findHold(int streamId) {
    holdSum.clear();
    hold.addHoldTo(holdSum, getNowNanos(), clock.getEpochMillis());
    ActiveStream stream = directory.find(streamId);
    if (stream != null) {
      outages.addHoldsTo(holdSum, stream);
    }
    if (holdSum.isEmpty()) {
      return null;
    }
    long nowMillis = log.estimateTimeMillis();
    return new Hold(
        Math.max(
            0, nowMillis - TimeUnit.NANOSECONDS.toMillis(getNowNanos() - holdSum.getStartNanos())),
        nowMillis + 1 + TimeUnit.NANOSECONDS.toMillis(holdSum.getEndNanos() - getNowNanos() - 1));
  }

  /** A partition without timers holds none, but a rebuild's or backtest's copy may have some. */
  private void measureOutageWithoutTimers() {
    if (wakeups.hasTimers()
        || !(replica.isStalled() || (waiting.hasBlockedQueues() && !readiness.canRunCallbacks()))) {
      unblockedNanos = getNowNanos();
    } else {
      long blockedMillis = TimeUnit.NANOSECONDS.toMillis(getNowNanos() - unblockedNanos);
      long undetectedMillis = replica.isStalled() ? TimerHold.MIN_OUTAGE_MILLIS : 0;
      hold.addToInterval(getNowNanos(), blockedMillis, blockedMillis + undetectedMillis);
    }
  }

  void dispatchDueWakeups() {
    stallNote.appendIfStalled();
    measureOutageWithoutTimers();
    long maxDeadlineMillis = updateMaxDeadlineMillis();
    if (maxDeadlineMillis == Long.MIN_VALUE) {
      return;
    }
    recordSlewedTime();
    recordHoldProgress();
    if (getWaitMillis() > 0) {
      return;
    }
    long throughMillis = Math.min(log.readTimeMillis(), maxDeadlineMillis);
    for (int count = 0;
        count < MAX_MODULES_PER_TURN && wakeups.getEarliestMillis() <= throughMillis;
        count++) {
      ModuleWakeups due = wakeups.takeEarliest();
      ActiveStream stream = directory.find(due.getStreamId());
      if (stream != null) {
        waiting.add(WaitingWork.Kind.TIMERS, stream, new DueWakeups(due, throughMillis));
      }
    }
  }

  long getNextDeadlineNanos() {
    long waitMillis = getWaitMillis();
    if (waitMillis > MAX_WAIT_MILLIS) {
      return Long.MAX_VALUE;
    } else if (waitMillis <= 0) {
      waitMillis = readiness.canRunCallbacks() && !replica.isStalled() ? 0 : STALLED_RETRY_MILLIS;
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
    if (wakeups.hasTimers() && replica.isStalled()) {
      hold.onStalled();
      return Long.MIN_VALUE;
    } else if (wakeups.hasTimers() && !readiness.canRunCallbacks()) {
      partitionNotes.onUnavailable(getNowNanos());
      return Long.MIN_VALUE;
    }
    hold.onAvailable(getNowNanos(), clock.getEpochMillis());
    partitionNotes.onAvailable(getNowNanos());
    if (!wakeups.hasTimers()) {
      return Long.MIN_VALUE;
    } else if (getNowNanos() >= hold.getEndNanos()) {
      return Long.MAX_VALUE;
    }
    hold.advancePeriod(log.estimateTimeMillis());
    return hold.getReleasedThroughMillis();
  }

  /** While recorded time is ahead of the wall clock, a new leader continues from the last entry. */
  private void recordSlewedTime() {
    long recordedMillis = state.getTimeMillis();
    if (recordedMillis > clock.getEpochMillis()
        && log.estimateTimeMillis() - recordedMillis >= MAX_UNRECORDED_MILLIS) {
      log.append(RecordType.NOTE_REVISION, 0, 0, 0, 0);
    }
  }

  /** A new leader repeats the part of a hold that follows the last entry. */
  private void recordHoldProgress() {
    long endMillis = state.getOutageNotes().getLastHoldEndMillis();
    long recordedMillis = state.getElapsedMillis();
    if (recordedMillis < endMillis
        && log.readElapsedMillis()
            >= Math.min(endMillis, recordedMillis + MAX_UNRECORDED_HOLD_MILLIS)) {
      log.append(RecordType.NOTE_REVISION, 0, 0, 0, 0);
    }
  }

  private long getNowNanos() {
    return scheduler.getNowNanos();
  }

  /**
   * Returns the time until the earliest wake-up, without the cost of checking the clock's trust.
   */
  private long getWaitMillis() {
    return tick.roundUp(wakeups.getEarliestMillis(), getNowNanos()) - log.estimateTimeMillis();
  }

  /** Logs a stall once. A note that is slow to commit causes no further one. */
  private final class StallNote implements GatedAction {
    private boolean isNoted;
    private boolean isUncommitted;

    void appendIfStalled() {
      if (!wakeups.hasTimers() || !replica.isStalled()) {
        isNoted = false;
      } else if (!isNoted && !isUncommitted && !replica.isHandingOver()) {
        isNoted = isUncommitted = true;
        log.appendOutageNote(OutageNotes.Kind.STALL, 0, 0);
        log.releaseAfterCommit(this);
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

  /**
   * Handles a module's wake-ups up to a time, and then returns the module to the schedule. A timer
   * whose callback may not commit yet moves behind the others, which may free what it waits for.
   */
  private final class DueWakeups implements Task {
    private final ModuleWakeups due;
    private final long throughMillis;

    /** The stream's messages that have arrived by then go first. */
    private long readyNanos = getNowNanos();

    private int discardedCount;
    private long lastDiscardNanos;

    DueWakeups(ModuleWakeups due, long throughMillis) {
      this.due = due;
      this.throughMillis = throughMillis;
    }

    @Override
    public Progress run() {
      ActiveStream stream = directory.find(due.getStreamId());
      if (stream != null && mustWait(stream)) {
        return Progress.BLOCKED;
      }
      ActiveModule module = stream == null ? null : stream.findModule(due.getModuleId());
      if (stream == null || module == null) {
        // The reconciler drops the wake-ups of a removed module.
        return Progress.DONE;
      }
      if (due.getEarliestMillis() > throughMillis) {
        return finishPass(stream);
      }
      Wakeup wakeup = due.findFirst();
      return wakeup == null ? Progress.BLOCKED : handleWakeup(stream, module, wakeup);
    }

    private boolean mustWait(ActiveStream stream) {
      if (outages.updateOutage(stream)
          || (outages.isHolding(stream) && outages.getQuotasToFree(stream).isEmpty())) {
        readyNanos = getNowNanos();
        return true;
      }
      return Math.min(due.getEarliestMillis(), throughMillis) > updateMaxDeadlineMillis()
          || waiting.hasMessageFrom(stream.id(), readyNanos);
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
      tick.onWakeup(getNowNanos());
      Slice timers = Instances.viewTimers(instance, new Slice());
      int earliest = Timers.findEarliest(timers);
      if (Timers.getDeadlineMillis(timers, earliest) > state.getTimeMillis()) {
        callbacks.change(RecordType.REARM, stream, module, key, instance);
      } else {
        callbacks.run(
            stream,
            module,
            new Invocation().setEvent(Callback.TIMER, Timers.getId(timers, earliest), key),
            execution -> logFiring(stream, module, key, execution));
      }
      return due.getEarliestMillis() > throughMillis ? finishPass(stream) : Progress.YIELDED;
    }

    private void logFiring(
        ActiveStream stream, ActiveModule module, Slice key, Execution execution) {
      if (mayCommit(stream, execution)) {
        log.appendCheckpoints(stream, execution);
      } else {
        if (outages.isHolding(stream)) {
          quotas.onTimerDeferred(stream.tenant());
        }
        discardedCount++;
        lastDiscardNanos = getNowNanos();
        callbacks.change(RecordType.REARM, stream, module, key, callbacks.getPrepared(module, key));
      }
    }

    /**
     * During a hold, a timer must free a quota and raise no alert. Otherwise, only timers that
     * leave fewer timers may add to the outboxes without a bound.
     */
    private boolean mayCommit(ActiveStream stream, Execution execution) {
      CallbackContext context = execution.getContext();
      if (outages.isHolding(stream)) {
        Set<StoredQuota> reached = outages.getQuotasToFree(stream);
        return context.getTypedEffectCount() == 0
            && ((reached.contains(StoredQuota.INSTANCES) && context.isInstanceEmpty())
                || (reached.contains(StoredQuota.TIMERS) && context.hasFewerTimers())
                || (reached.contains(StoredQuota.STATE_BYTES) && context.hasSmallerState()));
      }
      return !execution.hasSent()
          || context.hasFewerTimers()
          || quotas.hasRoomForRepeatingSender(stream.tenant());
    }

    /** Delays the next pass while that would discard the same callbacks. */
    private Progress finishPass(ActiveStream stream) {
      long pauseNanos =
          Math.clamp(discardedCount * PAUSE_NANOS_PER_DISCARD, MIN_PAUSE_NANOS, MAX_PAUSE_NANOS);
      boolean mustPause =
          discardedCount > 0
              && getNowNanos() - lastDiscardNanos < pauseNanos
              && (outages.isHolding(stream) || !quotas.hasRoomForRepeatingSender(stream.tenant()));
      return mustPause ? Progress.BLOCKED : finish();
    }

    private Progress finish() {
      wakeups.restore(due);
      return Progress.DONE;
    }

    /** Returns whether the entry's time has reached a wake-up: the clock may have gone back. */
    private boolean openEntryAt(long wakeupMillis) {
      if (state.getTimeMillis() < wakeupMillis) {
        log.propose();
      }
      log.openEntry();
      return state.getTimeMillis() >= wakeupMillis;
    }

    @Override
    public void prefetchInstances() {
      InstanceCache instances = state.getInstances();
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
