package dev.pawl.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.protocol.Clock;
import dev.pawl.testing.ExpectedFailure;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class JumpFilteringClockTest implements Clock {
  private static final long START_MILLIS = 1_800_000_000_000L;
  private static final long DAY_MILLIS = TimeUnit.DAYS.toMillis(1);

  private long elapsedMillis;
  private long errorMillis;
  private long suspendedMillis;
  private final Clock clock = new JumpFilteringClock(this, () -> suspendedMillis);

  @Test
  void correctedJumpLeavesNoTrace() {
    errorMillis = DAY_MILLIS;
    assertThat(measureErrorMillis()).isZero();
    elapsedMillis += 8_000;
    assertThat(measureErrorMillis()).isZero();

    errorMillis = 0;
    assertThat(measureErrorMillis()).isZero();
    elapsedMillis += JumpFilteringClock.CONFIRMATION_MILLIS;
    errorMillis = DAY_MILLIS;
    assertThat(measureErrorMillis()).isZero();
  }

  @Test
  void followsAJumpAtOnceOnlyIfItWasBehindAPeer() {
    errorMillis = 40_000;
    assertThat(measureErrorMillis()).isZero();
    clock.onPeerTime(START_MILLIS + 4_000);
    assertThat(measureErrorMillis()).isZero();

    clock.onPeerTime(START_MILLIS + 20_000);

    assertThat(measureErrorMillis()).isEqualTo(40_000);
  }

  @Test
  void peerThatIsSlightlyAheadConfirmsNoLargeJump() {
    errorMillis = DAY_MILLIS;
    assertThat(measureErrorMillis()).isZero();

    clock.onPeerTime(START_MILLIS + 7_000);

    assertThat(measureErrorMillis()).isZero();
  }

  @Test
  void peerThatIsFarAheadConfirmsNoSmallerJump() {
    errorMillis = DAY_MILLIS;
    assertThat(measureErrorMillis()).isZero();

    clock.onPeerTime(START_MILLIS + 30 * DAY_MILLIS);

    assertThat(measureErrorMillis()).isZero();
  }

  @Test
  void followsAJumpThatLasts() {
    errorMillis = DAY_MILLIS;
    assertThat(measureErrorMillis()).isZero();
    elapsedMillis += JumpFilteringClock.CONFIRMATION_MILLIS - 1;
    assertThat(measureErrorMillis()).isZero();

    elapsedMillis++;
    assertThat(measureErrorMillis()).isEqualTo(DAY_MILLIS);
  }

  @Test
  void followsSmallStepsBackwardJumpsAndTheirCorrectionAtOnce() {
    for (long stepMillis : new long[] {4_000, -DAY_MILLIS, 0}) {
      errorMillis = stepMillis;
      assertThat(measureErrorMillis()).isEqualTo(stepMillis);
    }
  }

  @Test
  void resumedMachineHasTheRealTimeAtOnce() {
    elapsedMillis = suspendedMillis = DAY_MILLIS;

    assertThat(measureErrorMillis()).isZero();
  }

  @Test
  @ExpectedFailure(value = "known/08", message = "time before the correction")
  void jumpThatIsCorrectedAfterElevenMinutesLeavesNoTrace() {
    errorMillis = DAY_MILLIS;
    assertThat(measureErrorMillis()).isZero();
    elapsedMillis += TimeUnit.MINUTES.toMillis(11);
    long recordedMillis = clock.getEpochMillis();

    errorMillis = 0;

    assertThat(recordedMillis)
        .as("time before the correction")
        .isLessThanOrEqualTo(clock.getEpochMillis());
  }

  private long measureErrorMillis() {
    return clock.getEpochMillis() - START_MILLIS - elapsedMillis;
  }

  @Override
  public long getMonotonicNanos() {
    return TimeUnit.MILLISECONDS.toNanos(elapsedMillis - suspendedMillis);
  }

  @Override
  public long getEpochMillis() {
    return START_MILLIS + elapsedMillis + errorMillis;
  }
}
