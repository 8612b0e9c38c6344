package dev.pawl.client.internal.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;

/**
 * A client's timer thread, and the pool that completes its futures. Users' code runs only in the
 * pool, so it delays neither timers nor connections. Thread-safe.
 */
public final class Scheduler {
  private static final int CALLBACK_PARALLELISM = 2;

  private final ScheduledThreadPoolExecutor timer =
      new ScheduledThreadPoolExecutor(
          1,
          task -> Threads.createDaemon("pawl-timer", task),
          new ThreadPoolExecutor.DiscardPolicy());

  /** Never shut down, so that it can still fail calls after a close; idle threads exit. */
  private final ForkJoinPool callbackPool =
      new ForkJoinPool(
          CALLBACK_PARALLELISM, ForkJoinPool.defaultForkJoinWorkerThreadFactory, null, true);

  public Scheduler() {
    timer.setRemoveOnCancelPolicy(true);
  }

  public Future<?> schedule(Runnable task, long delayMillis) {
    return timer.schedule(task, delayMillis, MILLISECONDS);
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  public void executeAfter(Runnable task, long delayMillis) {
    schedule(task, delayMillis);
  }

  void executeCallback(Runnable task) {
    callbackPool.execute(task);
  }

  public void close() {
    timer.shutdownNow();
  }
}
