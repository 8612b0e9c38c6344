package dev.pawl.bench.workload;

import static dev.pawl.bench.workload.DetectorModel.formatAlert;
import static java.util.Comparator.comparingLong;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.stream.IntStream;

/** The functions of {@code examples/README.md}, on the whole list of a vehicle's reports. */
final class ReferenceDetectors {
  private record Report(long time, long odometer, int speed, int timeout, long value) {
    boolean isMoving() {
      return speed >= 5 && speed <= 250;
    }
  }

  private record Step(Report from, Report to) {
    long getSeconds() {
      return to.time - from.time;
    }

    long getMeters() {
      return to.odometer - from.odometer;
    }

    boolean isFault() {
      return getMeters() < 0 || getMeters() > 1_000 + 70 * getSeconds();
    }

    boolean isParked() {
      return !isFault()
          && getSeconds() <= 300
          && getMeters() <= 50
          && Math.max(from.speed, to.speed) < 5
          && Math.min(from.value, to.value) > 0;
    }

    long getUsedMicroliters() {
      return (isFault() ? 0 : 500 * getMeters()) + 1_111 * Math.min(getSeconds(), 300);
    }

    boolean isUnmeasured() {
      return getSeconds() > 960
          ? from.isMoving() || getMeters() > 1_000
          : !from.isMoving() && !to.isMoving() && getMeters() > 1_000;
    }
  }

  private static final long IGNORED = -1;

  private final List<Report> reports;
  private final List<String> alerts = new ArrayList<>();

  private ReferenceDetectors(Detector detector, List<byte[]> payloads) {
    reports =
        new ArrayList<>(
            payloads.stream()
                .map(payload -> parseReport(detector, payload))
                .filter(report -> report.value != IGNORED)
                .distinct()
                .sorted(
                    comparingLong(Report::time)
                        .thenComparingLong(Report::odometer)
                        .thenComparingLong(Report::speed)
                        .thenComparingLong(Report::timeout)
                        .thenComparingLong(Report::value))
                .toList());
  }

  static List<String> findAlerts(Detector detector, List<byte[]> payloads) {
    var reference = new ReferenceDetectors(detector, payloads);
    for (byte[] payload : payloads) {
      Report report = parseReport(detector, payload);
      long secondsAhead = report.time - SandboxInstance.NOW_MILLIS / 1_000;
      if (report.value != IGNORED && secondsAhead > 600) {
        reference.addAlert("rejected", report, "seconds_ahead", secondsAhead);
        reference.reports.remove(report);
      }
    }
    switch (detector) {
      case FUEL_THEFT -> reference.findLosses();
      case DRIVER_FATIGUE -> reference.findFatigue();
      case ROUTE_DEVIATION -> reference.findDeviations();
    }
    return reference.alerts;
  }

  private static Report parseReport(Detector detector, byte[] payload) {
    ByteBuffer fields = ByteBuffer.wrap(payload).order(ByteOrder.LITTLE_ENDIAN);
    return new Report(
        Integer.toUnsignedLong(fields.getInt(TelemetryReport.TIME_OFFSET)),
        Integer.toUnsignedLong(fields.getInt(TelemetryReport.ODOMETER_OFFSET)),
        fields.getChar(TelemetryReport.SPEED_OFFSET),
        fields.getChar(TelemetryReport.SILENCE_TIMEOUT_OFFSET),
        switch (detector) {
          case FUEL_THEFT -> {
            int level =
                IntStream.range(0, TelemetryReport.FUEL_SAMPLE_COUNT)
                    .map(index -> fields.getChar(TelemetryReport.FUEL_OFFSET + 2 * index))
                    .sorted()
                    .toArray()[4];
            yield level <= 20_000 ? level : IGNORED;
          }
          case DRIVER_FATIGUE -> findDrowsyCorrection(payload);
          case ROUTE_DEVIATION ->
              RouteDeviationModel.hasValidPosition(payload)
                  ? RouteDeviationModel.getRouteDistanceMeters(payload)
                  : IGNORED;
        });
  }

  private static int findDrowsyCorrection(byte[] payload) {
    int[] changes =
        IntStream.range(1, TelemetryReport.STEERING_SAMPLE_COUNT)
            .map(index -> TelemetryReport.STEERING_OFFSET + index)
            .map(offset -> Math.abs(payload[offset] - payload[offset - 1]))
            .toArray();
    return IntStream.range(8, changes.length)
        .filter(index -> IntStream.range(index - 8, index).allMatch(still -> changes[still] <= 1))
        .map(index -> changes[index])
        .filter(change -> change >= 20)
        .findFirst()
        .orElse(0);
  }

  private void addAlert(String name, Report report, String field, long value) {
    alerts.add(formatAlert(name, report.time, field, value));
  }

  private Step getStepTo(int index) {
    return new Step(reports.get(index - 1), reports.get(index));
  }

  private void findClockFaults() {
    for (int index = 1; index < reports.size(); index++) {
      if (getStepTo(index).isFault()) {
        addAlert("clock_fault", reports.get(index), "odometer_meters", reports.get(index).odometer);
      }
    }
  }

  /** Returns the values of the report at {@code index} and of the two before it. */
  private LongSummaryStatistics getLastThree(int index) {
    return reports.subList(index - 2, index + 1).stream()
        .mapToLong(Report::value)
        .summaryStatistics();
  }

  private void findDeviations() {
    boolean isOffRoute = false;
    for (int index = 2; index < reports.size(); index++) {
      if (!isOffRoute && getLastThree(index).getMin() > 200) {
        isOffRoute = true;
        addAlert(
            "route_deviation", reports.get(index), "distance_meters", reports.get(index).value);
      }
      isOffRoute &= getLastThree(index).getMax() > 100;
    }
  }

  private void findLosses() {
    List<Report> all = List.copyOf(reports);
    reports.removeIf(
        report ->
            all.subList(0, all.indexOf(report) + 1).reversed().stream()
                    .takeWhile(earlier -> earlier.value == 0)
                    .noneMatch(earlier -> report.time - earlier.time >= 60)
                && report.value == 0);
    findClockFaults();
    int lastAlertIndex = 2;
    for (int index = 3; index < reports.size(); index++) {
      long loss = 0;
      long parkedLoss = 0;
      long used = 0;
      boolean isParked = true;
      for (int earlier = index - 1; earlier >= lastAlertIndex; earlier--) {
        used += getStepTo(earlier + 1).getUsedMicroliters();
        for (int step = earlier - 1; step <= earlier + 1; step++) {
          isParked &= getStepTo(step).isParked();
        }
        long drop = getLastThree(earlier).getMin() - getLastThree(index).getMax();
        loss = Math.max(loss, (100_000 * drop - used) / 1_000_000);
        parkedLoss = isParked ? loss : parkedLoss;
      }
      if (loss >= 10) {
        boolean isTheft = parkedLoss >= 10;
        String name = isTheft ? "fuel_theft" : "fuel_unexplained";
        addAlert(name, reports.get(index), "missing_liters", isTheft ? parkedLoss : loss);
        lastAlertIndex = index;
      }
    }
  }

  private void findFatigue() {
    findClockFaults();
    reports.stream()
        .filter(report -> report.isMoving() && report.value > 0)
        .forEach(report -> addAlert("drowsy_steering", report, "correction_degrees", report.value));
    long lastDriveTime = 0;
    long total = 0;
    String name = "driving_limit";
    for (int index = 1; index < reports.size(); index++) {
      Step step = getStepTo(index);
      if (step.isFault() || step.isUnmeasured()) {
        name = "driving_limit_uncertain";
        if (!step.isFault()) {
          addAlert("driving_unmeasured", step.to, "minutes", step.getSeconds() / 60);
        }
      } else if (step.from.isMoving() && (step.to.isMoving() || step.getMeters() > 0)) {
        if (step.from.time - lastDriveTime >= 45 * 60) {
          total = 0;
          name = "driving_limit";
        }
        if (total < 270 * 60 && total + step.getSeconds() >= 270 * 60) {
          addAlert(name, step.to, "minutes", (total + step.getSeconds()) / 60);
        }
        total += step.getSeconds();
        lastDriveTime = (step.to.isMoving() ? step.to : step.from).time;
      }
    }
  }
}
