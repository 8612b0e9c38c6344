package dev.pawl.bench.workload;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.bench.workload.DetectorExamplesTest.Glitch;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Compares the JavaScript detectors with those in C. {@code -Dpawl.differential.scale=N} runs N
 * trips.
 */
class DetectorScriptsTest {
  private static final int REPORT_COUNT = 12_000;

  @ParameterizedTest
  @CsvSource({
    "FUEL_THEFT, fuel_theft",
    "ROUTE_DEVIATION, route_deviation",
    "DRIVER_FATIGUE, driving_limit drowsy_steering tracker_silent"
  })
  void scriptGivesTheSameAlertsAndTimers(Detector detector, String alertNames) throws Exception {
    for (int seed = 0; seed < Integer.getInteger("pawl.differential.scale", 1); seed++) {
      var binary = new SandboxInstance(GuestBinaries.readBenchmarkGuest(detector.getFileName()));
      var script = new SandboxInstance(readScript(detector));
      for (byte[] report : createTrip(detector, new SplittableRandom(seed)).reports) {
        binary.send(report);
        script.send(report);
        assertThat(script.getTimers()).isEqualTo(binary.getTimers());
      }
      for (SandboxInstance instance : List.of(binary, script)) {
        instance.getTimers().forEach(timer -> instance.fireTimer(timer.id()));
      }
      assertThat(script.getTextOutputs()).as("seed %d", seed).isEqualTo(binary.getTextOutputs());
      assertThat(String.join("", script.getTextOutputs())).contains(alertNames.split(" ", -1));
    }
  }

  static byte[] readScript(Detector detector) throws IOException {
    var script = new ByteArrayOutputStream();
    for (String name : List.of("report", "timeline", detector.getFileName())) {
      Files.copy(Path.of("../examples/javascript", name + ".js"), script);
    }
    return script.toByteArray();
  }

  /** The first 4,000 reports have only short glitches, so that they reach the driving limit. */
  private static Trip createTrip(Detector detector, SplittableRandom random) {
    Trip trip = new Trip(REPORT_COUNT);
    for (int first = 0; first < REPORT_COUNT - 10; first += random.nextInt(1, 30)) {
      trip.addIncident(detector, first, random.nextInt(8));
    }
    for (int first = 4_000; first < trip.reports.size() - 2_100; first += random.nextInt(200)) {
      int count = random.nextInt(1, 1 << random.nextInt(1, 11));
      switch (random.nextInt(7)) {
        case 0 -> trip.reverse(first, count);
        case 1 -> trip.interleave(first, count);
        case 2 -> trip.remove(first, count);
        case 3 -> trip.park(first, count);
        case 4 -> trip.resend(first - random.nextInt(2_000), count, first);
        case 5 -> trip.setShort(first, count, TelemetryReport.SILENCE_TIMEOUT_OFFSET, 0);
        default ->
            trip.shiftTime(first, count, random.nextInt(-40_000, 40_000) >> random.nextInt(9));
      }
    }
    for (int first = 0;
        first < trip.reports.size() - 20;
        first += random.nextInt(10, first < 4_000 ? 600 : 40)) {
      Glitch.values()[random.nextInt(Glitch.values().length)].addTo(trip, first);
    }
    return trip;
  }
}
