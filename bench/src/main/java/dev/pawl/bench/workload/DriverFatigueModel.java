package dev.pawl.bench.workload;

import static dev.pawl.bench.workload.GuestMath.getUnsignedShort;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** The model of {@code examples/driver_fatigue.c}, without its timer. */
final class DriverFatigueModel implements DetectorModel {
  private static final int SLOT_SECONDS = 450;
  private static final int DRIVING_LIMIT_SLOTS = 36;
  private static final long BREAK_MASK = 0b111111;
  private static final int MIN_DRIVING_SPEED_KPH = 5;
  private static final int MIN_STILL_SAMPLES = 8;
  private static final int MIN_CORRECTION_DEGREES = 20;

  private long drivingSlots;
  private long newestTimeSeconds;
  private int silenceTimeoutSeconds;

  @Override
  public @Nullable String detect(byte[] report) {
    long time = GuestMath.getUnsignedInt(report, TelemetryReport.TIME_OFFSET);
    if (time > newestTimeSeconds) {
      long elapsedSlots = time / SLOT_SECONDS - newestTimeSeconds / SLOT_SECONDS;
      drivingSlots = elapsedSlots < Long.SIZE ? drivingSlots << elapsedSlots : 0;
      newestTimeSeconds = time;
      silenceTimeoutSeconds = getUnsignedShort(report, TelemetryReport.SILENCE_TIMEOUT_OFFSET);
    }
    if (getUnsignedShort(report, TelemetryReport.SPEED_OFFSET) < MIN_DRIVING_SPEED_KPH) {
      return null;
    }
    String alert = recordDriving(time);
    return alert != null ? alert : checkSteering(report, time);
  }

  private @Nullable String recordDriving(long time) {
    long slot = newestTimeSeconds / SLOT_SECONDS - time / SLOT_SECONDS;
    if (slot >= Long.SIZE || ((drivingSlots >>> slot) & 1) == 1) {
      return null;
    }
    drivingSlots |= 1L << slot;
    int older = countUntilBreak(drivingSlots >>> slot >>> 1);
    int newer = countUntilBreak(Long.reverse(drivingSlots) >>> (Long.SIZE - 1 - slot) >>> 1);
    int total = older + 1 + newer;
    return Math.max(older, newer) < DRIVING_LIMIT_SLOTS && total >= DRIVING_LIMIT_SLOTS
        ? DetectorModel.formatAlert("driving_limit", time, "minutes", total * SLOT_SECONDS / 60)
        : null;
  }

  private static int countUntilBreak(long slots) {
    int count = 0;
    for (long remaining = slots; (remaining & BREAK_MASK) != 0; remaining >>>= 1) {
      count += (int) (remaining & 1);
    }
    return count;
  }

  private static @Nullable String checkSteering(byte[] report, long time) {
    int stillCount = 0;
    for (int index = 1; index < TelemetryReport.STEERING_SAMPLE_COUNT; index++) {
      int offset = TelemetryReport.STEERING_OFFSET + index;
      int change = Math.abs(report[offset] - report[offset - 1]);
      if (change >= MIN_CORRECTION_DEGREES && stillCount >= MIN_STILL_SAMPLES) {
        return DetectorModel.formatAlert("drowsy_steering", time, "correction_degrees", change);
      }
      stillCount = change <= 1 ? stillCount + 1 : 0;
    }
    return null;
  }

  @Override
  public void writeState(ByteBuffer state) {
    state.putLong(drivingSlots).putInt((int) newestTimeSeconds).putInt(silenceTimeoutSeconds);
  }
}
