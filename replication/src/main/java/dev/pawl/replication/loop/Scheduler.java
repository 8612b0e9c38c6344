package dev.pawl.replication.loop;

import dev.pawl.protocol.time.Clock;
import dev.pawl.protocol.time.MonotonicTime;
import dev.pawl.replication.transport.StallStatus;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.Set;

/**
 * A host's time, and the groups that have work to do in the next turn.
 *
 * <p>Time here runs only while the process does: a longer gap between two readings counts as one
 * and a half heartbeat intervals. So a node that was itself paused does not suspect its peers. That
 * running time differs between the loops of a node, so it never leaves its host; shared objects
 * take {@link #getMonotonicTime}.
 */
public final class Scheduler {
  private final Clock clock;
  private final long heartbeatIntervalNanos;
  private final ArrayDeque<HostedGroup> activeGroups = new ArrayDeque<>();
  private final Set<HostedGroup> sleepingGroups = new LinkedHashSet<>();
  private final StallMonitor stallMonitor;
  private MonotonicTime monotonicTime;
  private long nowNanos;
  private long nextHeartbeatNanos;
  private long nextWakeNanos = Long.MAX_VALUE;

  /** The time by which the clock is next read, unless the loop stalls. */
  private long dueNanos;

  public Scheduler(Clock clock, long heartbeatIntervalNanos) {
    this.clock = clock;
    stallMonitor = new StallMonitor(clock);
    this.heartbeatIntervalNanos = heartbeatIntervalNanos;
    monotonicTime = MonotonicTime.readFrom(clock);
  }

  public void readClock() {
    long previousNanos = monotonicTime.getNanos();
    monotonicTime = MonotonicTime.readFrom(clock);
    nowNanos += Math.min(monotonicTime.getNanos() - previousNanos, heartbeatIntervalNanos * 3 / 2);
    stallMonitor.onRun(dueNanos, nowNanos);
    dueNanos = Math.max(dueNanos, nowNanos);
  }

  public StallMonitor getStallMonitor() {
    return stallMonitor;
  }

  public StallStatus getStallStatus() {
    return stallMonitor.getStatus(nowNanos);
  }

  /** Returns the clock's reading at the last {@link #readClock}. */
  public MonotonicTime getMonotonicTime() {
    return monotonicTime;
  }

  public long getNowNanos() {
    return nowNanos;
  }

  /**
   * Returns true once per heartbeat interval. The times are multiples of the interval, so that the
   * loops of an idle node wake together, and their frames share system calls.
   */
  public boolean pollHeartbeat() {
    if (nowNanos < nextHeartbeatNanos) {
      return false;
    }
    long halfNanos = heartbeatIntervalNanos / 2;
    long lateNanos =
        Math.floorMod(monotonicTime.getNanos() + halfNanos, heartbeatIntervalNanos) - halfNanos;
    nextHeartbeatNanos = nowNanos + heartbeatIntervalNanos - lateNanos;
    return true;
  }

  /** Returns the next time that is a multiple of {@code intervalNanos} for all loops of a node. */
  public long getNextMultipleNanos(long intervalNanos) {
    return nowNanos + intervalNanos - Math.floorMod(monotonicTime.getNanos(), intervalNanos);
  }

  /** Adds a group that is not queued yet to the next turn. */
  public void enqueue(HostedGroup group) {
    activeGroups.add(group);
  }

  /** Activates {@code group} no later than {@code timeNanos}. It may be earlier, and only once. */
  public void wakeAt(HostedGroup group, long timeNanos) {
    // A heartbeat activates every group that has a timeout before the next one.
    if (timeNanos < nextHeartbeatNanos) {
      sleepingGroups.add(group);
      nextWakeNanos = Math.min(nextWakeNanos, timeNanos);
    }
  }

  /** Activates the groups whose time has come, and returns the number of active groups. */
  public int beginTurn() {
    if (nowNanos >= nextWakeNanos) {
      sleepingGroups.forEach(HostedGroup::activate);
      sleepingGroups.clear();
      nextWakeNanos = Long.MAX_VALUE;
    }
    return activeGroups.size();
  }

  public HostedGroup dequeue() {
    return activeGroups.remove();
  }

  public void endTurn() {
    dueNanos = getNextTurnNanos();
  }

  public long getEpochMillis() {
    return clock.getEpochMillis();
  }

  /** Returns the time of the next turn, as a value of {@link Clock#getMonotonicNanos}. */
  public long getNextDeadlineNanos() {
    return monotonicTime.getNanos() + (getNextTurnNanos() - nowNanos);
  }

  private long getNextTurnNanos() {
    long timeoutNanos = Math.min(nextHeartbeatNanos, nextWakeNanos);
    return activeGroups.isEmpty()
        ? Math.min(timeoutNanos, stallMonitor.getNextProbeNanos(nowNanos))
        : nowNanos;
  }
}
