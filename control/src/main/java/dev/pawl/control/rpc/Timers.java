package dev.pawl.control.rpc;

import dev.pawl.protocol.time.Clock;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/** The timeouts of the control loop, which is the only thread that calls this object. */
public final class Timers {
  private record Timer(long deadlineNanos, long sequence, Runnable action) {}

  private static final long IDLE_NANOS = TimeUnit.MINUTES.toNanos(1);

  private final Clock clock;
  private final PriorityQueue<Timer> queue =
      new PriorityQueue<>(
          Comparator.comparingLong(Timer::deadlineNanos).thenComparingLong(Timer::sequence));
  private long nextSequence;

  public Timers(Clock clock) {
    this.clock = clock;
  }

  /** Any thread may call it. */
  public long getMonotonicMillis() {
    return TimeUnit.NANOSECONDS.toMillis(clock.getMonotonicNanos());
  }

  public void schedule(long delayMillis, Runnable action) {
    long deadlineNanos = clock.getMonotonicNanos() + TimeUnit.MILLISECONDS.toNanos(delayMillis);
    queue.add(new Timer(deadlineNanos, nextSequence++, action));
  }

  /** Runs {@code action} after each interval, until {@code isActive} is first false. */
  public void repeatWhile(long intervalMillis, BooleanSupplier isActive, Runnable action) {
    schedule(
        intervalMillis,
        () -> {
          if (isActive.getAsBoolean()) {
            repeatWhile(intervalMillis, isActive, action);
            action.run();
          }
        });
  }

  public void runDue() {
    long nowNanos = clock.getMonotonicNanos();
    while (!queue.isEmpty() && queue.element().deadlineNanos() <= nowNanos) {
      queue.remove().action().run();
    }
  }

  public long getNextDeadlineNanos() {
    return queue.isEmpty()
        ? clock.getMonotonicNanos() + IDLE_NANOS
        : queue.element().deadlineNanos();
  }
}
