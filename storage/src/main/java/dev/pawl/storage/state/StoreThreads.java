package dev.pawl.storage.state;

import dev.pawl.storage.disk.BackgroundTasks;
import dev.pawl.storage.disk.DiskContention;
import dev.pawl.storage.disk.StorageContext;
import dev.pawl.storage.disk.Threads;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/**
 * The store's thread pools. A task's failure stops the node, and tasks that are queued when the
 * store closes are dropped, as in a crash. Thread-safe.
 */
final class StoreThreads implements AutoCloseable {
  /** How often a thread that waits for disk space or for merges checks again. */
  static final Duration POLL_INTERVAL = Duration.ofMillis(20);

  private static final Duration MAX_YIELD = Duration.ofMillis(2);

  /** Each kind of work has its own threads, so that slow writes delay no other group's reads. */
  enum Pool {
    READ,
    WRITE,
    MERGE,
    COMMIT
  }

  private final List<Threads.Pool> pools;
  private final Threads threads;
  private final BackgroundTasks tasks;
  private final DiskContention contention;
  private volatile boolean isClosed;

  StoreThreads(StorageContext context) {
    threads = context.threads();
    contention = context.contention();
    tasks = context.tasks();
    pools = Stream.of(Pool.values()).map(this::createPool).toList();
  }

  void submit(Pool pool, BackgroundTasks.Task task) {
    schedule(pool, Duration.ZERO, task);
  }

  void schedule(Pool pool, Duration delay, BackgroundTasks.Task task) {
    getPool(pool).schedule(delay, () -> tasks.run(() -> runUnlessClosed(task)));
  }

  /** Ends the calling task if the store has closed or failed. */
  void checkNotClosed() {
    if (isClosed || tasks.hasFailed()) {
      throw new StoreClosedException();
    }
  }

  void pause(Duration duration) {
    checkNotClosed();
    threads.sleep(duration);
  }

  /**
   * Leaves the disk to the WAL for as long as a write used it, unless other writes are queued.
   * While the WAL is slow, it pauses in any case, and for longer. An overdue flush never pauses.
   */
  void yieldDisk(Duration writeDuration) {
    if (contention.isFlushOverdue()) {
      checkNotClosed();
      return;
    }
    boolean hasBacklog =
        getPool(Pool.WRITE).hasQueuedTasks() || getPool(Pool.MERGE).hasQueuedTasks();
    Duration minPause =
        hasBacklog ? Duration.ZERO : Collections.min(List.of(writeDuration, MAX_YIELD));
    pause(Collections.max(List.of(minPause, contention.getPause(writeDuration))));
  }

  @Override
  public void close() {
    isClosed = true;
    pools.forEach(Threads.Pool::close);
  }

  private Threads.Pool getPool(Pool pool) {
    return pools.get(pool.ordinal());
  }

  private void runUnlessClosed(BackgroundTasks.Task task) throws Exception {
    try {
      checkNotClosed();
      task.run();
    } catch (StoreClosedException closed) {
      // Recovery discards whatever the task left unfinished.
    }
  }

  private Threads.Pool createPool(Pool pool) {
    int threadCount =
        switch (pool) {
          // A read of a cold block occupies its thread, so this count is the disk's queue depth.
          case READ -> Math.clamp(2L * threads.getProcessorCount(), 4, 16);
          case WRITE, MERGE -> 2;
          case COMMIT -> 1;
        };
    return threads.createPool("store-" + pool.name().toLowerCase(Locale.ROOT), threadCount);
  }

  private static final class StoreClosedException extends RuntimeException {}
}
