package dev.pawl.bench.workload;

import static dev.pawl.bench.workload.GuestMath.getRandom;
import static dev.pawl.bench.workload.GuestMath.putInt;
import static dev.pawl.bench.workload.GuestMath.putLong;
import static dev.pawl.bench.workload.GuestMath.putShort;

import org.jspecify.annotations.Nullable;

/** The input of the example detectors (see {@code examples/README.md}), and a simulated vehicle. */
public final class TelemetryReport {
  public static final int SIZE = 112;

  static final int TIME_OFFSET = 0;
  static final int ODOMETER_OFFSET = 4;
  static final int POSITION_OFFSET = 8;
  static final int SPEED_OFFSET = 16;
  static final int SILENCE_TIMEOUT_OFFSET = 18;
  static final int WAYPOINT_COUNT_OFFSET = 20;
  static final int FUEL_OFFSET = 22;
  static final int STEERING_OFFSET = 40;
  static final int WAYPOINTS_OFFSET = 64;
  static final int POSITION_SIZE = 8;
  static final int FUEL_SAMPLE_COUNT = 9;
  static final int STEERING_SAMPLE_COUNT = 24;

  private static final int WAYPOINT_COUNT = 6;
  private static final int FIRST_TIME_SECONDS = 1_767_225_600;
  private static final int INTERVAL_SECONDS = 5;
  private static final int SPEED_KPH = 50;
  private static final int METERS_PER_INTERVAL = 70;
  private static final int SILENCE_TIMEOUT_SECONDS = 65_535;
  private static final int FUEL_DECILITERS = 2_000;
  private static final int STOLEN_DECILITERS = 300;
  private static final int WAYPOINT_SPACING_MICRODEGREES = 3_000;
  private static final int DEVIATION_MICRODEGREES = 5_000;
  private static final long STEERING_NOISE_MASK = 0x0f0f0f0f0f0f0f0fL;
  private static final int CORRECTION_DEGREES = 40;

  private TelemetryReport() {}

  /**
   * Writes report number {@code ordinal} of a vehicle that drives along its route with noisy
   * sensors.
   *
   * @param incident the detector whose kind of incident this report shows
   */
  public static void write(
      long vehicleSeed, int ordinal, @Nullable Detector incident, byte[] report) {
    long noiseSeed = getRandom(~vehicleSeed, ordinal);
    int startSeconds = FIRST_TIME_SECONDS + (int) (vehicleSeed & 0xffff);
    putInt(report, TIME_OFFSET, startSeconds + ordinal * INTERVAL_SECONDS);
    putInt(report, ODOMETER_OFFSET, (int) (vehicleSeed >>> 36) + ordinal * METERS_PER_INTERVAL);
    putShort(report, SPEED_OFFSET, SPEED_KPH);
    putShort(report, SILENCE_TIMEOUT_OFFSET, SILENCE_TIMEOUT_SECONDS);
    writeFuel(getRandom(noiseSeed, 0), incident == Detector.FUEL_THEFT, report);
    writeSteering(getRandom(noiseSeed, 1), incident == Detector.DRIVER_FATIGUE, report);
    writeRoute(vehicleSeed, getRandom(noiseSeed, 2), incident == Detector.ROUTE_DEVIATION, report);
  }

  private static void writeFuel(long noise, boolean isStolen, byte[] report) {
    int level = isStolen ? FUEL_DECILITERS - STOLEN_DECILITERS : FUEL_DECILITERS;
    for (int index = 0; index < FUEL_SAMPLE_COUNT; index++) {
      putShort(
          report, FUEL_OFFSET + index * Short.BYTES, level + (int) ((noise >>> (6 * index)) & 63));
    }
  }

  private static void writeSteering(long noise, boolean isDrowsy, byte[] report) {
    for (int offset = 0; offset < STEERING_SAMPLE_COUNT; offset += Long.BYTES) {
      long samples = isDrowsy ? 0 : getRandom(noise, offset) & STEERING_NOISE_MASK;
      putLong(report, STEERING_OFFSET + offset, samples);
    }
    if (isDrowsy) {
      report[STEERING_OFFSET + STEERING_SAMPLE_COUNT - 1] = CORRECTION_DEGREES;
    }
  }

  /** Writes a route that runs west to east, and a position near it or north of it. */
  private static void writeRoute(long vehicleSeed, long noise, boolean isOffRoute, byte[] report) {
    int latitude = 45_000_000 + (int) ((vehicleSeed >>> 16) & 0x7fffff);
    int longitude = (int) (vehicleSeed >>> 40);
    putInt(report, POSITION_OFFSET, isOffRoute ? latitude + DEVIATION_MICRODEGREES : latitude);
    putInt(report, POSITION_OFFSET + Integer.BYTES, longitude + (int) (noise >>> 51));
    putShort(report, WAYPOINT_COUNT_OFFSET, WAYPOINT_COUNT);
    for (int index = 0; index < WAYPOINT_COUNT; index++) {
      int offset = WAYPOINTS_OFFSET + index * POSITION_SIZE;
      putInt(report, offset, latitude + (byte) (noise >>> (8 * index)));
      putInt(
          report, offset + Integer.BYTES, longitude + (index - 1) * WAYPOINT_SPACING_MICRODEGREES);
    }
  }
}
