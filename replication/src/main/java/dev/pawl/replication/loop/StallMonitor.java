package dev.pawl.replication.loop;

import dev.pawl.protocol.time.Clock;
import dev.pawl.replication.transport.StallStatus;
import java.util.concurrent.TimeUnit;

/**
 * Measures a loop's stalls: the times at which it was due to run and did not, because its process
 * was stopped, collected garbage or had no CPU. A long turn is no stall, since the work of a leader
 * would follow its leadership. Parameters are times of the {@link Scheduler}. See
 * journal/slow-replica.md.
 */
public final class StallMonitor {
  private static final long MIN_STALL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** A loop that ran for more than this fraction of its delay was busy. */
  private static final int BUSY_DIVISOR = 4;

  /** A stall adds at most this much to a burst, so one stall never reaches the threshold. */
  private static final long MAX_BURST_STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private static final long BURST_THRESHOLD_NANOS = TimeUnit.MILLISECONDS.toNanos(150);

  /** A burst shrinks by this fraction of the running time, so it needs 20% of stalled time. */
  private static final int BURST_DRAIN_DIVISOR = 4;

  /** How long stalls count as repeated after a burst was last at the threshold. */
  private static final long REPEATED_NANOS = TimeUnit.SECONDS.toNanos(5);

  private static final double DECAY_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** A parked loop cannot notice a stall, so it parks only this long while its log is written. */
  private static final long PROBE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private static final long PROBE_DURATION_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /**
   * Reading the CPU clock is a system call. A reading this old overstates a delay's CPU time by
   * less than what makes the shortest stall count as busy.
   */
  private static final long CPU_SAMPLE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  private final Clock clock;
  private long sampledCpuNanos;
  private long nextCpuSampleNanos;
  private long probeUntilNanos;
  private long lastStallEndNanos;
  private long burstNanos;
  private long repeatedUntilNanos;
  private long unreportedNanos;

  /** The decaying total as of {@link #lastStallEndNanos}. */
  private double totalNanos;

  public StallMonitor(Clock clock) {
    this.clock = clock;
  }

  /** Records that the loop was due at {@code dueNanos}, and runs at {@code nowNanos}. */
  public void onRun(long dueNanos, long nowNanos) {
    long stallNanos = nowNanos - dueNanos;
    if (stallNanos < MIN_STALL_NANOS
        || clock.getThreadCpuNanos() - sampledCpuNanos > stallNanos / BUSY_DIVISOR) {
      return;
    }
    long drainedNanos = (dueNanos - lastStallEndNanos) / BURST_DRAIN_DIVISOR;
    burstNanos =
        Math.clamp(burstNanos - drainedNanos, 0, BURST_THRESHOLD_NANOS)
            + Math.min(stallNanos, MAX_BURST_STEP_NANOS);
    if (burstNanos >= BURST_THRESHOLD_NANOS) {
      repeatedUntilNanos = nowNanos + REPEATED_NANOS;
    }
    totalNanos = computeTotalNanos(nowNanos) + stallNanos;
    lastStallEndNanos = nowNanos;
    unreportedNanos += stallNanos;
  }

  public void onLogWrite(long nowNanos) {
    probeUntilNanos = nowNanos + PROBE_DURATION_NANOS;
  }

  /** Returns the time by which the loop must run to notice a stall, or {@link Long#MAX_VALUE}. */
  public long getNextProbeNanos(long nowNanos) {
    return nowNanos < probeUntilNanos ? nowNanos + PROBE_INTERVAL_NANOS : Long.MAX_VALUE;
  }

  /** Returns the total length of the stalls since the previous turn began. */
  public long beginTurn(long nowNanos) {
    if (nowNanos >= nextCpuSampleNanos) {
      sampledCpuNanos = clock.getThreadCpuNanos();
      nextCpuSampleNanos = nowNanos + CPU_SAMPLE_INTERVAL_NANOS;
    }
    long stallNanos = unreportedNanos;
    unreportedNanos = 0;
    return stallNanos;
  }

  public boolean isRepeated(long nowNanos) {
    return nowNanos < repeatedUntilNanos;
  }

  public StallStatus getStatus(long nowNanos) {
    long totalMillis = TimeUnit.NANOSECONDS.toMillis((long) computeTotalNanos(nowNanos));
    return new StallStatus((int) totalMillis, isRepeated(nowNanos));
  }

  private double computeTotalNanos(long nowNanos) {
    return totalNanos * StrictMath.exp((lastStallEndNanos - nowNanos) / DECAY_NANOS);
  }
}
