package dev.pawl.server.loop;

import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jctools.queues.MpscUnboundedArrayQueue;

/**
 * A thread that works in turns: it runs queued tasks, ends the turn, and parks until the next task
 * or deadline. Any thread may submit tasks. Producers bound the queue: each connection limits the
 * bytes that it has submitted, and storage only answers the loop's own requests.
 */
public final class EventLoop implements Executor {
  private static final long MAX_TASK_NANOS_PER_TURN = 4_000_000;
  private static final long MAX_PARK_NANOS = 60_000_000_000L;
  private static final int QUEUE_CHUNK_SIZE = 1024;
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(5);

  private final Queue<Runnable> tasks = new MpscUnboundedArrayQueue<>(QUEUE_CHUNK_SIZE);
  private final AtomicBoolean needsUnpark = new AtomicBoolean();
  private final TurnPacer pacer = new TurnPacer(System.nanoTime());
  private final Thread thread;
  private final boolean isBatching;
  private LongSupplier turnHandler = () -> 0;
  private volatile boolean isStopped;

  /**
   * Creates a loop that queues tasks, and runs none before {@link #start}.
   *
   * @param isBatching false for a loop of latency-bound requests, whose turns no {@link TurnPacer}
   *     spaces
   */
  public EventLoop(String threadName, boolean isBatching, Consumer<Throwable> onFatalError) {
    this.isBatching = isBatching;
    thread =
        Thread.ofPlatform()
            .name(threadName)
            .uncaughtExceptionHandler((_, error) -> onFatalError.accept(error))
            .unstarted(this::runTurns);
  }

  /**
   * Starts the thread.
   *
   * @param turnHandler ends a turn, and returns the {@link System#nanoTime} by which the next must
   *     start
   */
  public void start(LongSupplier turnHandler) {
    this.turnHandler = turnHandler;
    thread.start();
  }

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
    if (needsUnpark.get() && needsUnpark.compareAndSet(true, false)) {
      LockSupport.unpark(thread);
    }
  }

  /** Discards the queued tasks, and returns whether the current turn ended within a timeout. */
  public boolean stop() {
    isStopped = true;
    LockSupport.unpark(thread);
    try {
      return !thread.isAlive() || thread.join(STOP_TIMEOUT);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      return false;
    }
  }

  private void runTurns() {
    while (!isStopped) {
      long startNanos = System.nanoTime();
      boolean hasBacklog = runTasks(startNanos);
      long deadlineNanos = turnHandler.getAsLong();
      if (isBatching) {
        // Producers do not wake the thread meanwhile, which also saves their system calls.
        long nextStartNanos = pacer.onTurnEnded(startNanos, System.nanoTime());
        parkUntil(hasBacklog ? startNanos : Math.min(nextStartNanos, deadlineNanos));
      }
      waitForTask(deadlineNanos);
    }
  }

  /** Runs tasks for a bounded time, and returns whether that time ran out. */
  private boolean runTasks(long turnStartNanos) {
    for (Runnable task = tasks.poll(); task != null; task = tasks.poll()) {
      task.run();
      if (System.nanoTime() - turnStartNanos > MAX_TASK_NANOS_PER_TURN) {
        return true;
      }
    }
    return false;
  }

  private void waitForTask(long deadlineNanos) {
    // The flag is set before the queue is checked, and a producer reads it after adding its task,
    // so at least one of the two threads sees the other.
    needsUnpark.set(true);
    if (tasks.isEmpty() && !isStopped) {
      parkUntil(deadlineNanos);
    }
    needsUnpark.set(false);
  }

  /** Compares before it subtracts, because a deadline may be either extreme of a long. */
  private static void parkUntil(long deadlineNanos) {
    long nowNanos = System.nanoTime();
    if (deadlineNanos > nowNanos) {
      LockSupport.parkNanos(Math.min(deadlineNanos, nowNanos + MAX_PARK_NANOS) - nowNanos);
    }
  }
}
