package dev.pawl.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.protocol.time.Clock;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class JumpFilteringClockTest implements Clock {
  private static final long START_MILLIS = 1_800_000_000_000L;
  private static final long DAY_MILLIS = TimeUnit.DAYS.toMillis(1);

  private long elapsedMillis;
  private long errorMillis;
  private long suspendedMillis;
  private JumpFilteringClock clock = new JumpFilteringClock(this, () -> suspendedMillis, null);

  @Test
  void correctedJumpLeavesNoTrace() {
    errorMillis = DAY_MILLIS;
    assertThat(measureErrorMillis()).isZero();
    elapsedMillis += 8_000;
    assertThat(measureErrorMillis()).isZero();

    errorMillis = 0;
    assertThat(measureErrorMillis()).isZero();
    elapsedMillis += JumpFilteringClock.CORRECTION_MILLIS;
    errorMillis = DAY_MILLIS;
    assertThat(measureErrorMillis()).isZero();
  }

  @Test
  void followsALastingJumpOnlyOnceItIsAccepted() {
    errorMillis = DAY_MILLIS;
    assertThat(measureErrorMillis()).isZero();
    elapsedMillis += 30 * DAY_MILLIS;
    assertThat(measureErrorMillis()).isZero();
    assertThat(clock.getIgnoredJumpMillis()).isEqualTo(DAY_MILLIS);

    clock.acceptJump();

    assertThat(measureErrorMillis()).isEqualTo(DAY_MILLIS);
    assertThat(clock.getIgnoredJumpMillis()).isZero();
  }

  @Test
  void restartKeepsTheTimeUnlessTheMachineHasRebooted(@TempDir Path directory) throws IOException {
    Path bootIdFile = Files.writeString(directory.resolve("boot_id"), "first\n");
    assertThat(clock.findAnchor()).as("anchor of a provisional time").isNull();
    clock.confirmTime();
    new ClockAnchorFile(directory, bootIdFile).storeAnchor(clock.findAnchor());
    elapsedMillis = suspendedMillis = 3 * DAY_MILLIS;
    errorMillis = DAY_MILLIS;

    var anchor = new ClockAnchorFile(directory, bootIdFile).readAnchor();
    clock = new JumpFilteringClock(this, () -> suspendedMillis, anchor);

    assertThat(measureErrorMillis()).isZero();
    Files.writeString(bootIdFile, "second\n");
    assertThat(new ClockAnchorFile(directory, bootIdFile).readAnchor()).isNull();
    Files.writeString(directory.resolve("clock-anchor"), "second 1x 0");
    assertThat(new ClockAnchorFile(directory, bootIdFile).readAnchor()).isNull();
  }

  @Test
  void rebootedMachineTakesNoTimeFromAPeerWhoseClockDisagrees() {
    clock.onPeerJump(START_MILLIS - 30 * DAY_MILLIS, DAY_MILLIS);

    assertThat(measureErrorMillis()).isZero();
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
