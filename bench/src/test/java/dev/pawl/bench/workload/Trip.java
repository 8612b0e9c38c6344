package dev.pawl.bench.workload;

import static dev.pawl.bench.workload.GuestMath.getInt;
import static dev.pawl.bench.workload.GuestMath.putInt;
import static dev.pawl.bench.workload.GuestMath.putShort;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;

/** A vehicle's reports in arrival order, five seconds apart, to which a test adds events. */
final class Trip {
  private static final long VEHICLE_SEED = 0x1234_5678_9abc_0000L;

  final List<byte[]> reports = new ArrayList<>();

  Trip(int reportCount) {
    for (int ordinal = 0; ordinal < reportCount; ordinal++) {
      reports.add(createReport(ordinal, null));
    }
  }

  private static byte[] createReport(int ordinal, Detector incident) {
    byte[] report = new byte[TelemetryReport.SIZE];
    TelemetryReport.write(VEHICLE_SEED, ordinal, incident, report);
    return report;
  }

  static int getTimeSeconds(int ordinal) {
    return getInt(createReport(ordinal, null), TelemetryReport.TIME_OFFSET);
  }

  /** Adds an incident of {@code count} reports, or one for the instantaneous drowsy steering. */
  Trip addIncident(Detector detector, int first, int count) {
    int end = first + (detector.getIncidentReportCount() == 1 ? 1 : count);
    for (int ordinal = first; ordinal < end; ordinal++) {
      reports.set(ordinal, createReport(ordinal, detector));
    }
    return this;
  }

  Trip edit(int first, int count, Consumer<byte[]> change) {
    reports.subList(first, first + count).forEach(change);
    return this;
  }

  Trip mapInt(int first, int count, int offset, IntUnaryOperator change) {
    return edit(
        first, count, report -> putInt(report, offset, change.applyAsInt(getInt(report, offset))));
  }

  Trip setShort(int first, int count, int offset, int value) {
    return edit(first, count, report -> putShort(report, offset, value));
  }

  Trip shiftTime(int first, int count, int seconds) {
    return mapInt(first, count, TelemetryReport.TIME_OFFSET, time -> time + seconds);
  }

  Trip setFuel(int first, int count, int deciliters) {
    for (int index = 0; index < TelemetryReport.FUEL_SAMPLE_COUNT; index++) {
      setShort(first, count, TelemetryReport.FUEL_OFFSET + index * Short.BYTES, deciliters);
    }
    return this;
  }

  Trip setPosition(int first, int count, int latitudeMicrodegrees, int longitudeMicrodegrees) {
    mapInt(first, count, TelemetryReport.POSITION_OFFSET, _ -> latitudeMicrodegrees);
    return mapInt(
        first, count, TelemetryReport.POSITION_OFFSET + Integer.BYTES, _ -> longitudeMicrodegrees);
  }

  /** Stops the vehicle for {@code count} reports, after which its odometer continues. */
  Trip park(int first, int count) {
    int offset = TelemetryReport.ODOMETER_OFFSET;
    int end = first + count;
    int parkedMeters = getInt(reports.get(first), offset);
    int skippedMeters =
        getInt(reports.get(Math.min(end, reports.size() - 1)), offset) - parkedMeters;
    mapInt(first, count, offset, _ -> parkedMeters);
    mapInt(end, reports.size() - end, offset, meters -> meters - skippedMeters);
    return setShort(first, count, TelemetryReport.SPEED_OFFSET, 0);
  }

  Trip reverse(int first, int count) {
    Collections.reverse(reports.subList(first, first + count));
    return this;
  }

  /** Sends {@code count} reports again, directly after the last of them. */
  Trip repeat(int first, int count) {
    reports.addAll(first + count, List.copyOf(reports.subList(first, first + count)));
    return this;
  }

  /** Sends {@code count} reports again, before the report at {@code index}. */
  Trip resend(int first, int count, int index) {
    reports.addAll(index, List.copyOf(reports.subList(first, first + count)));
    return this;
  }

  /** Keeps the first of every {@code step} reports. */
  Trip sampleReports(int step) {
    for (int index = 1; index < reports.size(); index++) {
      remove(index, Math.min(step - 1, reports.size() - index));
    }
    return this;
  }

  Trip remove(int first, int count) {
    reports.subList(first, first + count).clear();
    return this;
  }

  /** Moves {@code count} reports behind the next {@code count}, one after each of those. */
  Trip interleave(int first, int count) {
    List<byte[]> original = List.copyOf(reports);
    for (int index = 0; index < count; index++) {
      reports.set(first + 2 * index, original.get(first + count + index));
      reports.set(first + 2 * index + 1, original.get(first + index));
    }
    return this;
  }
}
