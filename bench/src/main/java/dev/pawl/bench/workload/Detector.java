package dev.pawl.bench.workload;

import java.util.Locale;

/** The three detectors of the benchmark and the demo. */
public enum Detector {
  FUEL_THEFT,
  DRIVER_FATIGUE,
  ROUTE_DEVIATION;

  /** Returns the base name of the detector's files, such as {@code fuel_theft}. */
  public String getFileName() {
    return name().toLowerCase(Locale.ROOT);
  }

  /** Returns how many consecutive reports must show an incident. The last of them has the alert. */
  public int getIncidentReportCount() {
    return this == DRIVER_FATIGUE ? 1 : TimelineModel.CONFIRMATION_COUNT;
  }

  DetectorModel createModel() {
    return switch (this) {
      case FUEL_THEFT -> new FuelTheftModel();
      case DRIVER_FATIGUE -> new DriverFatigueModel();
      case ROUTE_DEVIATION -> new RouteDeviationModel();
    };
  }
}
