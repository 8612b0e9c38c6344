package dev.pawl.engine.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.protocol.time.Clock;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class RecordedClockTest implements Clock {
  private long elapsedMillis;

  @Test
  void pauseWithinATurnDoesNotPutRecordedTimeAhead() {
    long turnStartNanos = getMonotonicNanos();
    RecordedClock clock = new RecordedClock(getEpochMillis(), turnStartNanos);
    elapsedMillis += 20_000;

    assertThat(clock.recordMillis(turnStartNanos, getEpochMillis(), this))
        .isEqualTo(getEpochMillis());
    assertThat(clock.recordMillis(getMonotonicNanos(), getEpochMillis(), this))
        .isEqualTo(getEpochMillis());
  }

  @Override
  public long getMonotonicNanos() {
    return TimeUnit.MILLISECONDS.toNanos(elapsedMillis);
  }

  @Override
  public long getEpochMillis() {
    return 1_800_000_000_000L + elapsedMillis;
  }
}
