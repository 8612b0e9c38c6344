package dev.pawl.server.heap;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;

/**
 * A pool of threads whose tasks take much heap while they run. What a task has allocated so far is
 * an upper bound on what it holds, so no task has to estimate that. Thread-safe.
 */
public final class MeteredExecutor implements Executor {
  private final ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
  private final Map<Long, Long> startBytesByThreadId = new ConcurrentHashMap<>();
  private final Executor executor;
  private final long maxTaskBytes;

  /** No task may hold more than {@code maxTaskBytes} at a time. */
  public MeteredExecutor(String namePrefix, int threadCount, long maxTaskBytes) {
    this.maxTaskBytes = maxTaskBytes;
    executor =
        Executors.newFixedThreadPool(
            threadCount, Thread.ofPlatform().name(namePrefix, 0).daemon().factory());
  }

  @Override
  public void execute(Runnable task) {
    executor.execute(
        () -> {
          long threadId = Thread.currentThread().threadId();
          startBytesByThreadId.put(threadId, threads.getCurrentThreadAllocatedBytes());
          try {
            task.run();
          } finally {
            startBytesByThreadId.remove(threadId);
          }
        });
  }

  /** Returns the most that the running tasks can hold now. */
  public long getUsedBytes() {
    return startBytesByThreadId.entrySet().stream()
        .mapToLong(it -> threads.getThreadAllocatedBytes(it.getKey()) - it.getValue())
        .map(allocatedBytes -> Math.clamp(allocatedBytes, 0, maxTaskBytes))
        .sum();
  }
}
