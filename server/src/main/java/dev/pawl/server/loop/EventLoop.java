package dev.pawl.server.loop;

import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.jctools.queues.MpscUnboundedArrayQueue;

/**
 * Work that proceeds in turns: a turn runs queued tasks and then a handler, which says when the
 * next is due. One {@link LoopThread} at a time runs the turns, and each sees the effects of all
 * earlier ones.
 *
 * <p>Any thread may submit tasks. Producers bound the queue: each connection limits the bytes that
 * it has submitted, and storage only answers the loop's own requests.
 */
public final class EventLoop implements Executor {
  private static final long MAX_TASK_NANOS_PER_TURN = 4_000_000;
  private static final int QUEUE_CHUNK_SIZE = 1024;

  private final Queue<Runnable> tasks = new MpscUnboundedArrayQueue<>(QUEUE_CHUNK_SIZE);
  private final AtomicLong busyNanos = new AtomicLong();
  private volatile LoopThread thread;
  private volatile LoopThread assignedThread;
  private LongSupplier turnHandler = () -> Long.MAX_VALUE;
  private long deadlineNanos = Long.MIN_VALUE;

  EventLoop(LoopThread thread) {
    this.thread = thread;
    assignedThread = thread;
  }

  /**
   * Call it before {@link LoopGroup#start}.
   *
   * @param turnHandler ends a turn, and returns the {@link System#nanoTime} by which the next must
   *     start
   */
  public void setTurnHandler(LongSupplier turnHandler) {
    this.turnHandler = turnHandler;
  }

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
    thread.wakeUp();
  }

  /** Any thread may call it. The loop moves after its next turn. */
  void assignThread(LoopThread newThread) {
    assignedThread = newThread;
  }

  /** Returns the duration of the turns that have ended since the last call, to any thread. */
  long takeBusyNanos() {
    return busyNanos.getAndSet(0);
  }

  /** Returns the only thread that may call the methods below. */
  LoopThread getThread() {
    return thread;
  }

  long getNextTurnNanos() {
    return tasks.isEmpty() ? deadlineNanos : Long.MIN_VALUE;
  }

  /** Returns the time at which the turn ended. The loop may then belong to another thread. */
  long runTurn(long startNanos) {
    for (Runnable task = tasks.poll(); task != null; task = tasks.poll()) {
      task.run();
      if (System.nanoTime() - startNanos > MAX_TASK_NANOS_PER_TURN) {
        break;
      }
    }
    deadlineNanos = turnHandler.getAsLong();
    long endNanos = System.nanoTime();
    busyNanos.addAndGet(endNanos - startNanos);
    LoopThread nextThread = assignedThread;
    if (nextThread != thread) {
      thread = nextThread;
      nextThread.wakeUp();
    }
    return endNanos;
  }
}
