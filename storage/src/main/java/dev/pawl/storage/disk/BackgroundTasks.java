package dev.pawl.storage.disk;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Runs a node's storage I/O on any thread. The first failure is reported, and no task starts after
 * it: a failed write or fsync leaves files in an unknown state, so nothing is retried.
 */
public final class BackgroundTasks {
  private static final Duration FAILURE_POLL_INTERVAL = Duration.ofMillis(100);

  private final Consumer<Throwable> onFatalError;
  private final AtomicBoolean failed = new AtomicBoolean();

  public BackgroundTasks(Consumer<Throwable> onFatalError) {
    this.onFatalError = onFatalError;
  }

  /** Runs {@code task} on the calling thread, unless a task has failed. */
  public void run(Task task) {
    if (hasFailed()) {
      return;
    }
    try {
      task.run();
    } catch (Throwable error) {
      if (failed.compareAndSet(false, true)) {
        onFatalError.accept(error);
      }
    }
  }

  /**
   * Blocks until {@code condition} holds, which another task announces through {@code signal}.
   *
   * @throws IOException if a task fails first
   */
  public void waitUntil(BooleanSupplier condition, Threads.Signal signal) throws IOException {
    while (!condition.getAsBoolean()) {
      if (hasFailed()) {
        throw new IOException("another storage task has failed");
      }
      try {
        signal.await(FAILURE_POLL_INTERVAL);
      } catch (InterruptedException interruption) {
        throw new IOException("a storage thread was interrupted", interruption);
      }
    }
  }

  public boolean hasFailed() {
    return failed.get();
  }

  /** Work whose failure stops the node. */
  public interface Task {
    void run() throws Exception;
  }
}
