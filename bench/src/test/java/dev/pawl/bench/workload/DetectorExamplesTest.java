package dev.pawl.bench.workload;

import static dev.pawl.bench.workload.Detector.DRIVER_FATIGUE;
import static dev.pawl.bench.workload.Detector.FUEL_THEFT;
import static dev.pawl.bench.workload.Detector.ROUTE_DEVIATION;
import static dev.pawl.bench.workload.TelemetryReport.ODOMETER_OFFSET;
import static dev.pawl.bench.workload.TelemetryReport.POSITION_OFFSET;
import static dev.pawl.bench.workload.TelemetryReport.SILENCE_TIMEOUT_OFFSET;
import static dev.pawl.bench.workload.TelemetryReport.SPEED_OFFSET;
import static dev.pawl.bench.workload.TelemetryReport.TIME_OFFSET;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pawl.protocol.PartitionRequest.Timer;
import dev.pawl.sandbox.InvalidModuleException;
import dev.pawl.sandbox.StateVersions;
import dev.pawl.sandbox.WasmRuntime;
import dev.pawl.testing.ExpectedFailure;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The example detectors under real events and glitches. Trips also check their models. */
class DetectorExamplesTest {
  private static final int REPORTS_PER_HOUR = 720;
  private static final int YEAR_SECONDS = 365 * 86_400;

  /** Each changes at most ten reports from the given one. */
  @SuppressWarnings("ImmutableEnumChecker") // The functions have no state.
  enum Glitch {
    FAR_FUTURE((trip, first) -> trip.shiftTime(first, 1, 5 * YEAR_SECONDS)),
    FAR_FUTURE_RUN((trip, first) -> trip.shiftTime(first, 10, 5 * YEAR_SECONDS)),
    HOURS_AHEAD((trip, first) -> trip.shiftTime(first, 1, 7 * 3_600)),
    MINUTES_AHEAD((trip, first) -> trip.shiftTime(first, 1, 1_203)),
    MINUTES_BEHIND((trip, first) -> trip.shiftTime(first, 1, -203)),
    MAXIMUM_TIME((trip, first) -> trip.mapInt(first, 1, TIME_OFFSET, _ -> -1)),
    ZERO_TIME((trip, first) -> trip.mapInt(first, 3, TIME_OFFSET, _ -> 0)),
    FAR_PAST_RUN((trip, first) -> trip.shiftTime(first, 10, -20 * YEAR_SECONDS)),
    FUTURE_THEN_PAST(
        (trip, first) ->
            trip.shiftTime(first, 1, YEAR_SECONDS).shiftTime(first + 1, 1, -YEAR_SECONDS)),
    REPEATED((trip, first) -> trip.repeat(first, 10)),
    SWAPPED((trip, first) -> trip.reverse(first, 2)),
    NEWEST_FIRST((trip, first) -> trip.reverse(first, 10)),
    NO_FIX((trip, first) -> trip.setPosition(first, 10, 0, 0)),
    POSITION_OUT_OF_RANGE((trip, first) -> trip.setPosition(first, 10, Integer.MAX_VALUE, -1)),
    POSITION_JUMP(
        (trip, first) -> trip.mapInt(first, 2, POSITION_OFFSET, latitude -> latitude + 900_000)),
    ODOMETER_ZERO((trip, first) -> trip.mapInt(first, 10, ODOMETER_OFFSET, _ -> 0)),
    ODOMETER_SPIKE(
        (trip, first) -> trip.mapInt(first, 1, ODOMETER_OFFSET, meters -> meters + 900_000)),
    FUEL_ZERO((trip, first) -> trip.setFuel(first, 1, 0)),
    FUEL_ZERO_RUN((trip, first) -> trip.setFuel(first, 10, 0)),
    FUEL_NOT_AVAILABLE((trip, first) -> trip.setFuel(first, 10, 0xffff)),
    FUEL_SPIKE_DOWN((trip, first) -> trip.setFuel(first, 2, 700)),
    FUEL_SPIKE_UP((trip, first) -> trip.setFuel(first, 2, 4_000)),
    SLOSHING((trip, first) -> trip.setFuel(first, 6, 1_800).setFuel(first + 2, 2, 2_250));

    private final BiConsumer<Trip, Integer> change;

    Glitch(BiConsumer<Trip, Integer> change) {
      this.change = change;
    }

    Trip addTo(Trip trip, int first) {
      change.accept(trip, first);
      return trip;
    }
  }

  private static SandboxInstance run(Detector detector, Trip trip) throws InvalidModuleException {
    var instance = new SandboxInstance(GuestBinaries.readBenchmarkGuest(detector.getFileName()));
    trip.reports.forEach(instance::send);
    return instance;
  }

  private static List<String> getAlerts(Detector detector, Trip trip)
      throws InvalidModuleException {
    SandboxInstance instance = run(detector, trip);
    if (detector == DRIVER_FATIGUE) {
      // createModel returns that of the benchmark's own guest, which WorkloadTest checks.
      assertThat(
              trip.reports.stream().map(new FatigueSpansModel()::detect).filter(Objects::nonNull))
          .as("the model's alerts")
          .containsExactlyElementsOf(instance.getTextOutputs());
      return instance.getTextOutputs();
    }
    DetectorModel model = detector.createModel();
    assertThat(trip.reports.stream().map(model::detect).filter(Objects::nonNull))
        .as("the model's alerts")
        .containsExactlyElementsOf(instance.getTextOutputs());
    var state = ByteBuffer.allocate(DetectorModel.STATE_SIZE).order(ByteOrder.LITTLE_ENDIAN);
    model.writeState(state);
    assertThat(state.array()).as("the model's state").isEqualTo(instance.getState());
    return instance.getTextOutputs();
  }

  private static List<String> getAlertsOfBothForms(Detector detector, Trip trip) throws Exception {
    var script = new SandboxInstance(DetectorScriptsTest.readScript(detector));
    trip.reports.forEach(script::send);
    assertThat(script.getTextOutputs()).isEqualTo(getAlerts(detector, trip));
    return script.getTextOutputs();
  }

  private static void assertOneAlert(Detector detector, Trip trip, String... expectedParts)
      throws InvalidModuleException {
    assertThat(getAlerts(detector, trip))
        .as(detector.name())
        .singleElement()
        .asString()
        .contains(expectedParts);
  }

  /** Returns a part of the alert of an incident that starts at {@code ordinal}. */
  private static String formatAlertTime(Detector detector, int ordinal) {
    return "\"device_time\":"
        + Trip.getTimeSeconds(ordinal + detector.getIncidentReportCount() - 1);
  }

  @ParameterizedTest
  @EnumSource
  void alertsOnItsOwnIncidentOnly(Detector detector) throws Exception {
    Trip trip = new Trip(50);
    for (Detector incident : Detector.values()) {
      trip.addIncident(incident, 10 + 10 * incident.ordinal(), 5);
    }
    assertOneAlert(detector, trip, formatAlertTime(detector, 10 + 10 * detector.ordinal()));
  }

  @ParameterizedTest
  @EnumSource
  void glitchRaisesNoAlert(Glitch glitch) throws Exception {
    for (Detector detector : Detector.values()) {
      for (int first : new int[] {0, 1, 2, 20}) {
        assertThat(getAlerts(detector, glitch.addTo(new Trip(50), first)))
            .as("%s at %d", detector, first)
            .isEmpty();
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {3_600, 3_603})
  void reachingTheTimeOfAnEarlierGlitchRaisesNoAlert(int secondsAhead) throws Exception {
    Trip trip = createHighwayTrip(REPORTS_PER_HOUR + 50);
    assertThat(getAlerts(FUEL_THEFT, trip.shiftTime(20, 1, secondsAhead))).isEmpty();
  }

  /** Returns a trip at 90 km/h and 32 liters per 100 km. */
  private static Trip createHighwayTrip(int reportCount) {
    Trip trip = new Trip(reportCount);
    for (int ordinal = 0; ordinal < reportCount; ordinal++) {
      int odometerMeters = 125 * ordinal;
      trip.mapInt(ordinal, 1, ODOMETER_OFFSET, _ -> odometerMeters)
          .setFuel(ordinal, 1, 4_000 - ordinal * 2 / 5);
    }
    return trip;
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 300, 700})
  void gapThatSpansTheTimeOfAnEarlierGlitchRaisesNoAlert(int countBeforeGap) throws Exception {
    for (int glitchCount : new int[] {1, 2, 10}) {
      for (int countAfterGlitchTime : new int[] {1, 4, 20, 130}) {
        int gapStart = 20 + glitchCount + countBeforeGap;
        int gapEnd = 20 + glitchCount + REPORTS_PER_HOUR + countAfterGlitchTime;
        Trip trip = createHighwayTrip(gapEnd + 20).shiftTime(20, glitchCount, 3_600);
        assertThat(getAlerts(FUEL_THEFT, trip.remove(gapStart, gapEnd - gapStart)))
            .as("glitchCount %d, gapEnd %d", glitchCount, gapEnd)
            .isEmpty();
      }
    }
  }

  @Test
  void wrongTimeThenGapAndResendRaiseNoTheftAlert() throws Exception {
    for (int seed = 0; seed < 1_500; seed++) {
      var random = new SplittableRandom(seed);
      int glitchCount = random.nextInt(1, 1 << random.nextInt(1, 9));
      int seconds = random.nextInt(-4_000, 4_000);
      int gapStart = 20 + glitchCount + random.nextInt(1 << random.nextInt(9));
      int gapCount = random.nextInt(1_000);
      Trip trip = createHighwayTrip(gapStart + gapCount + 400).shiftTime(20, glitchCount, seconds);
      trip.remove(gapStart, gapCount).resend(random.nextInt(300), 100, gapStart + 380);
      assertThat(getAlerts(FUEL_THEFT, trip)).as("seed %d", seed).isEmpty();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {8, 9, 10, 11, 12, 13})
  void odometerThatRecoversAtTheStartOfATheftDoesNotHideIt(int first) throws Exception {
    Trip dropout = new Trip(50).addIncident(FUEL_THEFT, 20, 30);
    assertOneAlert(FUEL_THEFT, Glitch.ODOMETER_ZERO.addTo(dropout, first), "alert");

    Trip stuck = new Trip(50).addIncident(FUEL_THEFT, 20, 30);
    int stuckMeters = GuestMath.getInt(stuck.reports.get(first), ODOMETER_OFFSET);
    assertOneAlert(FUEL_THEFT, stuck.mapInt(first, 10, ODOMETER_OFFSET, _ -> stuckMeters), "alert");
  }

  @Test
  void idlingThroughTheTimeOfAnEarlierGlitchRaisesNoAlert() throws Exception {
    int count = 4 * REPORTS_PER_HOUR + 100;
    Trip trip = new Trip(count).park(0, count).shiftTime(20, 10, 4 * 3_600);
    for (int ordinal = 0; ordinal < count; ordinal++) {
      trip.setFuel(ordinal, 1, 2_000 - ordinal / 20);
    }
    assertThat(getAlerts(FUEL_THEFT, trip.remove(40, 4 * REPORTS_PER_HOUR))).isEmpty();
  }

  @Test
  void odometerResetDoesNotHideTheft() throws Exception {
    for (int meters = 1_000_000; meters < 20_000_000; meters += 3_000_000) {
      int metersBeforeReset = meters;
      Trip trip = new Trip(50).addIncident(FUEL_THEFT, 20, 30);
      trip.mapInt(0, 20, ODOMETER_OFFSET, _ -> metersBeforeReset);
      assertOneAlert(FUEL_THEFT, trip.mapInt(20, 30, ODOMETER_OFFSET, _ -> 0), "alert");
    }
  }

  @ParameterizedTest
  @EnumSource
  void incidentThatIsResentAnHourLaterAlertsOnce(Detector detector) throws Exception {
    for (int first : new int[] {0, 10}) {
      Trip trip = new Trip(1_000).addIncident(detector, 30, 10).resend(first, 200, 900);
      assertOneAlert(detector, trip, formatAlertTime(detector, 30));
      assertOneAlert(detector, trip.reverse(900, 200), formatAlertTime(detector, 30));
    }
  }

  @Test
  void theftThatIsResentWhileParkedAlertsOnce() throws Exception {
    Trip trip = new Trip(1_000).addIncident(FUEL_THEFT, 30, 970).park(0, 1_000);
    assertOneAlert(FUEL_THEFT, trip.resend(10, 200, 900), formatAlertTime(FUEL_THEFT, 30));
  }

  @Test
  void theftInLongGapAlertsOnceWhenItsBacklogFollows() throws Exception {
    for (int first : new int[] {9, 100, 309}) {
      Trip trip = new Trip(400).addIncident(FUEL_THEFT, first, 400 - first);
      assertOneAlert(FUEL_THEFT, trip.resend(10, 300, 320).remove(10, 300), "alert");
    }
  }

  @ParameterizedTest
  @EnumSource
  void incidentAlertsBeforeClockThatWasSetBackCatchesUp(Detector detector) throws Exception {
    for (int seconds : new int[] {-100, -303, -590}) {
      Trip trip = new Trip(300).addIncident(detector, 205, 5).shiftTime(200, 100, seconds);
      assertOneAlert(detector, trip, "alert");
    }
  }

  @ParameterizedTest
  @EnumSource
  void incidentAfterGlitchAlerts(Glitch glitch) throws Exception {
    for (Detector detector : Detector.values()) {
      for (int first : new int[] {0, 10}) {
        Trip trip = glitch.addTo(new Trip(50).addIncident(detector, 21, 10), first);
        assertOneAlert(detector, trip, formatAlertTime(detector, 21));
      }
    }
  }

  @ParameterizedTest
  @EnumSource(
      names = {"FAR_FUTURE", "HOURS_AHEAD", "ZERO_TIME", "ODOMETER_SPIKE", "FUEL_ZERO", "SWAPPED"})
  void glitchAtTheStartOfAnIncidentDoesNotHideIt(Glitch glitch) throws Exception {
    for (Detector detector : List.of(FUEL_THEFT, ROUTE_DEVIATION)) {
      for (int first = 19; first <= 22; first++) {
        assertOneAlert(
            detector, glitch.addTo(new Trip(50).addIncident(detector, 20, 30), first), "alert");
      }
    }
  }

  @ParameterizedTest
  @EnumSource
  void glitchDuringDeviationDoesNotRepeatItsAlert(Glitch glitch) throws Exception {
    assertOneAlert(
        ROUTE_DEVIATION,
        glitch.addTo(new Trip(60).addIncident(ROUTE_DEVIATION, 10, 50), 20),
        "alert");
  }

  @ParameterizedTest
  @EnumSource
  void glitchDoesNotChangeDrivingTime(Glitch glitch) throws Exception {
    Trip trip = new Trip(5 * REPORTS_PER_HOUR);
    List<String> expected = getAlerts(DRIVER_FATIGUE, trip);
    assertThat(getAlerts(DRIVER_FATIGUE, glitch.addTo(trip, 3 * REPORTS_PER_HOUR)))
        .hasSize(1)
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(ints = {-20 * YEAR_SECONDS, -3_600, -100, 3_600, 5 * YEAR_SECONDS})
  void followsClockThatChangesForGood(int seconds) throws Exception {
    for (Detector detector : Detector.values()) {
      assertOneAlert(
          detector,
          new Trip(100).addIncident(detector, 60, 10).shiftTime(20, 80, seconds),
          "alert");
    }
  }

  @ParameterizedTest
  @EnumSource
  void repeatedReportsDoNotRepeatAnAlert(Detector detector) throws Exception {
    assertOneAlert(detector, new Trip(60).addIncident(detector, 20, 5).repeat(10, 30), "alert");
    assertOneAlert(
        detector,
        new Trip(80).addIncident(detector, 30, 5).reverse(10, 50).repeat(10, 50),
        "alert");
  }

  @ParameterizedTest
  @EnumSource
  void findsOneIncidentInBacklogInAnyOrder(Detector detector) throws Exception {
    for (Trip trip :
        List.of(
            new Trip(600).addIncident(detector, 100, 10).reverse(10, 250),
            new Trip(600).addIncident(detector, 100, 10).reverse(10, 250).interleave(10, 250),
            new Trip(600).addIncident(detector, 100, 10).interleave(10, 250))) {
      assertOneAlert(detector, trip, "alert");
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"FUEL_THEFT", "ROUTE_DEVIATION"})
  void reportsIncidentThatOutlastsAnOutageOnce(Detector detector) throws Exception {
    assertOneAlert(detector, new Trip(99).addIncident(detector, 30, 69).remove(10, 40), "alert");
    assertOneAlert(detector, new Trip(99).addIncident(detector, 30, 69).reverse(10, 40), "alert");
    assertOneAlert(
        detector,
        new Trip(99).addIncident(detector, 30, 69).reverse(10, 40).interleave(10, 40),
        "alert");
  }

  @ParameterizedTest
  @EnumSource
  void modelMatchesUnderRandomGlitches(Detector detector) throws Exception {
    var random = new SplittableRandom(1);
    Trip trip = new Trip(20_000);
    for (int first = 0; first < 19_000; first += random.nextInt(1, 30)) {
      trip.addIncident(detector, first, random.nextInt(8));
    }
    for (int first = 0; first < 19_000; first += random.nextInt(1, 30)) {
      Glitch.values()[random.nextInt(Glitch.values().length)].addTo(trip, first);
    }
    assertThat(getAlerts(detector, trip)).isNotEmpty();
  }

  @ParameterizedTest
  @EnumSource
  void refusesShortPayload(Detector detector) throws Exception {
    SandboxInstance instance = run(detector, new Trip(0));
    assertThatThrownBy(() -> instance.send(new byte[111])).hasMessageContaining("112 bytes");
  }

  @Test
  void reportsTheStolenAmountAfterRefill() throws Exception {
    Trip trip =
        new Trip(30).park(0, 30).setFuel(0, 10, 500).setFuel(10, 3, 6_000).setFuel(13, 17, 1_000);
    assertThat(getAlerts(FUEL_THEFT, trip))
        .containsExactly(
            DetectorModel.formatAlert(
                "fuel_theft", Trip.getTimeSeconds(15), "missing_liters", 500));
  }

  @Test
  void reportsSlowSiphonAndTankThatStaysEmpty() throws Exception {
    Trip trip = new Trip(60).park(0, 60).setFuel(0, 10, 2_000);
    for (int ordinal = 10; ordinal < 60; ordinal++) {
      trip.setFuel(ordinal, 1, Math.max(2_000 - 5 * (ordinal - 10), 1_850));
    }
    assertOneAlert(FUEL_THEFT, trip, "\"missing_liters\":10");
    assertOneAlert(FUEL_THEFT, new Trip(60).setFuel(10, 50, 0), "fuel_theft");
  }

  @Test
  void normalUseIsNoTheftWhateverTheOdometerDoesDuringAnOutage() throws Exception {
    int lastMeters = GuestMath.getInt(new Trip(100).reports.getLast(), ODOMETER_OFFSET);
    // Unchanged, reset to 0, and rolled over.
    for (int[] shifts :
        new int[][] {{0, 0}, {0, -lastMeters - 100_000}, {-lastMeters - 500, -lastMeters - 500}}) {
      Trip trip = new Trip(3_000);
      for (int ordinal = 0; ordinal < 3_000; ordinal++) {
        int shift = shifts[ordinal < 100 ? 0 : 1];
        trip.setFuel(ordinal, 1, 2_000 - ordinal / 4)
            .mapInt(ordinal, 1, ODOMETER_OFFSET, meters -> meters + shift);
      }
      assertThat(getAlerts(FUEL_THEFT, trip.remove(100, 2_000))).isEmpty();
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

  @Test
  void reportsDrivingLimitOnceInEitherOrder() throws Exception {
    int count = 5 * REPORTS_PER_HOUR;
    for (Trip trip :
        List.of(
            new Trip(count),
            new Trip(count).reverse(0, count),
            new Trip(count).reverse(2_000, 1_500))) {
      assertOneAlert(DRIVER_FATIGUE, trip, "driving_limit");
    }
    assertOneAlert(DRIVER_FATIGUE, new Trip(count), "\"minutes\":270");
  }

  @Test
  void breakResetsDrivingTime() throws Exception {
    int first = 3 * REPORTS_PER_HOUR;
    Trip trip = new Trip(7 * REPORTS_PER_HOUR).park(first, REPORTS_PER_HOUR);
    trip.setShort(first + 300, 1, SPEED_OFFSET, 0xffff).shiftTime(first - 1, 1, 1_800);
    assertThat(getAlerts(DRIVER_FATIGUE, trip)).isEmpty();
    assertThat(getAlerts(DRIVER_FATIGUE, trip.remove(first, REPORTS_PER_HOUR))).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"43, 1", "45, 0", "47, 0"})
  void breakCountsFrom45MinutesAtAnyStartTime(int breakMinutes, int expectedCount)
      throws Exception {
    for (int offsetSeconds = 0; offsetSeconds < 450; offsetSeconds += 150) {
      Trip trip = new Trip(6 * REPORTS_PER_HOUR).sampleReports(12);
      trip.shiftTime(0, 360, offsetSeconds)
          .park(240, breakMinutes)
          .setShort(250, 1, SPEED_OFFSET, 9);
      assertThat(getAlertsOfBothForms(DRIVER_FATIGUE, trip)).hasSize(expectedCount);
      assertThat(getAlerts(DRIVER_FATIGUE, trip.remove(240, breakMinutes))).hasSize(expectedCount);
    }
  }

  @ParameterizedTest
  @CsvSource({"2, 42, 1", "5, 35, 1", "10, 30, 1", "15, 30, 1", "5, 45, 0", "15, 45, 0"})
  void silenceBetweenInfrequentReportsIsABreakFrom45Minutes(
      int intervalMinutes, int silenceMinutes, int expectedCount) throws Exception {
    Trip trip = new Trip(8 * REPORTS_PER_HOUR).sampleReports(12 * intervalMinutes);
    trip.remove(240 / intervalMinutes + 1, silenceMinutes / intervalMinutes - 1);
    assertThat(getAlertsOfBothForms(DRIVER_FATIGUE, trip)).hasSize(expectedCount);
    assertThat(getAlertsOfBothForms(DRIVER_FATIGUE, trip.reverse(0, trip.reports.size())))
        .hasSize(expectedCount);
  }

  @ParameterizedTest
  @CsvSource({"150, 1, 7200", "150, 1, 7207", "150, 3, 7200", "150, 3, 7207", "330, 1, -3593"})
  void wrongTimeInsideABreakDoesNotEndIt(int firstMinute, int count, int offsetSeconds)
      throws Exception {
    for (int intervalSeconds : new int[] {90, 120, 300}) {
      Trip trip = new Trip(6 * REPORTS_PER_HOUR).park(4 * REPORTS_PER_HOUR, REPORTS_PER_HOUR);
      trip.sampleReports(intervalSeconds / 5)
          .shiftTime(firstMinute * 60 / intervalSeconds, count, offsetSeconds);
      assertThat(getAlertsOfBothForms(DRIVER_FATIGUE, trip))
          .as("intervalSeconds %d", intervalSeconds)
          .isEmpty();
    }
  }

  @Test
  void consecutiveWrongTimesInsideAReportedBreakDoNotEndIt() throws Exception {
    Trip trip = new Trip(7 * REPORTS_PER_HOUR).sampleReports(12).park(228, 55);
    assertThat(getAlerts(DRIVER_FATIGUE, trip.shiftTime(130, 3, 7_207))).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"1, 6703", "1, 6797", "2, 6703", "3, 6797"})
  void wrongTimesBeforeAShortBreakDoNotLengthenIt(int count, int offsetSeconds) throws Exception {
    Trip trip = new Trip(6 * REPORTS_PER_HOUR).sampleReports(6).park(360, 60);
    assertThat(getAlertsOfBothForms(DRIVER_FATIGUE, trip.shiftTime(100, count, offsetSeconds)))
        .hasSize(1);
  }

  @Test
  void wrongTimesAtTheStartOfAShortBreakDoNotLengthenIt() throws Exception {
    Trip trip = new Trip(6 * REPORTS_PER_HOUR).sampleReports(6).park(360, 60);
    assertThat(getAlertsOfBothForms(DRIVER_FATIGUE, trip.shiftTime(451, 3, -2_774)))
        .as("alerts of the trip")
        .hasSize(1);
  }

  @Test
  @ExpectedFailure(value = "fatigue-edge", message = "alerts with wrong times")
  void wrongTimesFromJustBeforeASilentBreakDoNotEndIt() throws Exception {
    Trip trip = new Trip(7 * REPORTS_PER_HOUR).sampleReports(6).remove(480, 110);
    assertThat(getAlerts(DRIVER_FATIGUE, trip)).isEmpty();

    assertThat(getAlerts(DRIVER_FATIGUE, trip.shiftTime(478, 2, 1_500)))
        .as("alerts with wrong times")
        .isEmpty();
  }

  @Test
  void consecutiveWrongTimesInsideASilentBreakDoNotEndIt() throws Exception {
    Trip trip = new Trip(6 * REPORTS_PER_HOUR).sampleReports(12).shiftTime(150, 2, 7_200);
    assertThat(getAlerts(DRIVER_FATIGUE, trip.remove(240, 60))).isEmpty();
  }

  @Test
  void lateReportKeepsAShortDriveBetweenTwoStops() throws Exception {
    Trip trip = new Trip(8 * REPORTS_PER_HOUR).sampleReports(24).park(121, 14).park(136, 14);
    assertThat(getAlerts(DRIVER_FATIGUE, trip)).hasSize(1);

    assertThat(getAlerts(DRIVER_FATIGUE, trip.reverse(134, 2)))
        .as("alerts with a late report")
        .hasSize(1);
  }

  @Test
  void stopsDoNotCountAsDrivingTime() throws Exception {
    Trip trip = new Trip(10 * REPORTS_PER_HOUR).sampleReports(12);
    for (int minute = 0; minute < 10 * 60; minute += 20) {
      trip.park(minute + 9, 11);
    }
    // The report after the 270th minute of driving is at minute 589, and the next confirms its
    // time.
    assertThat(getAlertsOfBothForms(DRIVER_FATIGUE, trip))
        .containsExactly(
            DetectorModel.formatAlert(
                "driving_limit", Trip.getTimeSeconds(590 * 12), "minutes", 270));
  }

  @ParameterizedTest
  @ValueSource(ints = {10, 15})
  void infrequentReportsReachTheDrivingLimitOfEachDay(int intervalMinutes) throws Exception {
    Trip trip = new Trip(30 * REPORTS_PER_HOUR).park(6 * REPORTS_PER_HOUR, 18 * REPORTS_PER_HOUR);
    assertThat(getAlertsOfBothForms(DRIVER_FATIGUE, trip.sampleReports(12 * intervalMinutes)))
        .hasSize(2)
        .allMatch(alert -> alert.endsWith("\"minutes\":270}"));
  }

  @Test
  void spansHaveTheirOwnLayout() throws Exception {
    byte[] wasm = GuestBinaries.readBenchmarkGuest(DRIVER_FATIGUE.getFileName());
    assertThat(new WasmRuntime().load(wasm).getStateVersions()).isEqualTo(new StateVersions(2, 1));
  }

  @Test
  void fullListOfSpansDropsItsOldest() throws Exception {
    Trip trip = new Trip(9 * REPORTS_PER_HOUR).park(3 * REPORTS_PER_HOUR, REPORTS_PER_HOUR);
    for (int index = 0; index < 3 * REPORTS_PER_HOUR; index += 3) {
      trip.park(index, 1);
    }
    SandboxInstance instance = run(DRIVER_FATIGUE, trip);
    assertThat(instance.getState()).hasSize(16 + 20 * 1_024);
    assertThat(instance.getTextOutputs()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 5})
  void orderOfReportsAndOdometerGlitchesDoNotChangeTheAlertCount(int intervalMinutes)
      throws Exception {
    for (int seed = 0; seed < 100; seed++) {
      var random = new SplittableRandom(seed);
      int firstStop = 240 / intervalMinutes;
      int stopCount = 30 / intervalMinutes;
      int driveCount = random.nextBoolean() ? 0 : Math.ceilDiv(2, intervalMinutes);
      Trip trip = new Trip(8 * REPORTS_PER_HOUR).sampleReports(12 * intervalMinutes);
      trip.park(firstStop, stopCount).park(firstStop + stopCount + driveCount, stopCount);
      int count = random.nextInt(2, 15);
      int first = firstStop + stopCount - random.nextInt(count);
      switch (random.nextInt(4)) {
        case 0 -> trip.reverse(first, count);
        case 1 -> trip.interleave(first, count);
        case 2 -> Collections.shuffle(trip.reports.subList(first, first + count), random);
        default -> trip.mapInt(first, 2, ODOMETER_OFFSET, meters -> count % 2 * (meters + 900_000));
      }
      assertThat(getAlerts(DRIVER_FATIGUE, trip))
          .as("seed %d", seed)
          .hasSize(driveCount == 0 ? 0 : 1);
    }
  }

  @ParameterizedTest
  @CsvSource({"150, 7207", "330, -3593"})
  void consecutiveWrongTimesDoNotEndABreakThatIsAheadOrOver(int firstMinute, int offsetSeconds)
      throws Exception {
    Trip trip = new Trip(6 * REPORTS_PER_HOUR).sampleReports(24).park(120, 30);
    trip.shiftTime(firstMinute / 2, 3, offsetSeconds);
    assertThat(getAlertsOfBothForms(DRIVER_FATIGUE, trip)).isEmpty();
    assertThat(getAlertsOfBothForms(DRIVER_FATIGUE, trip.remove(120, 30))).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"0, 59, 0", "28800, 59, 0", "0, 80, 1", "28800, 80, 1"})
  void levelOfZeroIsBelievedOnlyAfterAMinute(int gapSeconds, int zeroSeconds, int expectedCount)
      throws Exception {
    Trip trip = new Trip(120).park(0, 120);
    for (int index = 0; index < 120; index++) {
      trip.shiftTime(index, 1, -4 * index);
    }
    trip.shiftTime(20, 100, gapSeconds).setFuel(20, zeroSeconds, 0);
    assertThat(getAlertsOfBothForms(FUEL_THEFT, trip)).hasSize(expectedCount);
  }

  @ParameterizedTest
  @CsvSource({"2500, 90, 0", "0, 90, 0", "0, 0, 0", "2500, 0, 1"})
  void unchangedOdometerAcrossAGapIsBelievedOnlyWhileParked(
      int odometerMeters, int speedKph, int expectedCount) throws Exception {
    Trip trip = createHighwayTrip(2 * REPORTS_PER_HOUR + 50).remove(25, 2 * REPORTS_PER_HOUR);
    trip.mapInt(20, 20, ODOMETER_OFFSET, _ -> odometerMeters)
        .setShort(20, 20, SPEED_OFFSET, speedKph);
    assertThat(getAlertsOfBothForms(FUEL_THEFT, trip)).hasSize(expectedCount);
  }

  @Test
  @ExpectedFailure(value = "user/12", message = "alerts with a stuck odometer")
  void odometerThatSticksAcrossAGapThatEndsParkedRaisesNoAlert() throws Exception {
    Trip trip = createHighwayTrip(2 * REPORTS_PER_HOUR + 50).remove(25, 2 * REPORTS_PER_HOUR);
    trip.mapInt(20, 30, ODOMETER_OFFSET, _ -> 2_500).setShort(25, 25, SPEED_OFFSET, 0);
    assertThat(getAlerts(FUEL_THEFT, trip)).as("alerts with a stuck odometer").isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"30000, -1400000000", "30000, 150000000", "8640000, 0"})
  void normalUseAcrossATimeStepOfMonthsRaisesNoAlert(int gapSeconds, int offsetSeconds)
      throws Exception {
    Trip trip = new Trip(240).sampleReports(12).park(0, 20);
    trip.setFuel(0, 10, 3_000).setFuel(10, 10, 2_800);
    trip.shiftTime(10, 10, gapSeconds).shiftTime(10, 1, offsetSeconds);
    assertThat(getAlertsOfBothForms(FUEL_THEFT, trip)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {-20 * YEAR_SECONDS, -86_400, 5 * YEAR_SECONDS})
  @ExpectedFailure(value = "missed-thefts", message = "Expected size: 1 but was: 0")
  void clockChangeBetweenInfrequentReportsDoesNotHideTheft(int seconds) throws Exception {
    for (int count : new int[] {2, 5, 20}) {
      Trip trip = new Trip(40 * 60).addIncident(FUEL_THEFT, 20 * 60, 20 * 60).sampleReports(60);
      assertThat(getAlertsOfBothForms(FUEL_THEFT, trip.shiftTime(20, count, seconds))).hasSize(1);
    }
  }

  @Test
  void timerReportsSilentTracker() throws Exception {
    SandboxInstance instance =
        run(DRIVER_FATIGUE, new Trip(1).setShort(0, 1, SILENCE_TIMEOUT_OFFSET, 30));
    assertThat(instance.getTimers())
        .containsExactly(new Timer(1, SandboxInstance.NOW_MILLIS + 30_000));
    instance.fireTimer(1);
    assertThat(instance.getTextOutputs())
        .containsExactly(
            "{\"alert\":\"tracker_silent\",\"device_time\":1767225600,\"silent_seconds\":30}");
  }

  @ParameterizedTest
  @EnumSource
  void trackerThatSwitchesOffIsNotSilent(Glitch glitch) throws Exception {
    for (int first : new int[] {0, 10}) {
      Trip trip = glitch.addTo(new Trip(30).setShort(29, 1, SILENCE_TIMEOUT_OFFSET, 0), first);
      assertThat(run(DRIVER_FATIGUE, trip).getTimers()).as("glitch at %d", first).isEmpty();
      assertThat(run(DRIVER_FATIGUE, trip.park(0, 30)).getTimers()).as("parked").isEmpty();
    }
  }
}
