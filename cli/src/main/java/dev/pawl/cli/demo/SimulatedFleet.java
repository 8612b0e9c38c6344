package dev.pawl.cli.demo;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.pawl.bench.workload.Detector;
import dev.pawl.bench.workload.GuestBinaries;
import dev.pawl.bench.workload.TelemetryReport;
import dev.pawl.sandbox.WatCompiler;
import dev.pawl.sandbox.api.InvalidModuleException;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/** The demo's modules and input. In each round, every vehicle sends one report. Stateless. */
final class SimulatedFleet {
  static final int VEHICLE_COUNT = 1_000;

  private static final int ROUNDS_PER_INCIDENT = 3;

  /** A theft comes last, because its detector must first learn the fuel level. */
  private static final List<Detector> INCIDENTS =
      List.of(Detector.DRIVER_FATIGUE, Detector.ROUTE_DEVIATION, Detector.FUEL_THEFT);

  /** One message. */
  record Report(String key, byte[] payload) {}

  private SimulatedFleet() {}

  /** Returns the binaries of the detectors and of {@code report_digest}, by module name. */
  static Map<String, byte[]> readModules() throws IOException, InvalidModuleException {
    Map<String, byte[]> modules = new LinkedHashMap<>();
    for (Detector detector : Detector.values()) {
      modules.put(detector.getFileName(), GuestBinaries.readBenchmarkGuest(detector.getFileName()));
    }
    try (InputStream text =
        requireNonNull(SimulatedFleet.class.getResourceAsStream("report_digest.wat"))) {
      modules.put("report_digest", WatCompiler.compile(new String(text.readAllBytes(), UTF_8)));
    }
    return modules;
  }

  /** Returns a round's reports. In every three rounds, one vehicle has an incident. */
  static List<Report> createReports(int round) {
    int incidentIndex = round / ROUNDS_PER_INCIDENT;
    Detector incident = INCIDENTS.get(incidentIndex % INCIDENTS.size());
    boolean hasIncident = round % ROUNDS_PER_INCIDENT < incident.getIncidentReportCount();
    int incidentVehicle =
        hasIncident ? new SplittableRandom(incidentIndex).nextInt(VEHICLE_COUNT) : -1;
    List<Report> reports = new ArrayList<>();
    for (int vehicle = 0; vehicle < VEHICLE_COUNT; vehicle++) {
      byte[] payload = new byte[TelemetryReport.SIZE];
      long seed = new SplittableRandom(vehicle).nextLong();
      TelemetryReport.write(seed, round, vehicle == incidentVehicle ? incident : null, payload);
      reports.add(new Report("truck-" + vehicle, payload));
    }
    return reports;
  }
}
