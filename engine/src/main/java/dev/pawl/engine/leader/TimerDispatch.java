package dev.pawl.engine.leader;

import dev.pawl.engine.log.Invocation;
import dev.pawl.engine.log.RecordType;
import dev.pawl.engine.log.Slice;
import dev.pawl.engine.log.Timers;
import dev.pawl.engine.schedule.Task;
import dev.pawl.engine.state.InstanceCache;
import dev.pawl.engine.state.Instances;
import dev.pawl.engine.state.Wakeup;
import dev.pawl.engine.state.Wakeups;
import dev.pawl.protocol.Failure;
import dev.pawl.sandbox.Callback;
import java.util.concurrent.TimeUnit;

/** Turns due {@link Wakeup}s into tasks of their tenants, which fire one timer each. */
final class TimerDispatch {
  private static final int MAX_WAKEUPS_PER_TURN = 512;

  private static final long STALLED_RETRY_MILLIS = 10;

  /** A later wake-up needs no deadline yet, because heartbeats cause earlier turns. */
  private static final long MAX_WAIT_MILLIS = 1_000;

  private final LeaderContext leader;
  private final Callbacks callbacks;
  private final StorageQuotas quotas;
  private final Wakeups wakeups;

  TimerDispatch(LeaderContext leader, Callbacks callbacks, StorageQuotas quotas) {
    this.leader = leader;
    this.callbacks = callbacks;
    this.quotas = quotas;
    wakeups = leader.state().getWakeups();
  }

  void dispatchDueWakeups() {
    if (getWaitMillis() > 0 || !leader.canRunCallbacks()) {
      return;
    }
    long nowMillis = leader.log().readTimeMillis();
    for (int count = 0;
        count < MAX_WAKEUPS_PER_TURN && wakeups.getEarliestMillis() <= nowMillis;
        count++) {
      Wakeup wakeup = wakeups.takeEarliest();
      ActiveStream stream = leader.loop().directory().find(wakeup.streamId());
      if (stream != null) {
        callbacks.requestInstances(stream, Slice.of(wakeup.key()));
        leader.waiting().add(WaitingWork.Kind.TIMERS, stream, new DueWakeup(wakeup));
      }
    }
  }

  long getNextDeadlineNanos() {
    long waitMillis = getWaitMillis();
    if (waitMillis <= 0) {
      waitMillis = leader.canRunCallbacks() ? 0 : STALLED_RETRY_MILLIS;
    }
    return waitMillis > MAX_WAIT_MILLIS
        ? Long.MAX_VALUE
        : leader.loop().scheduler().getNowNanos() + TimeUnit.MILLISECONDS.toNanos(waitMillis);
  }

  /**
   * Returns the time until the earliest wake-up, without the cost of checking the clock's trust.
   */
  private long getWaitMillis() {
    return wakeups.getEarliestMillis()
        - Math.max(leader.state().getTimeMillis(), leader.loop().clock().getEpochMillis());
  }

  private final class DueWakeup implements Task {
    private final Wakeup wakeup;

    DueWakeup(Wakeup wakeup) {
      this.wakeup = wakeup;
    }

    @Override
    public Progress run() {
      ActiveStream stream = leader.loop().directory().find(wakeup.streamId());
      if (stream != null
          && (!leader.canRunCallbacks(stream) || quotas.areTimersPaused(stream.tenant()))) {
        return Progress.BLOCKED;
      }
      ActiveModule module = stream == null ? null : stream.findModule(wakeup.moduleId());
      if (stream == null || module == null) {
        return Progress.DONE;
      }
      Slice key = Slice.of(wakeup.key());
      Progress progress = callbacks.prepare(stream, module, key);
      if (progress != Progress.DONE) {
        return progress;
      }
      byte[] instance = callbacks.getPrepared(module, key);
      if (Instances.getWakeupMillis(instance) != wakeup.timeMillis()) {
        return Progress.DONE;
      }
      if (!openEntryAtWakeup()) {
        wakeups.restore(wakeup);
        return Progress.DONE;
      }
      Slice timers = Instances.viewTimers(instance, new Slice());
      int earliest = Timers.findEarliest(timers);
      if (Timers.getDeadlineMillis(timers, earliest) > leader.state().getTimeMillis()) {
        callbacks.change(RecordType.REARM, stream, module, key, instance);
      } else {
        leader.log().appendSubject(stream, key, new Slice());
        callbacks.run(
            stream,
            module,
            new Invocation().setEvent(Callback.TIMER, Timers.getId(timers, earliest), key));
      }
      return Progress.DONE;
    }

    /** Returns whether the entry's time has reached the wake-up: the clock may have gone back. */
    private boolean openEntryAtWakeup() {
      if (leader.state().getTimeMillis() < wakeup.timeMillis()) {
        leader.log().propose();
      }
      leader.log().openEntry();
      return leader.state().getTimeMillis() >= wakeup.timeMillis();
    }

    @Override
    public void prefetchInstances() {
      InstanceCache instances = leader.state().getInstances();
      if (instances.canExtendLoad()) {
        instances.find(wakeup.moduleId(), Slice.of(wakeup.key()));
      }
    }

    @Override
    public void fail(Failure failure) {
      wakeups.restore(wakeup);
    }

    /** The timer quota bounds these tasks, so they take no room from messages. */
    @Override
    public int getSizeBytes() {
      return 0;
    }
  }
}
