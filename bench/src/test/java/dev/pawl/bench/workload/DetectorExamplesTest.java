package dev.pawl.bench.workload;

import static dev.pawl.bench.workload.Detector.DRIVER_FATIGUE;
import static dev.pawl.bench.workload.Detector.FUEL_THEFT;
import static dev.pawl.bench.workload.Detector.ROUTE_DEVIATION;
import static dev.pawl.bench.workload.DetectorModel.formatAlert;
import static dev.pawl.bench.workload.Glitch.YEAR_SECONDS;
import static dev.pawl.bench.workload.TelemetryReport.ODOMETER_OFFSET;
import static dev.pawl.bench.workload.TelemetryReport.SILENCE_TIMEOUT_OFFSET;
import static dev.pawl.bench.workload.TelemetryReport.SPEED_OFFSET;
import static dev.pawl.bench.workload.TelemetryReport.TIME_OFFSET;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Comparator.comparingLong;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pawl.protocol.PartitionRequest.Timer;
import dev.pawl.protocol.wire.Bytes;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The example detectors. {@code -Dpawl.differential.scale=N} runs N times the random trips. */
@Tag("slow")
class DetectorExamplesTest {
  private static final int WINDOW_SIZE = 256;

  private static SandboxInstance run(Detector detector, boolean isScript, List<byte[]> reports)
      throws Exception {
    var instance = new SandboxInstance(Examples.readDetector(detector, isScript));
    reports.forEach(instance::send);
    return instance;
  }

  /** Returns the alerts that remain, which must be those of the reference. */
  private static List<String> getAlerts(Detector detector, Trip trip) throws Exception {
    List<String> alerts =
        Examples.applyRetractions(run(detector, false, trip.reports).getTextOutputs());
    assertThat(alerts)
        .containsExactlyInAnyOrderElementsOf(ReferenceDetectors.findAlerts(detector, trip.reports));
    return alerts;
  }

  private static List<String> getAlertNames(Detector detector, Trip trip) throws Exception {
    return getAlerts(detector, trip).stream().map(DetectorExamplesTest::getAlertName).toList();
  }

  private static String getAlertName(String alert) {
    return alert.split("\"", -1)[3];
  }

  private static Trip createTrip(int reportCount, int intervalSeconds) {
    return new Trip(reportCount * intervalSeconds / 5).sampleReports(intervalSeconds / 5);
  }

  /** Returns reports of incidents, stops, gaps and glitches, sorted by device time. */
  private static List<byte[]> createRandomTrip(Detector detector, SplittableRandom random) {
    int step = new int[] {1, 12, 24}[random.nextInt(3)];
    Trip trip = new Trip(400 * step);
    for (int first = 0; first < 380; first += random.nextInt(1, 30)) {
      trip.addIncident(detector, first * step, random.nextInt(8) * step);
    }
    trip.sampleReports(step);
    for (int first = 0; first < 340; first += random.nextInt(40, 200)) {
      trip.park(first, random.nextInt(1, 40));
    }
    for (int count = random.nextInt(20); count > 0; count--) {
      int first = random.nextInt(trip.reports.size() - 30);
      switch (random.nextInt(8)) {
        case 0 -> trip.remove(first, random.nextInt(20));
        case 1 -> trip.shiftTime(first, random.nextInt(20), 5 * step * random.nextInt(-30, 30));
        case 2 -> trip.setShort(first, random.nextInt(4), SPEED_OFFSET, random.nextInt(300));
        default -> Glitch.values()[random.nextInt(Glitch.values().length)].addTo(trip, first);
      }
    }
    trip.reports.sort(comparingLong(DetectorExamplesTest::getTime));
    return trip.reports;
  }

  private static List<byte[]> createShuffledTrip(Detector detector, SplittableRandom random) {
    // Up to 16 reports with one time may lie on both sides of a block's end.
    return Examples.shuffleWithinWindow(
        createRandomTrip(detector, random), WINDOW_SIZE - 16, random);
  }

  private static long getTime(byte[] report) {
    return Integer.toUnsignedLong(GuestMath.getInt(report, TIME_OFFSET));
  }

  @ParameterizedTest
  @CsvSource({
    "FUEL_THEFT, fuel_theft fuel_unexplained clock_fault",
    "ROUTE_DEVIATION, route_deviation",
    "DRIVER_FATIGUE, driving_limit driving_limit_uncertain driving_unmeasured drowsy_steering"
  })
  void anyOrderWithinTheWindowEndsAtTheReferenceResult(Detector detector, String expectedNames)
      throws Exception {
    SandboxInstance binary = run(detector, false, List.of());
    Set<String> names = new TreeSet<>();
    for (int seed = 0; seed < 100 * Integer.getInteger("pawl.differential.scale", 1); seed++) {
      List<byte[]> reports = createShuffledTrip(detector, new SplittableRandom(seed));
      binary.reset(Bytes.EMPTY);
      reports.forEach(binary::send);
      List<String> outputs = binary.getTextOutputs();
      assertThat(Examples.applyRetractions(outputs))
          .as("seed %d", seed)
          .containsExactlyInAnyOrderElementsOf(ReferenceDetectors.findAlerts(detector, reports));
      outputs.forEach(output -> names.add(getAlertName(output)));
    }
    assertThat(names).contains(expectedNames.split(" ", -1)).contains("retracted", "rejected");
  }

  @ParameterizedTest
  @EnumSource
  void scriptHasTheOutputsAndTimersOfTheBinaryAfterEachStep(Detector detector) throws Exception {
    SandboxInstance binary = run(detector, false, List.of());
    SandboxInstance script = run(detector, true, List.of());
    for (int seed = 0; seed < 3 * Integer.getInteger("pawl.differential.scale", 1); seed++) {
      var random = new SplittableRandom(seed);
      binary.reset(Bytes.EMPTY);
      script.reset(Bytes.EMPTY);
      // A script takes several times as long for a late report, so most trips are in order.
      List<byte[]> reports =
          seed % 3 == 1 ? createShuffledTrip(detector, random) : createRandomTrip(detector, random);
      for (byte[] report : reports) {
        report[SILENCE_TIMEOUT_OFFSET] = (byte) random.nextInt(4);
        report[SILENCE_TIMEOUT_OFFSET + 1] = 0;
        compareStep(binary, script, seed, instance -> instance.send(report));
        if (!binary.getTimers().isEmpty() && random.nextInt(50) == 0) {
          compareStep(binary, script, seed, instance -> instance.fireTimer(1));
        }
      }
    }
  }

  private static void compareStep(
      SandboxInstance binary, SandboxInstance script, int seed, Consumer<SandboxInstance> step) {
    for (SandboxInstance instance : List.of(binary, script)) {
      instance.outputs.clear();
      step.accept(instance);
    }
    assertThat(script.getTextOutputs()).as("seed %d", seed).isEqualTo(binary.getTextOutputs());
    assertThat(script.getTimers()).as("seed %d", seed).isEqualTo(binary.getTimers());
  }

  @ParameterizedTest
  @EnumSource
  void everyPermutationOfAShortIncidentEndsAtOneAlert(Detector detector) throws Exception {
    Trip trip = new Trip(6).addIncident(detector, 3, 3);
    List<String> expected = getAlerts(detector, detector == FUEL_THEFT ? trip.park(0, 6) : trip);
    assertThat(expected).hasSize(1);
    SandboxInstance instance = run(detector, false, List.of());
    for (int permutation = 0; permutation < 720; permutation++) {
      List<byte[]> reports = new ArrayList<>(trip.reports);
      for (int count = 6, rest = permutation; count > 1; rest /= count--) {
        Collections.swap(reports, count - 1, rest % count);
      }
      instance.reset(Bytes.EMPTY);
      reports.forEach(instance::send);
      trip.reports.forEach(instance::send);
      assertThat(Examples.applyRetractions(instance.getTextOutputs())).isEqualTo(expected);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rejectsOnlyAReportThatHasLeftTheWindow(boolean isScript) throws Exception {
    Trip trip = new Trip(WINDOW_SIZE + 2).resend(1, 2, WINDOW_SIZE + 2);
    assertThat(run(ROUTE_DEVIATION, isScript, trip.reports).getTextOutputs())
        .containsExactly(
            formatAlert(
                "rejected",
                Trip.getTimeSeconds(1),
                "oldest_accepted_time",
                Trip.getTimeSeconds(1) + 1));
  }

  @ParameterizedTest
  @EnumSource
  void glitchNeitherRaisesNorHidesAnIncident(Glitch glitch) throws Exception {
    for (Detector detector : Detector.values()) {
      for (int first : new int[] {0, 1, 2, 10}) {
        Trip trip = glitch.addTo(new Trip(50).addIncident(detector, 31, 10), first);
        assertThat(getAlerts(detector, trip))
            .as("%s at %d", detector, first)
            .filteredOn(
                alert -> !getAlertName(alert).matches("clock_fault|rejected|driving_unmeasured"))
            .singleElement()
            .asString()
            .contains(":" + Trip.getTimeSeconds(30 + detector.getIncidentReportCount()) + ",");
      }
    }
  }

  @ParameterizedTest
  @EnumSource
  void backlogInOrderMayBeLongerThanTheWindow(Detector detector) throws Exception {
    Trip trip = new Trip(1_000).addIncident(detector, 100, 10);
    Collections.rotate(trip.reports.subList(10, 900), 100);
    assertThat(getAlerts(detector, trip)).hasSize(1);
  }

  @ParameterizedTest
  @EnumSource
  void refusesShortPayloadAndForeignState(Detector detector) throws Exception {
    SandboxInstance instance = run(detector, false, List.of());
    assertThatThrownBy(() -> instance.send(new byte[111])).hasMessageContaining("112 bytes");
    instance.reset(run(detector, true, new Trip(3).reports).getState());
    assertThatThrownBy(() -> instance.send(new Trip(1).reports.getFirst()))
        .hasMessageContaining("--reset-state");
  }

  @Test
  void reportsTheStolenAmountAfterRefill() throws Exception {
    Trip trip =
        new Trip(30).park(0, 30).setFuel(0, 10, 500).setFuel(10, 3, 6_000).setFuel(13, 17, 995);
    assertThat(getAlerts(FUEL_THEFT, trip))
        .containsExactly(formatAlert("fuel_theft", Trip.getTimeSeconds(15), "missing_liters", 500));
  }

  @Test
  void reportsSlowSiphon() throws Exception {
    Trip trip = new Trip(60).park(0, 60).setFuel(0, 10, 2_000);
    for (int ordinal = 10; ordinal < 60; ordinal++) {
      trip.setFuel(ordinal, 1, Math.max(2_000 - 5 * (ordinal - 10), 1_850));
    }
    assertThat(getAlertNames(FUEL_THEFT, trip)).containsExactly("fuel_theft");
  }

  @ParameterizedTest
  @CsvSource({"0, 12, 0", "28800, 12, 0", "0, 16, 1", "28800, 16, 1"})
  void levelOfZeroIsUnexplainedAfterAMinute(int gapSeconds, int zeroCount, int expectedCount)
      throws Exception {
    Trip trip = new Trip(60).park(0, 60).shiftTime(20, 40, gapSeconds).setFuel(20, zeroCount, 0);
    assertThat(getAlertNames(FUEL_THEFT, trip))
        .isEqualTo(Collections.nCopies(expectedCount, "fuel_unexplained"));
  }

  @Test
  void useInAGapIsNeverATheft() throws Exception {
    Trip trip = new Trip(1_490);
    for (int ordinal = 0; ordinal < 1_490; ordinal++) {
      // 90 km/h, and 32 liters per 100 km.
      int meters = 125 * ordinal;
      trip.mapInt(ordinal, 1, ODOMETER_OFFSET, _ -> meters)
          .setFuel(ordinal, 1, 4_000 - ordinal * 2 / 5);
    }
    assertThat(getAlerts(FUEL_THEFT, trip.remove(25, 1_440))).isEmpty();

    trip.mapInt(20, 30, ODOMETER_OFFSET, _ -> 2_500).setShort(25, 25, SPEED_OFFSET, 0);
    assertThat(getAlertNames(FUEL_THEFT, trip))
        .as("alerts with a stuck odometer")
        .containsExactly("fuel_unexplained");
  }

  @ParameterizedTest
  @ValueSource(ints = {-20 * YEAR_SECONDS, -86_400, 36_000, 5 * YEAR_SECONDS})
  void clockChangeDoesNotSilentlyHideALoss(int seconds) throws Exception {
    for (int count : new int[] {2, 5, 20}) {
      Trip trip = new Trip(40 * 60).addIncident(FUEL_THEFT, 20 * 60, 20 * 60).sampleReports(60);
      List<String> names = getAlertNames(FUEL_THEFT, trip.shiftTime(20, count, seconds));
      if (count < 20 || seconds == 36_000) {
        assertThat(names).containsOnlyOnce("fuel_unexplained");
      } else {
        // No report with the lower level has a time after those with the higher one.
        assertThat(names).containsAnyOf("clock_fault", "rejected");
      }
    }
  }

  @Test
  void routeMayCrossThe180thMeridian() throws Exception {
    Trip trip = new Trip(10).setPosition(0, 10, 65_000_000, 179_999_900);
    trip.setShort(0, 10, TelemetryReport.WAYPOINT_COUNT_OFFSET, 1);
    trip.mapInt(0, 10, TelemetryReport.WAYPOINTS_OFFSET, _ -> 65_000_000);
    trip.mapInt(0, 10, TelemetryReport.WAYPOINTS_OFFSET + Integer.BYTES, _ -> -179_999_900);
    assertThat(getAlerts(ROUTE_DEVIATION, trip)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"43, 1", "45, 0", "47, 0"})
  void breakCountsFrom45Minutes(int breakMinutes, int expectedCount) throws Exception {
    Trip trip = createTrip(360, 60).park(240, breakMinutes).setShort(250, 1, SPEED_OFFSET, 9);
    List<String> expected = Collections.nCopies(expectedCount, "driving_limit");
    assertThat(getAlertNames(DRIVER_FATIGUE, trip)).isEqualTo(expected);
    assertThat(getAlertNames(DRIVER_FATIGUE, trip.remove(241, breakMinutes - 1)))
        .as("alerts if the tracker is off during the break")
        .isEqualTo(expected);
  }

  @Test
  void stopsDoNotCountAsDrivingTime() throws Exception {
    Trip trip = createTrip(600, 60);
    for (int minute = 0; minute < 600; minute += 20) {
      trip.park(minute + 9, 11);
    }
    assertThat(getAlerts(DRIVER_FATIGUE, trip))
        .containsExactly(
            formatAlert("driving_limit", Trip.getTimeSeconds(589 * 12), "minutes", 270));
  }

  @Test
  void infrequentReportsReachTheDrivingLimitOfEachDay() throws Exception {
    Trip trip = createTrip(120, 900).park(24, 72);
    assertThat(getAlertNames(DRIVER_FATIGUE, trip))
        .containsExactly("driving_limit", "driving_limit");
    assertThat(run(DRIVER_FATIGUE, true, trip.reports).getTextOutputs())
        .isEqualTo(getAlerts(DRIVER_FATIGUE, trip));
  }

  @Test
  void silenceWhileDrivingIsReportedUntilItsBacklogArrives() throws Exception {
    assertThat(getAlertNames(DRIVER_FATIGUE, createTrip(360, 60).remove(200, 60)))
        .containsExactly("driving_unmeasured");
    Trip trip = createTrip(360, 60).resend(200, 60, 360).remove(200, 60);
    assertThat(getAlertNames(DRIVER_FATIGUE, trip)).containsExactly("driving_limit");
  }

  @Test
  void wrongTimesNeitherRaiseACertainLimitNorSilentlyHideOne() throws Exception {
    for (int seed = 0; seed < 60; seed++) {
      var random = new SplittableRandom(seed);
      boolean hasBreak = random.nextBoolean();
      int stopCount = hasBreak ? 110 : 60;
      Trip trip = createTrip(720, 30).park(480, stopCount);
      if (random.nextBoolean()) {
        trip.remove(481, stopCount - 1);
      }
      int count = random.nextInt(1, 6);
      int first = random.nextBoolean() ? 480 - count : random.nextInt(420, 600 - count);
      trip.shiftTime(first, count, random.nextInt(1_000, 3_000) * (random.nextBoolean() ? 1 : -1));
      List<String> names = getAlertNames(DRIVER_FATIGUE, trip);
      if (hasBreak) {
        assertThat(names).as("seed %d", seed).doesNotContain("driving_limit");
      } else {
        assertThat(names).as("seed %d", seed).isNotEmpty();
      }
    }
  }

  @Test
  void wrongTimesFromJustBeforeASilentBreakRaiseNoCertainLimit() throws Exception {
    Trip trip = createTrip(840, 30).remove(480, 110).shiftTime(478, 2, 1_500);
    assertThat(getAlertNames(DRIVER_FATIGUE, trip))
        .contains("driving_unmeasured")
        .doesNotContain("driving_limit");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void timerReportsSilentTracker(boolean isScript) throws Exception {
    Trip trip = new Trip(2).setShort(1, 1, SILENCE_TIMEOUT_OFFSET, 30).reverse(0, 2);
    SandboxInstance instance = run(DRIVER_FATIGUE, isScript, trip.reports);
    assertThat(instance.getTimers())
        .containsExactly(new Timer(1, SandboxInstance.NOW_MILLIS + 30_000));
    instance.fireTimer(1);
    assertThat(instance.getTextOutputs())
        .containsExactly(
            formatAlert("tracker_silent", Trip.getTimeSeconds(1), "silent_seconds", 30));
  }

  @Test
  void trackerThatSwitchesOffIsNotSilent() throws Exception {
    Trip trip = new Trip(30).setShort(29, 1, SILENCE_TIMEOUT_OFFSET, 0);
    assertThat(run(DRIVER_FATIGUE, false, Glitch.FAR_FUTURE.addTo(trip, 9).reports).getTimers())
        .isEmpty();
  }

  /** The benchmark's guests are the examples of release 0.2.0. A script's state is from those. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          FUEL_THEFT | fuel_unexplained | {"liveSeconds":1767237540,"live":{"expectedDeciliters":2030,"odometer":%d}}
          ROUTE_DEVIATION | route_deviation | {"liveSeconds":1767237540,"live":{"isOffRoute":false,"changeCount":0}}
          DRIVER_FATIGUE | driving_limit_uncertain | {"newestTimeSeconds":1767237540,"silenceTimeoutSeconds":9,"spans":[[1767225600,1767237540,1,0,1,0,9]]}
          """)
  void upgradeContinuesFromThePreviousRelease(Detector detector, String name, String scriptState)
      throws Exception {
    Trip trip = new Trip(300 * 12);
    if (detector != DRIVER_FATIGUE) {
      trip.addIncident(detector, 200 * 12, 100 * 12);
    }
    List<byte[]> reports = trip.sampleReports(12).reports;
    for (boolean isScript : new boolean[] {false, true}) {
      var instance = new SandboxInstance(GuestBinaries.readBenchmarkGuest(detector.getFileName()));
      reports.subList(0, 200).forEach(instance::send);
      if (isScript) {
        int odometer = GuestMath.getInt(reports.get(199), ODOMETER_OFFSET) / 200 & 0xffff;
        instance.reset(scriptState.formatted(odometer).getBytes(UTF_8));
      }
      instance.upgrade(Examples.readDetector(detector, isScript));
      if (detector == DRIVER_FATIGUE) {
        instance.fireTimer(1);
        assertThat(instance.getTextOutputs().getFirst()).contains("tracker_silent", "1767237540");
        instance.outputs.clear();
      }
      reports.subList(199, 300).forEach(instance::send);
      assertThat(instance.getTextOutputs())
          .map(DetectorExamplesTest::getAlertName)
          .containsExactly("rejected", name);
    }
  }

  @ParameterizedTest
  @CsvSource({"3760, ''", "3400, fuel_unexplained"})
  void stepAcrossTheUpgradeExplainsTheFuelOfItsDistance(int deciliters, String expectedName)
      throws Exception {
    // The step has 80 km, and passes the wraparound of the earlier layout's odometer.
    int odometerMeters = 200 * (2 * 65_536 - 100);
    Trip trip = new Trip(10).setFuel(0, 5, 4000).setFuel(5, 5, deciliters).shiftTime(5, 5, 3600);
    trip.mapInt(0, 5, ODOMETER_OFFSET, _ -> odometerMeters);
    trip.mapInt(5, 5, ODOMETER_OFFSET, _ -> odometerMeters + 80_000);
    String scriptState =
        "{\"liveSeconds\":%d,\"live\":{\"expectedDeciliters\":4000,\"odometer\":65436}}"
            .formatted(Trip.getTimeSeconds(4));
    for (boolean isScript : new boolean[] {false, true}) {
      var instance =
          new SandboxInstance(GuestBinaries.readBenchmarkGuest(FUEL_THEFT.getFileName()));
      trip.reports.subList(0, 5).forEach(instance::send);
      if (isScript) {
        instance.reset(scriptState.getBytes(UTF_8));
      }
      instance.upgrade(Examples.readDetector(FUEL_THEFT, isScript));
      trip.reports.subList(5, 10).forEach(instance::send);
      assertThat(instance.getTextOutputs().stream().map(DetectorExamplesTest::getAlertName))
          .isEqualTo(expectedName.isEmpty() ? List.of() : List.of(expectedName));
    }
  }

  @Test
  void bothFormsOrderTheAlertsOfOneReportAlike() throws Exception {
    Trip trip = new Trip(8).setFuel(0, 5, 4000).setFuel(5, 3, 3000);
    trip.mapInt(7, 1, ODOMETER_OFFSET, _ -> 0);
    for (boolean isScript : new boolean[] {false, true}) {
      assertThat(run(FUEL_THEFT, isScript, trip.reports).getTextOutputs())
          .map(DetectorExamplesTest::getAlertName)
          .containsExactly("fuel_unexplained", "clock_fault");
    }
  }
}
