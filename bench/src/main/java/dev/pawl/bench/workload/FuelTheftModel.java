package dev.pawl.bench.workload;

import static dev.pawl.bench.workload.GuestMath.getUnsignedInt;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The model of {@code examples/fuel_theft.c}. */
final class FuelTheftModel implements DetectorModel {
  private static final int THEFT_THRESHOLD_DECILITERS = 100;
  private static final int IDLE_SECONDS_PER_DECILITER = 90;
  private static final int HECTOMETERS_PER_DECILITER = 2;

  private record Reading(long timeSeconds, int fuelDeciliters, int odometerHectometers) {
    static final Reading NONE = new Reading(0, 0, 0);
  }

  private final int[] samples = new int[TelemetryReport.FUEL_SAMPLE_COUNT];
  private Reading newest = Reading.NONE;
  private Reading gapStart = Reading.NONE;
  private Reading gapEnd = Reading.NONE;

  @Override
  public @Nullable String detect(byte[] report) {
    long time = getUnsignedInt(report, TelemetryReport.TIME_OFFSET);
    int hectometers = (int) (getUnsignedInt(report, TelemetryReport.ODOMETER_OFFSET) / 100);
    var reading = new Reading(time, getMedianLevel(report), hectometers);
    String alert = null;
    if (time > newest.timeSeconds) {
      alert = checkInterval(newest, reading);
      if (alert == null && time - newest.timeSeconds > MAX_REPORT_INTERVAL_SECONDS) {
        gapStart = newest;
        gapEnd = reading;
      }
      newest = reading;
    } else if (time > gapStart.timeSeconds && time < gapEnd.timeSeconds) {
      alert = checkInterval(reading, gapEnd);
      if (alert == null) {
        alert = checkInterval(gapStart, reading);
      }
      gapEnd = alert == null ? reading : Reading.NONE;
    }
    return alert;
  }

  private int getMedianLevel(byte[] report) {
    for (int index = 0; index < samples.length; index++) {
      samples[index] =
          GuestMath.getUnsignedShort(report, TelemetryReport.FUEL_OFFSET + index * Short.BYTES);
    }
    Arrays.sort(samples);
    return samples[samples.length / 2];
  }

  private static @Nullable String checkInterval(Reading earlier, Reading later) {
    int hectometers = (later.odometerHectometers - earlier.odometerHectometers) & 0xffff;
    long burned =
        hectometers / HECTOMETERS_PER_DECILITER
            + (later.timeSeconds - earlier.timeSeconds) / IDLE_SECONDS_PER_DECILITER;
    long missing = earlier.fuelDeciliters - later.fuelDeciliters - burned;
    return missing < THEFT_THRESHOLD_DECILITERS
        ? null
        : DetectorModel.formatAlert(
            "fuel_theft", later.timeSeconds, "missing_liters", missing / 10);
  }

  @Override
  public void writeState(ByteBuffer state) {
    for (Reading reading : List.of(newest, gapStart, gapEnd)) {
      state.putInt((int) reading.timeSeconds);
      state.putShort((short) reading.fuelDeciliters).putShort((short) reading.odometerHectometers);
    }
  }
}
