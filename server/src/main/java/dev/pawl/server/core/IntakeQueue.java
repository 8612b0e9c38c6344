package dev.pawl.server.core;

import dev.pawl.engine.forwarding.ForwardFrames;
import dev.pawl.engine.forwarding.ForwardSession;
import dev.pawl.protocol.frames.ClientSession;
import dev.pawl.protocol.frames.Frames;
import dev.pawl.protocol.node.Pool;
import dev.pawl.protocol.time.Clock;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;

/**
 * The client frames that wait for a loop's next {@link IntakeTick}. While each tick finds frames,
 * an arrival wakes no thread. A client's connection bounds its bytes here. Forwarded messages have
 * a pool, because their senders repeat them after a timeout. Any thread calls {@link #addFrame},
 * and the loop calls the rest.
 *
 * <p>The frames of a congested partition stay here, so their connections stop reading, and an
 * overload waits in the clients. See journal/overload.md.
 */
final class IntakeQueue {
  /** The intake of one turn, after which the loop attends to peers and commits again. */
  static final long BUDGET_NANOS = TimeUnit.MILLISECONDS.toNanos(3);

  /** A commit causes a turn, but a congested partition becomes a stalled one without any event. */
  static final long CONGESTION_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  @SuppressWarnings("ArrayRecordComponent")
  record Arrival(ClientSession session, byte[] frame, long timeNanos) {}

  /** Partitions share it as tenants do others, so a congested one leaves room for the rest. */
  private final Pool forwardedPool;

  private final Clock clock;
  private final IntakeTick tick;
  private final Executor loop;
  private final Queue<Arrival> waitingArrivals = new ConcurrentLinkedQueue<>();

  /** No queue is empty. If a tick takes several turns, a partition still logs one entry. */
  private final Map<Integer, Queue<Arrival>> dueArrivalsByGroup = new LinkedHashMap<>();

  private final AtomicBoolean isTickScheduled = new AtomicBoolean();
  private long nextTickNanos;
  private long lastRunNanos;
  private boolean hasExceededBudget;

  IntakeQueue(Clock clock, IntakeTick tick, Executor loop, long maxForwardedBytes) {
    forwardedPool = new Pool("forwarded_bytes", maxForwardedBytes);
    this.clock = clock;
    this.tick = tick;
    this.loop = loop;
    nextTickNanos = clock.getMonotonicNanos();
  }

  void addFrame(ClientSession session, byte[] frame) {
    long nowNanos = clock.getMonotonicNanos();
    if (Frames.getType(frame) == Frames.SEND) {
      tick.onBatchArrived(frame.length, nowNanos);
    } else if (Frames.getType(frame) == Frames.CALL) {
      tick.onCallArrived(nowNanos);
    } else if (hasForwardedMessages(session, frame)
        && !forwardedPool.tryAcquire(Frames.getGroupId(frame), frame.length)) {
      return; // They stay in their outboxes until they are acknowledged.
    }
    waitingArrivals.add(new Arrival(session, frame, nowNanos));
    if (!isTickScheduled.get() && isTickScheduled.compareAndSet(false, true)) {
      // Any task causes a turn.
      loop.execute(() -> {});
    }
  }

  /** Thread-safe. */
  long getForwardedBytes() {
    return forwardedPool.getUsedAmount();
  }

  private static boolean hasForwardedMessages(ClientSession session, byte[] frame) {
    return session instanceof ForwardSession && Frames.getType(frame) == ForwardFrames.MESSAGES;
  }

  /** See {@link IntakeTick#onBatchAnswered}. */
  void onBatchAnswered(long latencyNanos) {
    tick.onBatchAnswered(latencyNanos);
  }

  /**
   * Passes the frames that are due to {@code handler}, for at most {@link #BUDGET_NANOS}.
   *
   * @param onGroupDrained takes the id of a group whose frames have all been passed, and runs the
   *     messages that {@code handler} has held back, so that their time counts too
   * @param isCongested takes a group id
   */
  void runDueFrames(
      Consumer<Arrival> handler, IntConsumer onGroupDrained, IntPredicate isCongested) {
    long startNanos = clock.getMonotonicNanos();
    if (!hasExceededBudget && startNanos >= nextTickNanos && isTickScheduled.get()) {
      startTick(startNanos);
    }
    hasExceededBudget = false;
    Iterator<Map.Entry<Integer, Queue<Arrival>>> groups = dueArrivalsByGroup.entrySet().iterator();
    while (groups.hasNext() && !hasExceededBudget) {
      Map.Entry<Integer, Queue<Arrival>> group = groups.next();
      Queue<Arrival> arrivals = group.getValue();
      while (!arrivals.isEmpty() && !hasExceededBudget && !isCongested.test(group.getKey())) {
        Arrival arrival = arrivals.remove();
        if (hasForwardedMessages(arrival.session(), arrival.frame())) {
          forwardedPool.release(group.getKey(), arrival.frame().length);
        }
        handler.accept(arrival);
        if (arrivals.isEmpty()) {
          onGroupDrained.accept(group.getKey());
        }
        hasExceededBudget = clock.getMonotonicNanos() - startNanos >= BUDGET_NANOS;
      }
      if (arrivals.isEmpty()) {
        groups.remove();
      }
    }
    hasExceededBudget &= !dueArrivalsByGroup.isEmpty();
    lastRunNanos = startNanos;
  }

  /** Returns when {@link #runDueFrames} must run next, or {@link Long#MAX_VALUE}. */
  long getNextDeadlineNanos(IntPredicate isCongested) {
    long deadlineNanos = isTickScheduled.get() ? nextTickNanos : Long.MAX_VALUE;
    for (int groupId : dueArrivalsByGroup.keySet()) {
      long delayNanos = isCongested.test(groupId) ? CONGESTION_POLL_NANOS : 0;
      deadlineNanos = Math.min(deadlineNanos, lastRunNanos + delayNanos);
    }
    return deadlineNanos;
  }

  private void startTick(long nowNanos) {
    boolean hasArrivals = !waitingArrivals.isEmpty();
    for (Arrival next = waitingArrivals.poll(); next != null; next = waitingArrivals.poll()) {
      dueArrivalsByGroup
          .computeIfAbsent(Frames.getGroupId(next.frame()), _ -> new ArrayDeque<>())
          .add(next);
    }
    nextTickNanos = hasArrivals ? tick.getNextTickNanos(nowNanos) : nowNanos;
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
