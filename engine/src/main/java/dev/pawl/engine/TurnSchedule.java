package dev.pawl.engine;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;

/**
 * Selects the partitions that a turn visits, so that its cost follows the active ones. A partition
 * is active after an event, at its deadline, and while it waits for something that has no event.
 * See journal/active-partitions.md.
 *
 * <p>Each partition is also polled, in the turns that heartbeats cause anyway. That is how features
 * notice expiries and changes of the quorum.
 */
final class TurnSchedule {
  /** Less than the interval of heartbeats, so that each turn of an idle loop polls all. */
  static final long POLL_INTERVAL_NANOS = 90_000_000;

  /** More than the usual time between the readings of the two clocks. */
  private static final long MAX_CLOCK_STEP_MILLIS = 10;

  /** One partition's position in the schedule. */
  final class Slot {
    private final Partition partition;
    private final long ordinal = nextOrdinal++;
    private boolean isActive;
    private boolean isRemoved;

    /** As of the last visit. The slot is in {@link #sleeping} unless this is Long.MAX_VALUE. */
    private long deadlineNanos = Long.MAX_VALUE;

    private Slot(Partition partition) {
      this.partition = partition;
    }

    /** Includes the partition in the next turn, without causing one. */
    void activate() {
      if (!isActive && !isRemoved) {
        isActive = true;
        active.add(this);
      }
    }

    void remove() {
      isRemoved = true;
      setDeadline(Long.MAX_VALUE);
      active.remove(this);
      slots.remove(this);
    }

    private void setDeadline(long newDeadlineNanos) {
      if (newDeadlineNanos == deadlineNanos) {
        return;
      }
      sleeping.remove(this);
      deadlineNanos = newDeadlineNanos;
      if (deadlineNanos != Long.MAX_VALUE) {
        sleeping.add(this);
      }
    }
  }

  private final List<Slot> slots = new ArrayList<>();
  private final List<Slot> active = new ArrayList<>();
  private final NavigableSet<Slot> sleeping =
      new TreeSet<>(
          Comparator.<Slot>comparingLong(slot -> slot.deadlineNanos)
              .thenComparingLong(slot -> slot.ordinal));
  private long nextOrdinal;
  private int pollIndex;
  private long polledThroughNanos;
  private long clockOffsetMillis;

  TurnSchedule(long nowNanos) {
    polledThroughNanos = nowNanos;
  }

  /** Adds a partition, which is active at first. */
  Slot add(Partition partition) {
    Slot slot = new Slot(partition);
    slots.add(slot);
    slot.activate();
    return slot;
  }

  /** Activates the partitions whose deadline has passed, and the next ones to poll. */
  void activateDue(long nowNanos, long epochMillis) {
    long offsetMillis = epochMillis - TimeUnit.NANOSECONDS.toMillis(nowNanos);
    if (Math.abs(offsetMillis - clockOffsetMillis) > MAX_CLOCK_STEP_MILLIS) {
      // The deadlines of timers were computed from the wall clock.
      clockOffsetMillis = offsetMillis;
      slots.forEach(Slot::activate);
    }
    while (!sleeping.isEmpty() && sleeping.first().deadlineNanos <= nowNanos) {
      Slot due = sleeping.first();
      due.setDeadline(Long.MAX_VALUE);
      due.activate();
    }
    long stepNanos = POLL_INTERVAL_NANOS / Math.max(1, slots.size());
    polledThroughNanos = Math.max(polledThroughNanos, nowNanos - POLL_INTERVAL_NANOS);
    while (!slots.isEmpty() && polledThroughNanos + stepNanos <= nowNanos) {
      polledThroughNanos += stepNanos;
      pollIndex = (pollIndex + 1) % slots.size();
      slots.get(pollIndex).activate();
    }
  }

  /** The count may rise during a turn, and earlier indexes stay valid. */
  int getActiveCount() {
    return active.size();
  }

  Partition getActive(int index) {
    return active.get(index).partition;
  }

  /** Deactivates those of the first {@code visitedCount} partitions that are not waiting. */
  void deactivateVisited(int visitedCount) {
    int keptCount = 0;
    for (int index = 0; index < active.size(); index++) {
      Slot slot = active.get(index);
      slot.isActive = index >= visitedCount || slot.partition.isWaiting();
      if (slot.isActive) {
        active.set(keptCount++, slot);
      }
      slot.setDeadline(slot.isActive ? Long.MAX_VALUE : slot.partition.getNextDeadlineNanos());
    }
    while (active.size() > keptCount) {
      active.removeLast();
    }
  }

  /** Returns the earliest deadline of a partition, or Long.MAX_VALUE. */
  long getNextDeadlineNanos() {
    long deadlineNanos = sleeping.isEmpty() ? Long.MAX_VALUE : sleeping.first().deadlineNanos;
    for (Slot slot : active) {
      deadlineNanos = Math.min(deadlineNanos, slot.partition.getNextDeadlineNanos());
    }
    return deadlineNanos;
  }
}
