package dev.pawl.control.validation;

import dev.pawl.protocol.time.Clock;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.TreeSet;
import java.util.concurrent.Executor;

/**
 * Shares an executor's time among tenants by fair queuing. Each tenant's tasks run in order and one
 * at a time, and the next task is that of the tenant that has used the least time. Thread-safe.
 */
public final class TenantExecutor {
  /**
   * The unfinished tasks of one tenant. An empty one stays while it is ahead of the others' time.
   */
  private static final class TaskQueue {
    final int tenantId;
    final Queue<Runnable> tasks = new ArrayDeque<>();
    long usedNanos;

    /** Orders queues that have used the same time. */
    long sequence;

    TaskQueue(int tenantId) {
      this.tenantId = tenantId;
    }
  }

  private static final Comparator<TaskQueue> QUEUE_ORDER =
      Comparator.<TaskQueue>comparingLong(queue -> queue.usedNanos)
          .thenComparingLong(queue -> queue.sequence);

  private final Executor executor;
  private final Clock clock;
  private final Map<Integer, TaskQueue> queuesByTenantId = new HashMap<>();
  private final Queue<TaskQueue> readyQueues = new PriorityQueue<>(QUEUE_ORDER);
  private final TreeSet<TaskQueue> idleQueues = new TreeSet<>(QUEUE_ORDER);

  /**
   * The used time at which a new queue starts. It rises by an equal share of each task, since a
   * series of new queues would otherwise keep it below that of every earlier queue.
   */
  private long virtualNanos;

  private long lastSequence;

  public TenantExecutor(Executor executor, Clock clock) {
    this.executor = executor;
    this.clock = clock;
  }

  public synchronized void execute(int tenantId, Runnable task) {
    TaskQueue queue = queuesByTenantId.computeIfAbsent(tenantId, TaskQueue::new);
    queue.tasks.add(task);
    if (queue.tasks.size() == 1) {
      idleQueues.remove(queue);
      queue.usedNanos = Math.max(queue.usedNanos, virtualNanos);
      scheduleQueue(queue);
    }
  }

  private void scheduleQueue(TaskQueue queue) {
    queue.sequence = ++lastSequence;
    readyQueues.add(queue);
    executor.execute(this::runNextTask);
  }

  private void runNextTask() {
    TaskQueue queue;
    Runnable task;
    synchronized (this) {
      queue = readyQueues.remove();
      task = queue.tasks.element();
      virtualNanos = Math.max(virtualNanos, queue.usedNanos);
    }
    long startNanos = clock.getMonotonicNanos();
    try {
      task.run();
    } finally {
      finishTask(queue, clock.getMonotonicNanos() - startNanos);
    }
  }

  private synchronized void finishTask(TaskQueue queue, long durationNanos) {
    queue.tasks.remove();
    queue.usedNanos += durationNanos;
    virtualNanos += durationNanos / (queuesByTenantId.size() - idleQueues.size());
    if (!queue.tasks.isEmpty()) {
      scheduleQueue(queue);
    } else {
      idleQueues.add(queue);
    }
    // With no task left, no tenant is ahead of another.
    boolean isIdle = idleQueues.size() == queuesByTenantId.size();
    while (!idleQueues.isEmpty() && (isIdle || idleQueues.first().usedNanos <= virtualNanos)) {
      queuesByTenantId.remove(idleQueues.removeFirst().tenantId);
    }
  }
}
