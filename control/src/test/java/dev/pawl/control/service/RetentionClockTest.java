package dev.pawl.control.service;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.protocol.time.Clock;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class RetentionClockTest {
  private record Reading(long wallMillis, long monotonicMillis) implements Clock {
    @Override
    public long getMonotonicNanos() {
      return TimeUnit.MILLISECONDS.toNanos(monotonicMillis);
    }

    @Override
    public long getEpochMillis() {
      return wallMillis;
    }
  }

  @Test
  void followsNeitherAnUntrustedClockNorAJumpAhead() {
    RetentionClock clock = new RetentionClock();

    assertThat(clock.readMillis(new Reading(900_000, 0), false)).isZero();
    assertThat(clock.readMillis(new Reading(5_000, 10), true)).isEqualTo(5_000);
    assertThat(clock.readMillis(new Reading(900_000, 20), true)).isEqualTo(5_010);
    assertThat(clock.readMillis(new Reading(4_000, 30), true)).isEqualTo(4_000);
  }
}
