package dev.pawl.bench.workload;

import static dev.pawl.bench.workload.GuestMath.getUnsignedShort;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** The model of {@code src/main/c/driver_fatigue.c}, without its timer. */
final class DriverFatigueModel implements DetectorModel {
  private static final int SLOT_SECONDS = 450;
  private static final int DRIVING_LIMIT_SLOTS = 36;
  private static final long BREAK_MASK = 0b111111;
  private static final int SAVED_SLOT_COUNT = 48;
  private static final int MIN_STILL_SAMPLES = 8;
  private static final int MIN_CORRECTION_DEGREES = 20;

  private long drivingSlots;
  private long newestTimeSeconds;
  private int silenceTimeoutSeconds;
  private short drowsyTimeSeconds;
  private long savedDrivingSlots;
  private long savedSlot;

  @Override
  public @Nullable String detect(byte[] report) {
    long time = GuestMath.getUnsignedInt(report, TelemetryReport.TIME_OFFSET);
    boolean isJump = advanceTime(time, report);
    int speedKph = getUnsignedShort(report, TelemetryReport.SPEED_OFFSET);
    if (speedKph < MIN_DRIVING_SPEED_KPH || speedKph > MAX_SPEED_KPH) {
      return null;
    }
    String alert = isJump ? null : recordDriving(time);
    return alert != null ? alert : checkSteering(report, time);
  }

  private boolean advanceTime(long time, byte[] report) {
    long newestSlot = newestTimeSeconds / SLOT_SECONDS;
    long elapsedSlots = time / SLOT_SECONDS - newestSlot;
    int slotsSinceSave = (short) (time / SLOT_SECONDS - savedSlot);
    boolean isNew = (short) savedSlot == 0 && drivingSlots == 0;
    boolean isReturn = elapsedSlots < -1 && (isNew || slotsSinceSave == 0 || slotsSinceSave == 1);
    boolean isJump = isReturn || elapsedSlots > 1 || elapsedSlots <= -Long.SIZE;
    if (!isJump && time < newestTimeSeconds) {
      savedDrivingSlots = 0;
      savedSlot = newestSlot;
      return false;
    }
    long previousSlots = drivingSlots;
    drivingSlots = shiftSlots(previousSlots, elapsedSlots);
    if (isJump) {
      drivingSlots |= shiftSlots(savedDrivingSlots, slotsSinceSave);
      if (previousSlots != 0 || savedDrivingSlots == 0) {
        savedDrivingSlots = previousSlots & ((1L << SAVED_SLOT_COUNT) - 1);
        savedSlot = newestSlot;
      }
    } else if (elapsedSlots == 1 && drivingSlots == 0) {
      savedDrivingSlots = 0;
    }
    newestTimeSeconds = time;
    silenceTimeoutSeconds = getUnsignedShort(report, TelemetryReport.SILENCE_TIMEOUT_OFFSET);
    return isJump;
  }

  private static long shiftSlots(long slots, long slotCount) {
    if (Math.abs(slotCount) >= Long.SIZE) {
      return 0;
    }
    return slotCount >= 0 ? slots << slotCount : slots >>> -slotCount;
  }

  private @Nullable String recordDriving(long time) {
    long slot = newestTimeSeconds / SLOT_SECONDS - time / SLOT_SECONDS;
    if (slot >= Long.SIZE || ((drivingSlots >>> slot) & 1) == 1) {
      return null;
    }
    long olderSlots = drivingSlots >>> slot >>> 1;
    long newerSlots = Long.reverse(drivingSlots) >>> (Long.SIZE - 1 - slot) >>> 1;
    drivingSlots |= 1L << slot;
    int older = countUntilBreak(olderSlots);
    int newer = countUntilBreak(newerSlots);
    long idleCount =
        Long.numberOfTrailingZeros(olderSlots)
            + 1
            + Math.min(slot, Long.numberOfTrailingZeros(newerSlots));
    int previousTotal =
        idleCount < Long.bitCount(BREAK_MASK) ? older + newer : Math.max(older, newer);
    int total = older + 1 + newer;
    return previousTotal < DRIVING_LIMIT_SLOTS && total >= DRIVING_LIMIT_SLOTS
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

  @Nullable String checkSteering(byte[] report, long time) {
    int stillCount = 0;
    for (int index = 1; index < TelemetryReport.STEERING_SAMPLE_COUNT; index++) {
      int offset = TelemetryReport.STEERING_OFFSET + index;
      int change = Math.abs(report[offset] - report[offset - 1]);
      if (change >= MIN_CORRECTION_DEGREES && stillCount >= MIN_STILL_SAMPLES) {
        boolean isRepeated = drowsyTimeSeconds == (short) time;
        drowsyTimeSeconds = (short) time;
        return isRepeated
            ? null
            : DetectorModel.formatAlert("drowsy_steering", time, "correction_degrees", change);
      }
      stillCount = change <= 1 ? stillCount + 1 : 0;
    }
    return null;
  }

  @Override
  public void writeState(ByteBuffer state) {
    state.putLong(drivingSlots).putInt((int) newestTimeSeconds);
    state.putShort((short) silenceTimeoutSeconds).putShort(drowsyTimeSeconds);
    state.putLong(savedDrivingSlots | savedSlot << SAVED_SLOT_COUNT);
  }
}
