package dev.pawl.storage.disk;

import java.time.Duration;
import java.util.concurrent.Executor;

/** The threads on which storage does its blocking I/O, and the only ways in which they wait. */
public interface Threads {
  int getProcessorCount();

  /** Returns a pool that runs up to {@code threadCount} tasks at a time. */
  Pool createPool(String name, int threadCount);

  Signal createSignal();

  void sleep(Duration duration);

  /** Runs tasks, which must not throw. Thread-safe. */
  interface Pool extends Executor, AutoCloseable {
    void schedule(Duration delay, Runnable task);

    @Override
    default void execute(Runnable task) {
      schedule(Duration.ZERO, task);
    }

    boolean hasQueuedTasks();

    /** Waits for the tasks that are due, and drops all others. */
    @Override
    void close();
  }

  /** Wakes the one thread that waits for it. Thread-safe. */
  interface Signal {
    void raise();

    /** Returns once it has been raised since this method last returned, or after the timeout. */
    void await(Duration timeout) throws InterruptedException;
  }
}
