package dev.pawl.engine.schedule;

import dev.pawl.protocol.Failure;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.function.Consumer;

/** Tasks of one tenant and partition that run in order. A blocked task blocks only this queue. */
public final class WorkQueue {
  private record Entry(Task task, long enqueuedNanos) {}

  private static final int PREFETCH_TASK_COUNT = 256;

  private final Scheduler scheduler;
  private final Tenant tenant;
  private final Consumer<WorkQueue> onBlocked;
  private final Runnable onTaskRemoved;
  private final Deque<Entry> entries = new ArrayDeque<>();

  /** Whether the queue is among its tenant's ready queues, or was passed to {@code onBlocked}. */
  private boolean isListed;

  /** {@code onBlocked} must arrange for {@link #wake} to be called. */
  public WorkQueue(
      Scheduler scheduler, Tenant tenant, Consumer<WorkQueue> onBlocked, Runnable onTaskRemoved) {
    this.onTaskRemoved = onTaskRemoved;
    this.scheduler = scheduler;
    this.tenant = tenant;
    this.onBlocked = onBlocked;
  }

  public boolean isEmpty() {
    return entries.isEmpty();
  }

  /** Adds a task and returns true, or fails it if the tenant has too much work waiting. */
  public boolean add(Task task) {
    if (task.getSizeBytes() > 0 && !scheduler.hasRoom(tenant, task.getSizeBytes())) {
      task.fail(tenant.explainDelay(scheduler.getNowNanos()));
      return false;
    }
    entries.add(new Entry(task, scheduler.getNowNanos()));
    scheduler.addQueuedBytes(tenant, task.getSizeBytes());
    if (!isListed) {
      wake();
    }
    return true;
  }

  /** Makes a blocked queue ready again. */
  public void wake() {
    isListed = !entries.isEmpty();
    if (isListed) {
      scheduler.addReadyQueue(tenant, this);
    }
  }

  /** Takes a step of the first task, and returns whether the queue is still ready. */
  boolean runStep() {
    Entry first = entries.peek();
    Task.Progress progress = first == null ? Task.Progress.DONE : first.task().run();
    if (progress == Task.Progress.BLOCKED) {
      prefetchInstances();
      onBlocked.accept(this);
      return false;
    }
    if (first != null && progress == Task.Progress.DONE) {
      removeFirst();
    } else {
      adoptSuspendedWork();
    }
    isListed = !entries.isEmpty();
    return isListed;
  }

  /**
   * An instance that was loaded when its task arrived may have been evicted since. Loading those
   * one at a time can be slower than tasks arrive, so that a long queue would never drain.
   */
  private void prefetchInstances() {
    Iterator<Entry> iterator = entries.iterator();
    for (int count = 0; count < PREFETCH_TASK_COUNT && iterator.hasNext(); count++) {
      iterator.next().task().prefetchInstances();
    }
  }

  /** Returns when the first task was added, or {@link Long#MAX_VALUE} if there is none. */
  public long getOldestNanos() {
    return entries.isEmpty() ? Long.MAX_VALUE : entries.getFirst().enqueuedNanos();
  }

  /** Takes the tenant's suspended work, if it has any, to be that of the first task. */
  public void adoptSuspendedWork() {
    if (tenant.suspendedWork != null) {
      tenant.suspendedQueue = this;
    }
  }

  /**
   * Fails the tasks that have waited for longer than {@code timeoutNanos}. One whose callbacks are
   * running does not wait, and its fuel bounds it.
   */
  public void expire(long timeoutNanos) {
    long nowNanos = scheduler.getNowNanos();
    Entry running = equals(tenant.suspendedQueue) ? entries.poll() : null;
    while (!entries.isEmpty() && nowNanos - entries.getFirst().enqueuedNanos() > timeoutNanos) {
      removeFirst().fail(tenant.explainDelay(nowNanos));
    }
    if (running != null) {
      entries.addFirst(running);
    }
  }

  public void failAll(Failure failure) {
    while (!entries.isEmpty()) {
      removeFirst().fail(failure);
    }
  }

  private Task removeFirst() {
    Task task = entries.removeFirst().task();
    scheduler.addQueuedBytes(tenant, -task.getSizeBytes());
    onTaskRemoved.run();
    return task;
  }
}
