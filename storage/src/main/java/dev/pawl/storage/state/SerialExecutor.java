package dev.pawl.storage.state;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;

/** Runs tasks one at a time and in order on a shared pool, taking turns with other executors. */
final class SerialExecutor implements Executor {
  private final Executor pool;
  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private final AtomicInteger taskCount = new AtomicInteger();

  SerialExecutor(Executor pool) {
    this.pool = pool;
  }

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
    if (taskCount.getAndIncrement() == 0) {
      pool.execute(this::runNextTask);
    }
  }

  private void runNextTask() {
    tasks.remove().run();
    if (taskCount.decrementAndGet() > 0) {
      pool.execute(this::runNextTask);
    }
  }
}
