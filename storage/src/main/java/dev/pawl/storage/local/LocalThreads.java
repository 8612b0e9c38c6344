package dev.pawl.storage.local;

import dev.pawl.storage.disk.Threads;
import java.time.Duration;
import java.util.concurrent.Delayed;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** Daemon threads, which end when idle. */
final class LocalThreads implements Threads {
  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(60);

  @Override
  public int getProcessorCount() {
    return Runtime.getRuntime().availableProcessors();
  }

  @Override
  public Pool createPool(String name, int threadCount) {
    ScheduledThreadPoolExecutor executor =
        new ScheduledThreadPoolExecutor(
            threadCount,
            Thread.ofPlatform().daemon().name("pawl-" + name + "-", 0).factory(),
            new ThreadPoolExecutor.DiscardPolicy());
    executor.setKeepAliveTime(IDLE_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS);
    executor.allowCoreThreadTimeOut(true);
    executor.setExecuteExistingDelayedTasksAfterShutdownPolicy(false);
    return new ExecutorPool(executor);
  }

  @Override
  public Signal createSignal() {
    return new SemaphoreSignal(new Semaphore(0));
  }

  @Override
  public void sleep(Duration duration) {
    LockSupport.parkNanos(duration.toNanos());
  }

  private record ExecutorPool(ScheduledThreadPoolExecutor executor) implements Pool {
    @Override
    public void schedule(Duration delay, Runnable task) {
      var _ = executor.schedule(task, delay.toNanos(), TimeUnit.NANOSECONDS);
    }

    @Override
    public boolean hasQueuedTasks() {
      // The queue has delayed tasks too, and the earliest task is its head.
      return executor.getQueue().peek() instanceof Delayed task
          && task.getDelay(TimeUnit.NANOSECONDS) <= 0;
    }

    @Override
    public void close() {
      executor.close();
    }
  }

  private record SemaphoreSignal(Semaphore permits) implements Signal {
    @Override
    public void raise() {
      // The count would overflow if nobody waited.
      permits.drainPermits();
      permits.release();
    }

    @Override
    public void await(Duration timeout) throws InterruptedException {
      if (permits.tryAcquire(timeout.toNanos(), TimeUnit.NANOSECONDS)) {
        permits.drainPermits();
      }
    }
  }
}
