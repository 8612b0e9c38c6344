package dev.pawl.bench.workload;

import static dev.pawl.bench.workload.GuestMath.getUnsignedInt;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The model of {@code examples/driver_fatigue.c}, without its timer. */
final class FatigueSpansModel {
  private static final int DRIVING_LIMIT_SECONDS = 270 * 60;
  private static final int BREAK_SECONDS = 45 * 60;
  private static final int MAX_MERGE_SECONDS = 60;
  private static final int MAX_INTERVAL_SECONDS = 16 * 60;
  private static final int MAX_MISPLACED_SECONDS = BREAK_SECONDS / 2;
  private static final int MAX_MISPLACED_METERS = 50_000;
  private static final int MIN_SPAN_COUNT = 64;
  private static final int MAX_SPAN_COUNT = 1_024;
  private static final int RETENTION_SECONDS = 86_400;

  private record Reading(long seconds, long meters) {}

  private static final class Span {
    final boolean isDriving;
    Reading start;
    Reading end;
    boolean isInSequence;
    boolean hasAlerted;

    Span(Reading reading, boolean isDriving) {
      start = end = reading;
      this.isDriving = isDriving;
    }

    long getSeconds() {
      return end.seconds - start.seconds;
    }
  }

  private final DriverFatigueModel steeringModel = new DriverFatigueModel();
  private final List<Span> spans = new ArrayList<>();
  private long previousTime;

  @Nullable String detect(byte[] report) {
    long time = getUnsignedInt(report, TelemetryReport.TIME_OFFSET);
    long meters = getUnsignedInt(report, TelemetryReport.ODOMETER_OFFSET);
    int speedKph = GuestMath.getUnsignedShort(report, TelemetryReport.SPEED_OFFSET);
    boolean isDriving =
        speedKph >= DetectorModel.MIN_DRIVING_SPEED_KPH && speedKph <= DetectorModel.MAX_SPEED_KPH;
    boolean isFirst = spans.isEmpty();
    addReading(new Reading(time, meters), isDriving);
    if (!isFirst && time != previousTime && Math.abs(time - previousTime) <= MAX_INTERVAL_SECONDS) {
      for (int index : List.of(findSpan(previousTime), findSpan(time))) {
        if (index < spans.size()) {
          spans.get(index).isInSequence = true;
        }
      }
    }
    previousTime = time;
    dropFarthestSpan(time);
    int index = findSpan(time);
    long seconds = index < spans.size() && spans.get(index).hasAlerted ? 0 : checkDrivingLimit();
    if (seconds > 0) {
      return DetectorModel.formatAlert("driving_limit", time, "minutes", seconds / 60);
    }
    return isDriving ? steeringModel.checkSteering(report, time) : null;
  }

  private int findSpan(long time) {
    return (int) spans.stream().takeWhile(span -> span.end.seconds < time).count();
  }

  private void addReading(Reading reading, boolean isDriving) {
    int index = findSpan(reading.seconds);
    Span previous = index > 0 ? spans.get(index - 1) : null;
    Span next = index < spans.size() ? spans.get(index) : null;
    boolean isInsideNext = next != null && next.start.seconds <= reading.seconds;
    if (previous != null
        && previous.isDriving == isDriving
        && reading.seconds - previous.end.seconds <= MAX_MERGE_SECONDS) {
      boolean passesNext =
          next != null
              && next.start.seconds - reading.seconds <= MAX_MERGE_SECONDS
              && isBetween(previous.end.meters, next.start.meters, reading.meters - 1);
      previous.end = passesNext ? new Reading(reading.seconds, previous.end.meters) : reading;
      if (getGapAfter(index - 2) <= MAX_MERGE_SECONDS
          && spans.get(index - 2).isDriving == isDriving) {
        previous.start = new Reading(previous.start.seconds, spans.get(index - 2).end.meters);
      }
      if (isInsideNext) {
        next.start = new Reading(reading.seconds + 1, next.start.meters);
        spans.removeIf(span -> span.getSeconds() < 0);
      }
    } else if (!isInsideNext) {
      if (next != null
          && next.isDriving == isDriving
          && next.start.seconds - reading.seconds <= MAX_MERGE_SECONDS) {
        next.start = reading;
      } else {
        spans.add(index, new Span(reading, isDriving));
      }
    }
  }

  private void dropFarthestSpan(long time) {
    long age = time - spans.getFirst().end.seconds;
    long lead = spans.getLast().start.seconds - time;
    if (spans.size()
        > (Math.max(age, lead) > RETENTION_SECONDS ? MIN_SPAN_COUNT : MAX_SPAN_COUNT)) {
      spans.remove(age >= lead ? 0 : spans.size() - 1);
    }
  }

  private long getGapAfter(int index) {
    return index < 0 || index + 1 >= spans.size()
        ? Long.MAX_VALUE
        : spans.get(index + 1).start.seconds - spans.get(index).end.seconds;
  }

  private long getLongerGap(int index) {
    return Math.max(getGapAfter(index - 1), getGapAfter(index));
  }

  private boolean isConfirmed(int index) {
    Span span = spans.get(index);
    if (span.getSeconds() > 0 || (span.isInSequence && index + 1 < spans.size())) {
      return true;
    } else if (getLongerGap(index) > MAX_INTERVAL_SECONDS) {
      return false;
    }
    Span previous = spans.get(index - 1);
    Span next = spans.get(index + 1);
    boolean isInsideStop =
        !previous.isDriving && !next.isDriving && previous.end.meters == next.start.meters;
    return !(span.isDriving && isInsideStop);
  }

  private boolean isMisplaced(int index, long fromMeters) {
    Reading start = spans.get(index).start;
    long toMeters =
        spans.subList(index, spans.size()).stream()
            .filter(later -> later.end.seconds - start.seconds > MAX_MISPLACED_SECONDS)
            .findFirst()
            .orElse(spans.getLast())
            .start
            .meters;
    long minMeters = spans.getFirst().start.meters;
    long maxMeters = spans.getLast().end.meters + MAX_MISPLACED_METERS;
    return isBetween(minMeters, fromMeters, toMeters)
        && toMeters <= maxMeters
        && isBetween(minMeters, start.meters, maxMeters)
        && !isBetween(fromMeters, start.meters, toMeters);
  }

  private static boolean isBetween(long min, long value, long max) {
    return min <= value && value <= max;
  }

  private long checkDrivingLimit() {
    long totalSeconds = 0;
    long misplacedSeconds = 0;
    Reading driveEnd = new Reading(0, 0);
    int first = 0;
    for (int index = 0; index < spans.size(); index++) {
      Span span = spans.get(index);
      long gap = getGapAfter(index);
      if (span.isDriving && isConfirmed(index)) {
        long seconds =
            span.getSeconds() + (gap <= MAX_INTERVAL_SECONDS && isConfirmed(index + 1) ? gap : 0);
        totalSeconds += seconds;
        if (span.getSeconds() > 0 || getLongerGap(index) > MAX_MERGE_SECONDS) {
          misplacedSeconds += seconds;
          if (index == first
              || misplacedSeconds > MAX_MISPLACED_SECONDS
              || !isMisplaced(index, driveEnd.meters)) {
            misplacedSeconds = 0;
            driveEnd = span.end;
          }
        }
      }
      if (gap >= BREAK_SECONDS - (span.end.seconds - driveEnd.seconds)) {
        totalSeconds -= misplacedSeconds;
        if (totalSeconds >= DRIVING_LIMIT_SECONDS && markAlerted(spans.subList(first, index + 1))) {
          return totalSeconds;
        }
        first = index + 1;
        totalSeconds = misplacedSeconds = 0;
      }
    }
    return 0;
  }

  /** Returns whether {@code period} had no alert before. */
  private static boolean markAlerted(List<Span> period) {
    boolean isFirstAlert = period.stream().noneMatch(span -> span.hasAlerted);
    period.forEach(span -> span.hasAlerted = span.isDriving);
    return isFirstAlert;
  }
}
