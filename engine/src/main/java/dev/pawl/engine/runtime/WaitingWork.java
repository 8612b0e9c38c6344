package dev.pawl.engine.runtime;

import dev.pawl.engine.directory.ActiveStream;
import dev.pawl.engine.schedule.Scheduler;
import dev.pawl.engine.schedule.Task;
import dev.pawl.engine.schedule.WorkQueue;
import dev.pawl.protocol.Failure;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.agrona.collections.Int2ObjectHashMap;

/** A leader's {@link WorkQueue}s: one for each stream and kind of work that has had to wait. */
public final class WaitingWork {
  /** Kinds of work that do not wait for each other. */
  public enum Kind {
    MESSAGES(5),
    REQUESTS(30),
    QUERIES(30),
    REBUILDS(30),
    REPLAYS(30),
    BACKTESTS(30),
    /** A timer is never given up. */
    TIMERS(Long.MAX_VALUE);

    private final long timeoutNanos;

    Kind(long timeoutSeconds) {
      timeoutNanos = TimeUnit.SECONDS.toNanos(timeoutSeconds);
    }
  }

  /** How often blocked queues retry without an event, and old tasks expire. */
  private static final long POLL_INTERVAL_NANOS = 20_000_000;

  private final Scheduler scheduler;
  private final Runnable onTaskAdded;
  private final Map<Kind, Int2ObjectHashMap<WorkQueue>> queuesByKind = new EnumMap<>(Kind.class);
  private final Int2ObjectHashMap<WorkQueue> messageQueues;
  private final List<WorkQueue> blockedQueues = new ArrayList<>();
  private long nextPollNanos = Long.MAX_VALUE;
  private int taskCount;

  public WaitingWork(Scheduler scheduler, Runnable onTaskAdded) {
    this.onTaskAdded = onTaskAdded;
    this.scheduler = scheduler;
    messageQueues = getQueues(Kind.MESSAGES);
  }

  private Int2ObjectHashMap<WorkQueue> getQueues(Kind kind) {
    return queuesByKind.computeIfAbsent(kind, _ -> new Int2ObjectHashMap<>());
  }

  /** Returns whether a new message of the stream would overtake an earlier one. */
  public boolean hasMessages(int streamId) {
    WorkQueue queue = messageQueues.isEmpty() ? null : messageQueues.get(streamId);
    return queue != null && !queue.isEmpty();
  }

  /** Returns whether a message of the stream has been waiting since {@code nanos} or earlier. */
  public boolean hasMessageFrom(int streamId, long nanos) {
    WorkQueue queue = messageQueues.get(streamId);
    return queue != null && queue.getOldestNanos() <= nanos;
  }

  /** Returns the streams for which {@link #hasMessageFrom} is true. */
  public List<Integer> listStreamIdsWithMessageFrom(long nanos) {
    return messageQueues.keySet().stream().filter(id -> hasMessageFrom(id, nanos)).toList();
  }

  /** Reports that the tenant's suspended work belongs to the stream's first waiting message. */
  public void onMessageSuspended(int streamId) {
    messageQueues.get(streamId).adoptSuspendedWork();
  }

  public void add(Kind kind, ActiveStream stream, Task task) {
    onTaskAdded.run();
    WorkQueue queue = getQueues(kind).get(stream.id());
    if (queue == null) {
      queue = new WorkQueue(scheduler, stream.tenant(), blockedQueues::add, () -> taskCount--);
      getQueues(kind).put(stream.id(), queue);
    }
    if (queue.add(task)) {
      taskCount++;
    }
    nextPollNanos = Math.min(nextPollNanos, scheduler.getNowNanos() + POLL_INTERVAL_NANOS);
  }

  public boolean hasTasks() {
    return taskCount > 0;
  }

  public boolean hasBlockedQueues() {
    return !blockedQueues.isEmpty();
  }

  public void wakeBlockedQueues() {
    blockedQueues.forEach(WorkQueue::wake);
    blockedQueues.clear();
  }

  /** Expires old tasks and retries blocked ones, if it is time to. */
  public void poll() {
    if (scheduler.getNowNanos() < nextPollNanos) {
      return;
    }
    nextPollNanos = Long.MAX_VALUE;
    queuesByKind.forEach(
        (kind, queues) -> {
          queues.values().forEach(queue -> queue.expire(kind.timeoutNanos));
          queues.values().removeIf(WorkQueue::isEmpty);
          if (!queues.isEmpty()) {
            nextPollNanos = scheduler.getNowNanos() + POLL_INTERVAL_NANOS;
          }
        });
    wakeBlockedQueues();
  }

  /** Empty queues are not worth a turn, and are dropped in any later one. */
  public long getNextPollNanos() {
    return hasTasks() ? nextPollNanos : Long.MAX_VALUE;
  }

  public void failAll(Failure failure) {
    queuesByKind
        .values()
        .forEach(queues -> queues.values().forEach(queue -> queue.failAll(failure)));
  }
}
