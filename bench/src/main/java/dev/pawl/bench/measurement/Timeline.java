package dev.pawl.bench.measurement;

import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * The times of one timed run, on the clock of {@link #getNowNanos}.
 *
 * <pre>
 * warmUpStart ... start ... [disturbanceStart ... disturbanceEnd] ... end
 * </pre>
 *
 * <p>A disturbance is a fault or the upload of a backlog. Latency limits do not apply to it.
 */
public record Timeline(
    long warmUpStartNanos,
    long startNanos,
    long disturbanceStartNanos,
    long disturbanceEndNanos,
    long endNanos) {
  /** The send time of a message whose latency is not measured. It precedes every timeline. */
  public static final long UNTIMED = 0;

  /** The send time of a backlog message, which counts toward throughput but has no latency. */
  public static final long BACKLOG = -1;

  private static final long WINDOW_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final long ORIGIN_NANOS = System.nanoTime() - 1;
  private static final long MAX_FAULT_NANOS = TimeUnit.SECONDS.toNanos(20);
  private static final long RECOVERY_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final long MAX_OUTAGE_NANOS = TimeUnit.SECONDS.toNanos(60);

  public static long getNowNanos() {
    return System.nanoTime() - ORIGIN_NANOS;
  }

  public static void sleepUntil(long timeNanos) throws InterruptedException {
    for (long now = getNowNanos(); now < timeNanos; now = getNowNanos()) {
      LockSupport.parkNanos(timeNanos - now);
      if (Thread.interrupted()) {
        throw new InterruptedException();
      }
    }
  }

  /** Creates a timeline with no disturbance. */
  public static Timeline create(long warmUpStartNanos, Duration warmUp, Duration duration) {
    long startNanos = warmUpStartNanos + warmUp.toNanos();
    long endNanos = startNanos + duration.toNanos();
    return new Timeline(warmUpStartNanos, startNanos, endNanos, endNanos, endNanos);
  }

  /** Adds a fault that starts after one third of the run and lasts another third, up to 20 s. */
  public Timeline withFault() {
    long thirdNanos = getDurationNanos() / 3;
    long onsetNanos = startNanos + thirdNanos;
    long faultEndNanos = onsetNanos + Math.min(thirdNanos, MAX_FAULT_NANOS);
    return new Timeline(warmUpStartNanos, startNanos, onsetNanos, faultEndNanos, endNanos);
  }

  /** Adds a backlog upload that starts after 60 s, or after half of a shorter run. */
  public Timeline withBacklog() {
    long uploadNanos = startNanos + Math.min(getDurationNanos() / 2, MAX_OUTAGE_NANOS);
    return new Timeline(warmUpStartNanos, startNanos, uploadNanos, endNanos, endNanos);
  }

  Timeline withDisturbanceEnd(long timeNanos) {
    return new Timeline(warmUpStartNanos, startNanos, disturbanceStartNanos, timeNanos, endNanos);
  }

  public long getDurationNanos() {
    return endNanos - startNanos;
  }

  boolean isTimed(long sendTimeNanos) {
    return sendTimeNanos >= startNanos && sendTimeNanos < endNanos;
  }

  boolean isDisturbed(long sendTimeNanos) {
    return sendTimeNanos >= disturbanceStartNanos && sendTimeNanos < disturbanceEndNanos;
  }

  int getWindowCount() {
    return (int) Math.ceilDiv(getDurationNanos(), WINDOW_NANOS);
  }

  /** Returns the start of a window or, for the window count, the end of the last. */
  long getWindowStartNanos(int windowIndex) {
    return Math.min(startNanos + windowIndex * WINDOW_NANOS, endNanos);
  }

  int getWindowIndex(long sendTimeNanos) {
    return (int) ((sendTimeNanos - startNanos) / WINDOW_NANOS);
  }

  /** Returns whether a window overlaps the disturbance or the 5 s of recovery after it. */
  boolean isWindowDisturbed(int windowIndex) {
    return disturbanceStartNanos < getWindowStartNanos(windowIndex + 1)
        && getWindowStartNanos(windowIndex) < disturbanceEndNanos + RECOVERY_NANOS;
  }
}
