package dev.pawl.bench.workload;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Comparator.comparingLong;
import static java.util.Objects.requireNonNullElse;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The example {@code vehicle_distance}. */
@Tag("slow")
class VehicleDistanceTest {
  private static final int WINDOW_SIZE = 1_024;
  private static final long START_MILLIS = 1_709_250_000_000L;

  /** The coordinates are in units of 10 microdegrees. */
  private record Row(long timeMillis, int latitude, int longitude) {}

  private static List<String> run(List<String> payloads) throws Exception {
    var instance = new SandboxInstance(Examples.readBinary("vehicle_distance"));
    payloads.forEach(payload -> instance.send(payload.getBytes(UTF_8)));
    return instance.getTextOutputs();
  }

  /** Returns the measured meters, the unmeasured meters and the count of unmeasured steps. */
  private static double[] computeReference(List<Row> sorted) {
    double[] totals = new double[3];
    for (int index = 1; index < sorted.size(); index++) {
      Row from = sorted.get(index - 1);
      Row to = sorted.get(index);
      double east = Math.IEEEremainder(to.longitude - from.longitude, 360e5);
      double scale = Math.cos(Math.toRadians((from.latitude + to.latitude) / 2e5));
      double meters = Math.hypot(to.latitude - from.latitude, east * scale) * 1.11195;
      double seconds = (to.timeMillis - from.timeMillis) / 1e3;
      boolean isMeasured = seconds <= 300 && meters <= 70 * seconds;
      totals[isMeasured ? 0 : 1] += meters;
      totals[2] += isMeasured ? 0 : 1;
    }
    return totals;
  }

  /** Returns sorted rows with pauses and jumps, near the 180th meridian and across a leap day. */
  private static List<Row> createRandomTrip(SplittableRandom random) {
    List<Row> rows = new ArrayList<>(List.of(new Row(START_MILLIS, 1_000_000, 17_999_900)));
    while (rows.size() < 2_500) {
      Row last = rows.getLast();
      int range = random.nextInt(50) == 0 ? 5_000 : 100;
      rows.add(
          new Row(
              last.timeMillis + 250L * random.nextInt(random.nextInt(20) == 0 ? 2_400 : 120),
              last.latitude + random.nextInt(-range, range),
              Math.floorMod(last.longitude + random.nextInt(-range, range) + 18_000_000, 36_000_000)
                  - 18_000_000));
    }
    return rows.stream()
        .distinct()
        .sorted(
            comparingLong(Row::timeMillis)
                .thenComparingLong(Row::latitude)
                .thenComparingLong(Row::longitude))
        .toList();
  }

  /** Has any of the accepted formats of a time, so that a misread one disorders the rows. */
  private static String formatRow(Row row, int format) {
    Instant time = Instant.ofEpochMilli(row.timeMillis);
    String timestamp =
        switch (format) {
          case 0 -> Double.toString(row.timeMillis / 1e3);
          case 1 -> Long.toString(row.timeMillis);
          case 2 -> '"' + time.toString().replace('T', ' ').replace("Z", "") + '"';
          default ->
              time.atOffset(ZoneOffset.ofHoursMinutes(-3, format == 5 ? 0 : -30))
                  .format(
                      DateTimeFormatter.ofPattern(
                          "\"yyyy-MM-dd'T'HH:mm:ss.SSS" + "X".repeat(6 - format) + '"'));
        };
    return "{\"timestamp\":%s,\"latitude\":%s,\"longitude\":%s}"
        .formatted(timestamp, row.latitude / 1e5, row.longitude / 1e5);
  }

  private static String formatRow(int seconds, int latitude) {
    return formatRow(new Row(START_MILLIS + 1_000L * seconds, latitude, 800_000), 1);
  }

  @Test
  void anyOrderWithinTheWindowEndsAtTheReferenceResult() throws Exception {
    for (int seed = 0; seed < 6 * Integer.getInteger("pawl.differential.scale", 1); seed++) {
      var random = new SplittableRandom(seed);
      List<Row> rows = createRandomTrip(random);
      // A few rows with one time may lie on both sides of a block's end.
      List<String> payloads =
          Examples.shuffleWithinWindow(rows, WINDOW_SIZE - 4, random).stream()
              .map(row -> formatRow(row, random.nextInt(6)))
              .toList();
      String output = run(payloads).getLast();
      assertThat(output).startsWith("row " + payloads.size() + ":");
      double[] totals =
          Pattern.compile("[0-9]+")
              .matcher(output)
              .results()
              .skip(1)
              .map(MatchResult::group)
              .mapToDouble(Double::parseDouble)
              .toArray();
      double[] expected = computeReference(rows);
      assertThat(totals).as("seed %d", seed).containsExactly(expected, within(1.01));
      assertThat(totals[2]).isEqualTo(expected[2]);
    }
  }

  @Test
  void saysWhyItRejectsARow() throws Exception {
    List<String> payloads = new ArrayList<>();
    for (int index = 0; index <= WINDOW_SIZE; index++) {
      payloads.add(formatRow(index, 0));
    }
    payloads.addAll(
        List.of(
            formatRow(0, 0),
            formatRow(1, 0),
            formatRow(5 * Glitch.YEAR_SECONDS, 0),
            "{\"latitude\":0,\"longitude\":8}",
            "{\"timestamp\":\"noon\",\"latitude\":0,\"longitude\":8}"));
    assertThat(run(payloads))
        .endsWith(
            "row 1025: 0 m traveled",
            "row 1026: 0 m traveled (rejected: too old)",
            "row 1027: 0 m traveled (repeated)",
            "row 1028: 0 m traveled (rejected: timestamp in the future)",
            "row 1029: 0 m traveled (rejected: no timestamp)",
            "row 1030: 0 m traveled (rejected: invalid timestamp)");
  }

  /** Changes valid times at random. Each is rejected, or means what it means to java.time. */
  @Test
  void timestampIsUnderstoodWholeOrRejected() throws Exception {
    List<String> times =
        List.of(
            "2024-02-29T23:59:59.5-03:30",
            "2023-02-28 12:00:00",
            "2000-02-29T20:30:40Z",
            "2026-10-31t02:00:00+0100",
            "2026-04-30T19:00:09+13");
    List<String> edits = List.of(" PM", " +0100", " UTC", "", "Z", "T", ".", ":", "-", "+", "/");
    var instance = new SandboxInstance(Examples.readBinary("vehicle_distance"));
    var random = new SplittableRandom(1);
    for (int count = 0; count < 5_000; count++) {
      var text = new StringBuilder(times.get(random.nextInt(times.size())));
      int index = random.nextInt(2, text.length() + 1);
      text.replace(
          index,
          index + random.nextInt(2),
          random.nextBoolean()
              ? edits.get(random.nextInt(edits.size()))
              : Integer.toString(random.nextInt(10)));
      instance.reset(new byte[0]);
      String row = "{\"timestamp\":%s,\"latitude\":1,\"longitude\":8}";
      instance.send(row.formatted("\"" + text + "\"").getBytes(UTF_8));
      Optional<Instant> time = parseTime(text.toString());
      time.ifPresent(value -> instance.send(row.formatted(value.toEpochMilli()).getBytes(UTF_8)));
      assertThat(instance.getTextOutputs().getLast())
          .as("timestamp %s", text)
          .matches(time.isEmpty() ? ".*invalid timestamp." : ".*(repeated|in the future).");
    }
  }

  private static Optional<Instant> parseTime(String text) {
    Matcher parts =
        Pattern.compile("(.{10})[Tt ](.{8}(?:\\.\\d+)?)(Z|[+-]\\d\\d(?::?\\d\\d)?)?").matcher(text);
    try {
      return parts.matches()
          ? Optional.of(
              LocalDateTime.parse(parts.group(1) + "T" + parts.group(2))
                  .toInstant(ZoneOffset.of(requireNonNullElse(parts.group(3), "Z"))))
          : Optional.empty();
    } catch (DateTimeException e) {
      return Optional.empty();
    }
  }

  /** The benchmark's guest is the example of release 0.2.0. */
  @Test
  void upgradeKeepsTheRowCountAndTheDistance() throws Exception {
    var instance = new SandboxInstance(GuestBinaries.readBenchmarkGuest("vehicle_distance"));
    instance.send(formatRow(0, 0).getBytes(UTF_8));
    instance.send(formatRow(20, 1_000).getBytes(UTF_8));
    instance.upgrade(Examples.readBinary("vehicle_distance"));
    instance.send(formatRow(20, 1_000).getBytes(UTF_8));
    instance.send(formatRow(40, 2_000).getBytes(UTF_8));
    assertThat(instance.getTextOutputs())
        .endsWith("row 3: 1111 m traveled (rejected: too old)", "row 4: 2223 m traveled");
    assertThat(ByteBuffer.wrap(instance.getState()).order(ByteOrder.LITTLE_ENDIAN).getInt())
        .isEqualTo(4);
  }

  @Test
  void countsRowsAndMeters() throws Exception {
    assertThat(
            run(
                List.of(
                    "{\"latitude\":\"60.0\",\"longitude\":\"-2.5\"}",
                    "{\"latitude\":\"\",\"longitude\":\"\"}",
                    "{\"a\":\"latitude\", \"longitude\": -2.48, \"latitude\": 60}",
                    "{\"latitude\":\" 6E+1\",\"longitude\":-25e-1}",
                    "{\"latitude\":\"60,5\",\"longitude\":\"-2,5\"}",
                    "{\"latitude\":0,\"longitude\":0}",
                    "{\"latitude\":\"NaN\",\"longitude\":1e999}",
                    "{\"latitude\":61,\"longitude\":-2.5}",
                    "{\"latitude\":60.01,\"longitude\":-2.5}")))
        .containsExactly(
            "row 1: 0 m traveled",
            "row 2: 0 m traveled (no valid position)",
            "row 3: 1111 m traveled",
            "row 4: 2223 m traveled",
            "row 5: 2223 m traveled (no valid position)",
            "row 6: 2223 m traveled (no valid position)",
            "row 7: 2223 m traveled (no valid position)",
            "row 8: 2223 m traveled, 111195 m in 1 step unmeasured",
            "row 9: 2223 m traveled, 221278 m in 2 steps unmeasured");
  }

  @Test
  void backlogOfALapAfterOneLiveRowIsInserted() throws Exception {
    List<String> payloads = createCircularTrip();
    String expected = run(payloads).getLast();
    Collections.rotate(payloads.subList(2, 58), 1);
    assertThat(run(payloads).getLast()).as("distance with the backlog").isEqualTo(expected);
  }

  @Test
  void backlogThatStartsWithAPauseIsInserted() throws Exception {
    List<String> payloads = new ArrayList<>();
    for (int index = 0; index < 60; index++) {
      payloads.add(
          "{\"timestamp\":%d,\"latitude\":0,\"longitude\":%s}"
              .formatted(1_709_250_000 + 20 * index + (index < 10 ? 0 : 1_800), 8 + index * 0.002));
    }
    String expected = run(payloads).getLast();
    Collections.rotate(payloads.subList(10, 51), 1);
    assertThat(run(payloads).getLast()).as("distance with the backlog").isEqualTo(expected);
  }

  @Test
  void backlogAfterAShortStepIsInserted() throws Exception {
    List<String> payloads = new ArrayList<>();
    for (int index = 0; index < 60; index++) {
      // The trip returns to within 1 km of its start. Only its first step takes 10 s.
      double angle = index * 2 * Math.PI / 62;
      payloads.add(
          "{\"timestamp\":%d,\"latitude\":%s,\"longitude\":%s}"
              .formatted(
                  1_709_250_000L + (index == 0 ? 20 : 30L * index),
                  1 + 0.01 * Math.sin(angle),
                  1 + 0.01 * Math.cos(angle)));
    }
    String expected = run(payloads).getLast();

    Collections.rotate(payloads.subList(2, 60), 1);
    assertThat(run(payloads).getLast()).as("distance with the backlog").isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(ints = {20, 60, 120})
  void backlogBetweenLiveRowsOfAShuttleIsInserted(int intervalSeconds) throws Exception {
    for (int backlogCount = 30; backlogCount < 70; backlogCount++) {
      List<String> payloads = new ArrayList<>();
      for (int index = 0; index < 200; index++) {
        payloads.add(
            "{\"timestamp\":%d,\"latitude\":%s,\"longitude\":8}"
                .formatted(
                    1_709_250_000 + intervalSeconds * index, Math.abs(index % 20 - 10) * 0.002));
      }
      String expected = run(payloads).getLast();
      for (int index = 0; index < backlogCount; index++) {
        payloads.add(10 + 2 * index, payloads.remove(10 + backlogCount + index));
      }
      assertThat(run(payloads).getLast()).as("backlogCount %d", backlogCount).isEqualTo(expected);
    }
  }

  private static List<String> createCircularTrip() {
    List<String> payloads = new ArrayList<>();
    for (int index = 0; index < 60; index++) {
      // A circle with a radius of about 1 km.
      payloads.add(
          "{\"timestamp\":%d,\"latitude\":%s,\"longitude\":%s}"
              .formatted(
                  1_709_250_000 + 20 * index,
                  Math.sin(index * 0.1) / 100,
                  8 + Math.cos(index * 0.1) / 100));
    }
    return payloads;
  }
}
