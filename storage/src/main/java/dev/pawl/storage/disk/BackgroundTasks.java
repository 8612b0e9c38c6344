package dev.pawl.storage.disk;

import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/**
 * Runs a node's storage I/O on any thread. The first failure is reported, and no task starts after
 * it: a failed write or fsync leaves files in an unknown state, so nothing is retried.
 */
public final class BackgroundTasks {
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

  public boolean hasFailed() {
    return failed.get();
  }

  /** Work whose failure stops the node. */
  public interface Task {
    void run() throws Exception;
  }
}
