package dev.pawl.server;

import dev.pawl.protocol.Clock;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Follows a forward jump of the wall clock only once it has lasted, and counts on the monotonic
 * clock until then. Recorded time never decreases, so a wrong jump could not be undone.
 * Thread-safe.
 */
final class JumpFilteringClock implements Clock {
  static final long CONFIRMATION_MILLIS = TimeUnit.MINUTES.toMillis(10);

  private static final Logger LOG = LoggerFactory.getLogger(JumpFilteringClock.class);
  private static final long MAX_STEP_MILLIS = 5_000;
  private static final long MAX_PEER_ERROR_MILLIS = 60_000;
  private static final long TOLERANCE_MILLIS = 100;
  private static final long NO_DEADLINE = Long.MAX_VALUE;

  /**
   * An offset is the wall clock minus the monotonic clock.
   *
   * @param deadlineMillis the monotonic time at which the observed offset is accepted
   */
  private record Offsets(long acceptedMillis, long observedMillis, long deadlineMillis) {
    boolean isAhead() {
      return observedMillis - acceptedMillis > MAX_STEP_MILLIS;
    }
  }

  private final Clock source;
  private final LongSupplier suspendedMillisSource;
  private volatile Offsets offsets;
  private long suspendedMillis;

  /**
   * {@code suspendedMillisSource} gives the total time in which the monotonic clock stood still.
   */
  JumpFilteringClock(Clock source, LongSupplier suspendedMillisSource) {
    this.source = source;
    this.suspendedMillisSource = suspendedMillisSource;
    suspendedMillis = suspendedMillisSource.getAsLong();
    long offsetMillis = measureOffsetMillis();
    offsets = new Offsets(offsetMillis, offsetMillis, NO_DEADLINE);
  }

  @Override
  public long getMonotonicNanos() {
    return source.getMonotonicNanos();
  }

  @Override
  public long getThreadCpuNanos() {
    return source.getThreadCpuNanos();
  }

  @Override
  public long getEpochMillis() {
    while (true) {
      Offsets current = offsets;
      long wallMillis = source.getEpochMillis();
      long monotonicMillis = getMonotonicMillis();
      if (Math.abs(wallMillis - monotonicMillis - current.observedMillis()) <= TOLERANCE_MILLIS
          && monotonicMillis < current.deadlineMillis()) {
        return current.isAhead() ? monotonicMillis + current.acceptedMillis() : wallMillis;
      }
      updateOffsets();
    }
  }

  /** A jump from behind a peer's time to near it is a correction. */
  @Override
  public void onPeerTime(long epochMillis) {
    if (offsets.isAhead() && epochMillis - getEpochMillis() > MAX_STEP_MILLIS) {
      acceptCorrection(epochMillis);
    }
  }

  private synchronized void acceptCorrection(long peerMillis) {
    long observedMillis = measureOffsetMillis();
    // The peer may still ignore a correction of its own.
    if (Math.abs(getMonotonicMillis() + observedMillis - peerMillis) <= MAX_PEER_ERROR_MILLIS) {
      offsets = new Offsets(observedMillis, observedMillis, NO_DEADLINE);
    }
  }

  private synchronized void updateOffsets() {
    long observedMillis = measureOffsetMillis();
    long previousSuspendedMillis = suspendedMillis;
    suspendedMillis = suspendedMillisSource.getAsLong();
    long acceptedMillis = offsets.acceptedMillis() + suspendedMillis - previousSuspendedMillis;
    boolean isNewJump =
        offsets.deadlineMillis() == NO_DEADLINE
            || Math.abs(observedMillis - offsets.observedMillis()) > MAX_STEP_MILLIS;
    long deadlineMillis =
        isNewJump ? getMonotonicMillis() + CONFIRMATION_MILLIS : offsets.deadlineMillis();
    if (Math.abs(observedMillis - acceptedMillis) <= MAX_STEP_MILLIS
        || getMonotonicMillis() >= deadlineMillis) {
      offsets = new Offsets(observedMillis, observedMillis, NO_DEADLINE);
      return;
    }
    // A backward jump is not accepted at once either, so that its correction is no jump.
    offsets = new Offsets(acceptedMillis, observedMillis, deadlineMillis);
    if (isNewJump && offsets.isAhead()) {
      LOG.warn(
          "The clock has jumped {} ms ahead; this node follows it if it stays so for {} ms, or after a restart",
          observedMillis - acceptedMillis,
          CONFIRMATION_MILLIS);
    }
  }

  /** A pause between the readings of the two clocks would look like a jump. */
  private long measureOffsetMillis() {
    while (true) {
      long startMillis = getMonotonicMillis();
      long wallMillis = source.getEpochMillis();
      if (getMonotonicMillis() - startMillis <= TOLERANCE_MILLIS / 2) {
        return wallMillis - startMillis;
      }
    }
  }

  private long getMonotonicMillis() {
    return TimeUnit.NANOSECONDS.toMillis(source.getMonotonicNanos());
  }
}
