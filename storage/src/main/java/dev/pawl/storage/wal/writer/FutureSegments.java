package dev.pawl.storage.wal.writer;

import dev.pawl.protocol.time.Clock;
import dev.pawl.storage.wal.segments.Segments;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * Backdates segments whose modification time is in the future, since they would block the expiry of
 * all later ones. It waits first: if the clock is behind instead, backdated history would expire at
 * the clock's correction. One thread at a time uses it.
 */
final class FutureSegments {
  private static final long MAX_CONFIRMATION_MILLIS = TimeUnit.HOURS.toMillis(1);

  private static final long TOLERANCE_MILLIS = 5_000;

  private final Segments segments;
  private final Clock clock;

  /** At most the history's age, so the wait delays no expiry. */
  private final long confirmationMillis;

  /** The segments before this one were sealed by {@link #detectionNanos}. */
  private long endNumber;

  private long detectionNanos;

  FutureSegments(Segments segments, Duration historyAge, Clock clock) {
    this.segments = segments;
    this.clock = clock;
    confirmationMillis = Math.min(historyAge.toMillis(), MAX_CONFIRMATION_MILLIS);
    detectionNanos = clock.getMonotonicNanos();
  }

  void backdateIfConfirmed() {
    long activeNumber = segments.getActiveNumber();
    long nowNanos = clock.getMonotonicNanos();
    long elapsedMillis = TimeUnit.NANOSECONDS.toMillis(nowNanos - detectionNanos);
    long detectionMillis = clock.getEpochMillis() - elapsedMillis;
    if (segments.findFirstWrittenAfter(detectionMillis + TOLERANCE_MILLIS) >= endNumber) {
      endNumber = activeNumber;
      detectionNanos = nowNanos;
    } else if (elapsedMillis >= confirmationMillis) {
      segments.backdateBefore(endNumber, detectionMillis);
    }
  }
}
