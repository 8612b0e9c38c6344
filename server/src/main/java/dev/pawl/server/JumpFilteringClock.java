package dev.pawl.server;

import dev.pawl.protocol.time.Clock;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Follows a forward jump of the wall clock only once an operator or its peers have confirmed it,
 * and counts on the monotonic clock until then. Recorded time never decreases, so following a wrong
 * jump could not be undone, whereas ignoring a right one can. Thread-safe.
 */
public final class JumpFilteringClock implements Clock {
  /** For this long after a backward jump, its correction is no forward jump. */
  static final long CORRECTION_MILLIS = TimeUnit.MINUTES.toMillis(10);

  /**
   * What a later process needs to continue the time, if the machine has not rebooted.
   *
   * @param offsetMillis the accepted wall clock minus the monotonic clock
   * @param suspendedMillis for how long the monotonic clock had stood still
   */
  public record Anchor(long offsetMillis, long suspendedMillis) {}

  private static final Logger LOG = LoggerFactory.getLogger(JumpFilteringClock.class);
  private static final long TOLERANCE_MILLIS = 100;
  private static final long NO_DEADLINE = Long.MAX_VALUE;

  /**
   * An offset is the wall clock minus the monotonic clock.
   *
   * @param deadlineMillis the monotonic time at which a lower observed offset is accepted
   */
  private record Offsets(long acceptedMillis, long observedMillis, long deadlineMillis) {
    boolean isAhead() {
      return observedMillis - acceptedMillis > MAX_STEP_MILLIS;
    }
  }

  private final Clock source;
  private final LongSupplier suspendedMillisSource;
  private volatile Offsets offsets;
  private volatile boolean isProvisional;
  private long suspendedMillis;

  /**
   * {@code suspendedMillisSource} gives the total time in which the monotonic clock stood still.
   * Without an {@code anchor}, the wall clock is accepted provisionally.
   */
  public JumpFilteringClock(
      Clock source, LongSupplier suspendedMillisSource, @Nullable Anchor anchor) {
    this.source = source;
    this.suspendedMillisSource = suspendedMillisSource;
    suspendedMillis = suspendedMillisSource.getAsLong();
    isProvisional = anchor == null;
    long offsetMillis =
        anchor == null
            ? measureOffsetMillis()
            : anchor.offsetMillis() + Math.max(0, suspendedMillis - anchor.suspendedMillis());
    offsets = new Offsets(offsetMillis, offsetMillis, NO_DEADLINE);
  }

  /** Returns null while the time is provisional. */
  synchronized @Nullable Anchor findAnchor() {
    updateOffsets();
    return isProvisional ? null : new Anchor(offsets.acceptedMillis(), suspendedMillis);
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

  @Override
  public synchronized long getIgnoredJumpMillis() {
    updateOffsets();
    return offsets.isAhead() ? offsets.observedMillis() - offsets.acceptedMillis() : 0;
  }

  @Override
  public synchronized void acceptJump() {
    long jumpMillis = getIgnoredJumpMillis();
    if (jumpMillis > 0) {
      LOG.info("This node follows its clock's jump of {} ms", jumpMillis);
      offsets = new Offsets(offsets.observedMillis(), offsets.observedMillis(), NO_DEADLINE);
    }
  }

  @Override
  public boolean isProvisional() {
    return isProvisional;
  }

  @Override
  public void confirmTime() {
    isProvisional = false;
  }

  /**
   * A peer that is behind because its clock is slow, and not because of a jump, changes nothing.
   */
  @Override
  public synchronized void onPeerJump(long epochMillis, long ignoredJumpMillis) {
    if (isProvisional
        && getEpochMillis() - epochMillis > MAX_STEP_MILLIS
        && isNearWallClock(epochMillis + ignoredJumpMillis)) {
      long acceptedMillis = epochMillis - getMonotonicMillis();
      offsets = new Offsets(acceptedMillis, acceptedMillis, NO_DEADLINE);
      isProvisional = false;
    }
  }

  private boolean isNearWallClock(long epochMillis) {
    return Math.abs(source.getEpochMillis() - epochMillis) <= MAX_PEER_ERROR_MILLIS;
  }

  private synchronized void updateOffsets() {
    long observedMillis = measureOffsetMillis();
    long previousSuspendedMillis = suspendedMillis;
    suspendedMillis = suspendedMillisSource.getAsLong();
    long acceptedMillis = offsets.acceptedMillis() + suspendedMillis - previousSuspendedMillis;
    boolean isNewJump = Math.abs(observedMillis - offsets.observedMillis()) > MAX_STEP_MILLIS;
    if (observedMillis - acceptedMillis > MAX_STEP_MILLIS) {
      if (isNewJump || !offsets.isAhead()) {
        LOG.warn(
            "The clock has jumped {} ms ahead. This node ignores that until 'pawl cluster accept-time', or until its peers have that time",
            observedMillis - acceptedMillis);
      }
      offsets = new Offsets(acceptedMillis, observedMillis, NO_DEADLINE);
      return;
    }
    long deadlineMillis =
        isNewJump || offsets.deadlineMillis() == NO_DEADLINE
            ? getMonotonicMillis() + CORRECTION_MILLIS
            : offsets.deadlineMillis();
    offsets =
        acceptedMillis - observedMillis <= MAX_STEP_MILLIS || getMonotonicMillis() >= deadlineMillis
            ? new Offsets(observedMillis, observedMillis, NO_DEADLINE)
            : new Offsets(acceptedMillis, observedMillis, deadlineMillis);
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
