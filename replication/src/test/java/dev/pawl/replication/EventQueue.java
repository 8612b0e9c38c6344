package dev.pawl.replication;

import dev.pawl.storage.simulated.Scheduler;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.function.BooleanSupplier;

/** Simulated time, and the tasks that are due in it. */
final class EventQueue implements Scheduler {
  static final long NANOS_PER_MILLI = 1_000_000;

  private record Event(long timeNanos, long sequence, Runnable task) {}

  private final PriorityQueue<Event> events =
      new PriorityQueue<>(
          Comparator.comparingLong(Event::timeNanos).thenComparingLong(Event::sequence));
  private long nowNanos;
  private long nextSequence;

  long getNowNanos() {
    return nowNanos;
  }

  long getNowMillis() {
    return nowNanos / NANOS_PER_MILLI;
  }

  @Override
  public long getMonotonicNanos() {
    return nowNanos;
  }

  @Override
  public long getEpochMillis() {
    return getNowMillis();
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    events.add(new Event(nowNanos + delayNanos, nextSequence++, task));
  }

  /**
   * Runs events until {@code condition} holds or {@code timeoutMillis} pass; returns the former.
   */
  boolean runUntil(long timeoutMillis, BooleanSupplier condition) {
    long endNanos = nowNanos + timeoutMillis * NANOS_PER_MILLI;
    while (!condition.getAsBoolean()) {
      if (events.isEmpty() || events.peek().timeNanos() > endNanos) {
        nowNanos = endNanos;
        return false;
      }
      Event event = events.remove();
      nowNanos = event.timeNanos();
      event.task().run();
    }
    return true;
  }
}
