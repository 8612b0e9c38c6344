package dev.pawl.bench.workload;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.pawl.sandbox.InvalidModuleException;
import dev.pawl.testing.ExpectedFailure;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The example {@code vehicle_distance}, on a trip around a circle. */
class VehicleDistanceTest {
  private static final int ROW_COUNT = 300;
  private static final double STEP_METERS = 200;
  private static final double TRIP_METERS = (ROW_COUNT - 1) * STEP_METERS;

  private record Row(long timeSeconds, double latitude, double longitude) {}

  private static List<String> run(List<String> payloads) throws InvalidModuleException {
    var instance = new SandboxInstance(GuestBinaries.readBenchmarkGuest("vehicle_distance"));
    payloads.forEach(payload -> instance.send(payload.getBytes(UTF_8)));
    return instance.getTextOutputs();
  }

  /** Asserts that a changed trip is as long as the true one, less at most {@code lostStepCount}. */
  private static void assertTripMeters(int lostStepCount, Consumer<List<Row>> change)
      throws Exception {
    List<Row> rows = new ArrayList<>();
    double radiusDegrees = 10_000 / 111_195.0;
    for (int index = 0; index < ROW_COUNT; index++) {
      double angle = index * STEP_METERS / 10_000;
      // The circle is on the equator, across the 180th meridian, and the time passes a leap day.
      double longitude = 180 + radiusDegrees * Math.cos(angle);
      rows.add(
          new Row(
              1_709_250_000L + 20L * index,
              radiusDegrees * Math.sin(angle),
              longitude > 180 ? longitude - 360 : longitude));
    }
    change.accept(rows);
    List<String> payloads = new ArrayList<>();
    for (Row row : rows) {
      payloads.add(
          "{\"timestamp\":%s,\"latitude\":%s,\"longitude\":%s}"
              .formatted(
                  formatTime(row.timeSeconds, payloads.size()), row.latitude, row.longitude));
    }
    double meters = Double.parseDouble(run(payloads).getLast().split(" ", -1)[2]);
    assertThat(meters).isCloseTo(TRIP_METERS - lostStepCount * STEP_METERS, within(20.0));
  }

  /** Alternates between the accepted formats, so that a misread one disorders the rows. */
  private static String formatTime(long seconds, int index) {
    Instant time = Instant.ofEpochSecond(seconds);
    return switch (seconds < 1e9 ? 0 : index % 4) {
      case 0 -> Long.toString(seconds);
      case 1 -> Long.toString(seconds * 1_000);
      case 2 -> '"' + time.toString().replace('T', ' ').replace("Z", "") + '"';
      default -> "\"" + time.plusMillis(250).atOffset(ZoneOffset.ofHoursMinutes(-3, -30)) + '"';
    };
  }

  private static Consumer<List<Row>> replace(int first, int count, UnaryOperator<Row> change) {
    return rows -> rows.subList(first, first + count).replaceAll(change);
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
            "row 8: 2223 m traveled (position jump)",
            "row 9: 3335 m traveled");
  }

  @Test
  void skipsPositionJumps() throws Exception {
    assertTripMeters(0, replace(100, 5, row -> new Row(row.timeSeconds, 0, 0)));
    assertTripMeters(
        0, replace(100, 2, row -> new Row(row.timeSeconds, row.latitude + 0.05, row.longitude)));
    // A wrong first position, and a lasting jump, cost the rows that it takes to recognize them.
    assertTripMeters(3, replace(0, 1, row -> new Row(row.timeSeconds, 50, 8)));
    assertTripMeters(
        3, replace(100, 200, row -> new Row(row.timeSeconds, row.latitude + 1, row.longitude)));
  }

  @ParameterizedTest
  @ValueSource(longs = {160_000_000, 3_600, -3_600, -1_700_000_000})
  void wrongClockDoesNotChangeTheDistance(long seconds) throws Exception {
    for (int count : new int[] {1, 10, 200}) {
      assertTripMeters(
          0,
          replace(
              100, count, row -> new Row(row.timeSeconds + seconds, row.latitude, row.longitude)));
    }
  }

  @Test
  void rowsThatAreResentMuchLaterDoNotChangeTheDistance() throws Exception {
    assertTripMeters(0, rows -> rows.addAll(250, List.copyOf(rows.subList(20, 120))));
    assertTripMeters(0, rows -> rows.addAll(250, List.copyOf(rows.subList(20, 120).reversed())));
    assertTripMeters(0, rows -> rows.addAll(List.copyOf(rows)));
  }

  @Test
  void recognizesTheLast4096RowsOfAVehicleThatStaysNearby() throws Exception {
    List<String> payloads = new ArrayList<>();
    for (int index = 0; index < 5_000; index++) {
      payloads.add(
          "{\"timestamp\":%d,\"latitude\":%s,\"longitude\":8}"
              .formatted(1_709_250_000 + 20 * index, 50 + index % 2 * 0.001));
    }
    payloads.addAll(List.copyOf(payloads.subList(5_000 - 4_096, 5_000)));
    List<String> outputs = run(payloads);
    assertThat(outputs.getLast().split(" ", -1)[2]).isEqualTo(outputs.get(4_999).split(" ", -1)[2]);
  }

  /** Returns 60 rows, of which {@code wrongTimeCount} from the third are an hour ahead. */
  private static List<String> createCircularTrip(double radiansPerRow, int wrongTimeCount) {
    List<String> payloads = new ArrayList<>();
    for (int index = 0; index < 60; index++) {
      // A circle with a radius of about 1 km.
      payloads.add(
          "{\"timestamp\":%d,\"latitude\":%s,\"longitude\":%s}"
              .formatted(
                  1_709_250_000
                      + 20 * index
                      + (index >= 2 && index < 2 + wrongTimeCount ? 3_600 : 0),
                  Math.sin(index * radiansPerRow) / 100,
                  8 + Math.cos(index * radiansPerRow) / 100));
    }
    return payloads;
  }

  @Test
  void liveRowAfterALapWithAWrongClockIsNoBacklog() throws Exception {
    assertThat(run(createCircularTrip(0.2, 30)).getLast())
        .isEqualTo(run(createCircularTrip(0.2, 0)).getLast());
  }

  @Test
  @ExpectedFailure(value = "backlog-distance", message = "distance with the backlog")
  void backlogOfALapAfterOneLiveRowIsInserted() throws Exception {
    List<String> payloads = createCircularTrip(0.1, 0);
    String expected = run(payloads).getLast();
    Collections.rotate(payloads.subList(2, 58), 1);
    assertThat(run(payloads).getLast()).as("distance with the backlog").isEqualTo(expected);
  }

  @Test
  @ExpectedFailure(value = "clients10/01", message = "distance with the backlog")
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
  void backlogRightAfterParkingIsInserted() throws Exception {
    assertTripMeters(
        0,
        replace(0, 50, row -> new Row(row.timeSeconds - 7_200, row.latitude, row.longitude))
            .andThen(rows -> Collections.rotate(rows.subList(51, 84), 3)));
  }

  @Test
  @ExpectedFailure(value = "clients8/03", message = "distance with the backlog")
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

  @Test
  void liveRowAfterOneWrongTimeAndShortStepsIsNoBacklog() throws Exception {
    assertTripMeters(
        0,
        replace(0, 50, row -> new Row(row.timeSeconds - 15, row.latitude, row.longitude))
            .andThen(
                replace(
                    51, 1, row -> new Row(row.timeSeconds + 3_600, row.latitude, row.longitude))));
  }

  /** Returns 30 rows. The third is 330 m off the route, and {@code aheadSeconds} ahead. */
  private static List<String> createTripWithOutlier(
      int firstStepSeconds, int stepSeconds, int aheadSeconds) {
    List<String> payloads = new ArrayList<>();
    for (int index = 0; index < 30; index++) {
      int seconds = index == 0 ? 0 : firstStepSeconds + (index - 1) * stepSeconds;
      payloads.add(
          "{\"timestamp\":%d,\"latitude\":%s,\"longitude\":%s}"
              .formatted(
                  1_709_250_000 + seconds + (index == 2 ? aheadSeconds : 0),
                  index == 2 ? 0.003 : 0,
                  8 + index * 0.0005));
    }
    return payloads;
  }

  @ParameterizedTest
  @CsvSource({"20, 20, 3600", "59, 40, 3600", "40, 20, 3620"})
  void liveRowAfterOneWrongTimeAndPositionIsNoBacklog(
      int firstStepSeconds, int stepSeconds, int aheadSeconds) throws Exception {
    assertThat(run(createTripWithOutlier(firstStepSeconds, stepSeconds, aheadSeconds)).getLast())
        .isEqualTo(run(createTripWithOutlier(firstStepSeconds, stepSeconds, 0)).getLast());
  }

  @Test
  void backlogThatPassesNearTheNewestPositionIsInserted() throws Exception {
    List<String> payloads = createCircularTrip(0.1, 0);
    String expected = run(payloads).getLast();
    Collections.rotate(payloads.subList(2, 58), 8);
    assertThat(run(payloads).getLast()).isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(ints = {20, 60, 120})
  @ExpectedFailure(value = "kafka4/02", message = "backlogCount")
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

  @Test
  void orderAndRepetitionDoNotChangeTheDistance() throws Exception {
    assertTripMeters(0, rows -> Collections.swap(rows, 100, 101));
    assertTripMeters(0, rows -> rows.addAll(120, List.copyOf(rows.subList(100, 120))));
    assertTripMeters(0, rows -> Collections.reverse(rows.subList(50, 250)));
    assertTripMeters(0, rows -> Collections.rotate(rows.subList(50, 200), 5));
    assertTripMeters(0, Collections::reverse);
  }
}
