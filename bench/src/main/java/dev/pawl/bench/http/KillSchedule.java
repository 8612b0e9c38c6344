package dev.pawl.bench.http;

import dev.pawl.bench.measurement.Timeline;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;

/**
 * When one sender or worker acts as if it were killed: once in each interval, at a random phase.
 */
final class KillSchedule {
  private final long intervalNanos;
  private long dueNanos = Long.MAX_VALUE;
  private int killCount;

  /** An {@code interval} of 0 means never. */
  KillSchedule(Duration interval) {
    intervalNanos = interval.toNanos();
  }

  void start() {
    if (intervalNanos > 0) {
      dueNanos = Timeline.getNowNanos() + ThreadLocalRandom.current().nextLong(intervalNanos);
    }
  }

  /** Returns whether a kill is due, and if so counts it. */
  boolean pollKill() {
    long nowNanos = Timeline.getNowNanos();
    if (nowNanos < dueNanos) {
      return false;
    }
    dueNanos = nowNanos + intervalNanos;
    killCount++;
    return true;
  }

  int getKillCount() {
    return killCount;
  }
}
