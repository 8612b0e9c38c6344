package dev.pawl.server.core;

import dev.pawl.protocol.ClientSession;
import dev.pawl.protocol.Clock;
import dev.pawl.protocol.Frames;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/**
 * The client frames that wait for a loop's next {@link IntakeTick}. While each tick finds frames,
 * an arrival wakes no thread. Each frame's session bounds the bytes here. Any thread calls {@link
 * #addFrame}, and the loop calls the rest.
 */
final class IntakeQueue {
  /** The intake of one turn, after which the loop attends to peers and commits again. */
  static final long BUDGET_NANOS = TimeUnit.MILLISECONDS.toNanos(3);

  @SuppressWarnings("ArrayRecordComponent")
  record Arrival(ClientSession session, byte[] frame, long timeNanos) {}

  private final Clock clock;
  private final IntakeTick tick;
  private final Executor loop;
  private final Queue<Arrival> waitingArrivals = new ConcurrentLinkedQueue<>();
  private final Queue<Arrival> dueArrivals = new ArrayDeque<>();
  private final AtomicBoolean isTickScheduled = new AtomicBoolean();
  private long nextTickNanos;

  IntakeQueue(Clock clock, IntakeTick tick, Executor loop) {
    this.clock = clock;
    this.tick = tick;
    this.loop = loop;
    nextTickNanos = clock.getMonotonicNanos();
  }

  void addFrame(ClientSession session, byte[] frame) {
    long nowNanos = clock.getMonotonicNanos();
    if (Frames.getType(frame) == Frames.SEND) {
      tick.onBatchArrived(frame.length, nowNanos);
    }
    waitingArrivals.add(new Arrival(session, frame, nowNanos));
    if (!isTickScheduled.get() && isTickScheduled.compareAndSet(false, true)) {
      // Any task causes a turn.
      loop.execute(() -> {});
    }
  }

  /** Passes the frames that are due to {@code handler}, for at most {@link #BUDGET_NANOS}. */
  void runDueFrames(Consumer<Arrival> handler) {
    long startNanos = clock.getMonotonicNanos();
    if (dueArrivals.isEmpty() && startNanos >= nextTickNanos && isTickScheduled.get()) {
      startTick(startNanos);
    }
    while (!dueArrivals.isEmpty()) {
      handler.accept(dueArrivals.remove());
      if (clock.getMonotonicNanos() - startNanos >= BUDGET_NANOS) {
        return;
      }
    }
  }

  /** Returns when {@link #runDueFrames} must run next, or {@link Long#MAX_VALUE}. */
  long getNextDeadlineNanos() {
    if (!dueArrivals.isEmpty()) {
      return dueArrivals.element().timeNanos();
    }
    return isTickScheduled.get() ? nextTickNanos : Long.MAX_VALUE;
  }

  private void startTick(long nowNanos) {
    List<Arrival> arrivals = new ArrayList<>();
    for (Arrival next = waitingArrivals.poll(); next != null; next = waitingArrivals.poll()) {
      arrivals.add(next);
    }
    // If the tick takes several turns, a partition still logs one entry. The sort is stable.
    arrivals.sort(Comparator.comparingInt(arrival -> Frames.getGroupId(arrival.frame())));
    dueArrivals.addAll(arrivals);
    nextTickNanos = arrivals.isEmpty() ? nowNanos : tick.getNextTickNanos(nowNanos);
    if (nextTickNanos == nowNanos) {
      // The flag is cleared before the queue is checked, and addFrame reads it after adding, so at
      // least one of the two threads sees the other.
      isTickScheduled.set(false);
      if (!waitingArrivals.isEmpty()) {
        isTickScheduled.set(true);
      }
    }
  }
}
