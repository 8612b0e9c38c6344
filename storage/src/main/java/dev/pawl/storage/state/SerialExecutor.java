package dev.pawl.storage.state;

import dev.pawl.storage.disk.BackgroundTasks;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;

/** Runs one group's tasks one at a time and in order, each on its pool. Thread-safe. */
final class SerialExecutor {
  private record QueuedTask(
      StoreThreads.Pool pool, Callable<Boolean> isReady, BackgroundTasks.Task task) {}

  private final StoreThreads threads;
  private final Queue<QueuedTask> tasks = new ConcurrentLinkedQueue<>();
  private final AtomicInteger taskCount = new AtomicInteger();

  SerialExecutor(StoreThreads threads) {
    this.threads = threads;
  }

  void submit(StoreThreads.Pool pool, BackgroundTasks.Task task) {
    submitWhenReady(pool, () -> true, task);
  }

  /** Until {@code isReady} holds, the task delays the group's later ones, but holds no thread. */
  void submitWhenReady(
      StoreThreads.Pool pool, Callable<Boolean> isReady, BackgroundTasks.Task task) {
    tasks.add(new QueuedTask(pool, isReady, task));
    if (taskCount.getAndIncrement() == 0) {
      startNextTask();
    }
  }

  private void startNextTask() {
    QueuedTask next = tasks.remove();
    threads.submit(next.pool, () -> runTask(next));
  }

  private void runTask(QueuedTask next) throws Exception {
    if (!next.isReady.call()) {
      threads.schedule(next.pool, StoreThreads.POLL_INTERVAL, () -> runTask(next));
      return;
    }
    next.task.run();
    if (taskCount.decrementAndGet() > 0) {
      startNextTask();
    }
  }
}
