package dev.pawl.engine.history.copies;

import dev.pawl.engine.guest.DetachedInstance;
import dev.pawl.engine.log.Delta;
import dev.pawl.engine.log.HistoryEvent.RecordedCallback;
import dev.pawl.engine.log.Invocation;
import dev.pawl.engine.log.Slice;
import dev.pawl.engine.log.Timers;
import dev.pawl.protocol.PartitionRequest.Timer;
import dev.pawl.protocol.wire.Bytes;
import dev.pawl.protocol.wire.WireReader;
import dev.pawl.sandbox.api.Callback;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decides when the timers of a rebuild's or backtest's copy fire. A timer that the recorded
 * instance had too fires where the history says. The copy fires any other itself, in deadline
 * order, unless timers were held then: the history has a record of the hold, or the recorded
 * instance had an overdue timer.
 */
public final class RecordedTimers {
  /** Ends a copy whose version's timers repeat faster than they run. */
  public static final int MAX_UNRECORDED_FIRING_COUNT = 1_000_000;

  /** A callback of a timer that only the copy has. */
  public record Firing(int timerId, long timeMillis) {}

  private static final int RELEASED_TIMER_BYTES = 32;

  private final RecordedHolds holds;

  /** Those of the recorded instance. */
  private byte[] timers = Bytes.EMPTY;

  /** The time from which one of {@link #timers} was due. */
  private long wakeupMillis = Long.MAX_VALUE;

  private long minFiringMillis;

  /** The copy's next timer, if that is unrecorded, and the time from which it is due. */
  private @Nullable Timer dueTimer;

  /** The copy's timers that were due at the last event, if that was a firing outside a hold. */
  private final List<Timer> releasedTimers = new ArrayList<>(0);

  private long dueMillis;
  private long lastCallbackMillis;
  private int unrecordedFiringCount;

  public RecordedTimers(RecordedHolds holds) {
    this.holds = holds;
  }

  public static boolean isFiring(Invocation invocation) {
    return invocation.getCallback() == Callback.TIMER && !invocation.isResubmitted();
  }

  /** Returns whether the recorded {@code firing} is of a timer that is next in the copy too. */
  public static boolean isNextInCopy(Invocation firing, DetachedInstance copy) {
    List<Timer> copyTimers = copy.getTimers();
    Timer due = findDueTimer(firing, copyTimers);
    return due != null && due.deadlineMillis() == copyTimers.getFirst().deadlineMillis();
  }

  private static @Nullable Timer findDueTimer(Invocation firing, List<Timer> candidates) {
    return candidates.stream()
        .filter(it -> it.id() == firing.getArgument())
        .filter(it -> it.deadlineMillis() <= firing.getTimeMillis())
        .findAny()
        .orElse(null);
  }

  public void setTimers(byte[] newTimers) {
    timers = newTimers.clone();
    wakeupMillis = Timers.getEarliestMillis(timers, 0, timers.length);
  }

  public void applyCallback(RecordedCallback callback) {
    if (!callback.isMergedWithNext()) {
      WireReader effects = new WireReader(callback.effects());
      Delta.skip(effects);
      timers = Delta.redo(effects, timers);
    }
    long timeMillis = callback.invocation().getTimeMillis();
    advanceTo(timeMillis);
    // A deadline in the past counts from here, or it would pass for a hold without an end.
    wakeupMillis =
        Math.max(
            Timers.getEarliestMillis(timers, 0, timers.length),
            isFiring(callback.invocation()) ? timeMillis + 1 : timeMillis);
  }

  /** Lets no timer fire before {@code timeMillis}. */
  public void advanceTo(long timeMillis) {
    lastCallbackMillis = Math.max(lastCallbackMillis, timeMillis);
    minFiringMillis = Math.max(minFiringMillis, timeMillis);
  }

  /** Notes a firing in the copy. An instance has at most one in a millisecond. */
  public void onFiring(long timeMillis) {
    advanceTo(timeMillis);
    minFiringMillis = timeMillis + 1;
  }

  /** Like {@link #onFiring}. Returns false past {@link #MAX_UNRECORDED_FIRING_COUNT}. */
  public boolean tryAddFiring(Firing firing) {
    onFiring(firing.timeMillis());
    releasedTimers.remove(dueTimer);
    return ++unrecordedFiringCount <= MAX_UNRECORDED_FIRING_COUNT;
  }

  /**
   * Returns the firing that {@code copy} must run before {@code next}, or null.
   *
   * @param horizonMillis the time of the next event, or of the end
   */
  public @Nullable Firing findFiring(
      DetachedInstance copy, long horizonMillis, @Nullable RecordedCallback next) {
    Firing firing = findUnrecordedFiring(copy, horizonMillis, next);
    if (firing == null && next != null) {
      updateReleasedTimers(copy, next.invocation());
    }
    return firing;
  }

  /** A hold is recorded from its leader's last entry on, which may be this very firing. */
  private void updateReleasedTimers(DetachedInstance copy, Invocation next) {
    releasedTimers.clear();
    long timeMillis = next.getTimeMillis();
    if (isFiring(next)
        && !Arrays.equals(timers, copy.getEncodedTimers())
        && holds.getReleaseMillis(timeMillis) == timeMillis) {
      copy.getTimers().stream()
          .filter(timer -> timer.deadlineMillis() <= timeMillis)
          .forEach(releasedTimers::add);
    }
  }

  private @Nullable Firing findUnrecordedFiring(
      DetachedInstance copy, long horizonMillis, @Nullable RecordedCallback next) {
    Timer first = findUnrecordedFirstTimer(copy);
    if (first != null && !first.equals(dueTimer)) {
      // A timer fires no earlier than in the millisecond after the callback that set it.
      dueMillis = Math.max(first.deadlineMillis(), lastCallbackMillis + 1);
    }
    dueTimer = first;
    if (first == null) {
      return null;
    }
    long earliestMillis = Math.max(dueMillis, minFiringMillis);
    long firingMillis =
        releasedTimers.contains(first) ? earliestMillis : holds.getReleaseMillis(earliestMillis);
    // A held timer goes before a message that arrives just as the hold ends.
    long lastMillis =
        holds.endsAt(horizonMillis, first.deadlineMillis()) ? horizonMillis : horizonMillis - 1;
    if (firingMillis <= lastMillis && firingMillis < wakeupMillis) {
      return new Firing(first.id(), firingMillis);
    } else if (next == null || !isFiring(next.invocation())) {
      return null;
    }
    // The recorded firing shows that timers ran at its time, so earlier deadlines go first.
    Timer due = findDueTimer(next.invocation(), copy.getTimers());
    return due != null && first.deadlineMillis() < due.deadlineMillis()
        ? new Firing(first.id(), next.invocation().getTimeMillis())
        : null;
  }

  /**
   * Returns a timer of {@code copy} that has its earliest deadline and is not recorded, or null.
   */
  private @Nullable Timer findUnrecordedFirstTimer(DetachedInstance copy) {
    if (Arrays.equals(timers, copy.getEncodedTimers())) {
      return null;
    }
    List<Timer> recorded = Timers.toList(Slice.of(timers));
    List<Timer> copyTimers = copy.getTimers();
    return copyTimers.stream()
        .takeWhile(timer -> timer.deadlineMillis() == copyTimers.getFirst().deadlineMillis())
        .filter(timer -> !recorded.contains(timer))
        .findFirst()
        .orElse(null);
  }

  public int getSizeBytes() {
    return timers.length + RELEASED_TIMER_BYTES * releasedTimers.size();
  }
}
