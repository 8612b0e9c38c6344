package dev.pawl.server.core;

import dev.pawl.protocol.time.Clock;
import dev.pawl.storage.simulated.Scheduler;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;

/** Simulated time, and the tasks that are due in it. */
final class EventQueue implements Scheduler, Clock {
  private record Event(long timeNanos, long sequence, Runnable task) {}

  private final PriorityQueue<Event> events =
      new PriorityQueue<>(
          Comparator.comparingLong(Event::timeNanos).thenComparingLong(Event::sequence));
  private long startEpochMillis = 1_800_000_000_000L;
  private long nowNanos;
  private long nextSequence;

  @Override
  public void schedule(long delayNanos, Runnable task) {
    events.add(new Event(nowNanos + delayNanos, nextSequence++, task));
  }

  @Override
  public long getMonotonicNanos() {
    return nowNanos;
  }

  @Override
  public long getEpochMillis() {
    return startEpochMillis + TimeUnit.NANOSECONDS.toMillis(nowNanos);
  }

  void setWallClockBack(long millis) {
    startEpochMillis -= millis;
  }

  void runUntil(BooleanSupplier condition, long timeoutMillis) {
    long deadlineMillis = getEpochMillis() + timeoutMillis;
    while (!condition.getAsBoolean()) {
      if (getEpochMillis() > deadlineMillis) {
        throw new AssertionError("the condition is still false after " + timeoutMillis + " ms");
      }
      Event event = events.remove();
      nowNanos = event.timeNanos();
      event.task().run();
    }
  }

  void runFor(long durationMillis) {
    AtomicBoolean isOver = new AtomicBoolean();
    schedule(TimeUnit.MILLISECONDS.toNanos(durationMillis), () -> isOver.set(true));
    runUntil(isOver::get, durationMillis);
  }
}
