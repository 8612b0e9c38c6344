package dev.pawl.bench.workload;

import static dev.pawl.bench.workload.GuestMath.getRandom;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The {@code fleet} workload and its variants.
 *
 * <p>Every hundredth report of a vehicle completes an incident for one of its detectors.
 */
final class FleetWorkload extends VehicleWorkload {
  private static final List<Detector> DETECTORS = List.of(Detector.values());

  private final boolean isFanout;
  private final boolean rewritesState;
  private final boolean hasDepots;

  FleetWorkload(WorkloadKind kind, long seed, int keyCount, int tenantCount) {
    super(seed, keyCount, tenantCount);
    this.isFanout = kind == WorkloadKind.FANOUT;
    this.rewritesState = kind == WorkloadKind.REWRITE;
    this.hasDepots = kind == WorkloadKind.PIPELINE;
  }

  @Override
  public boolean hasDepots() {
    return hasDepots;
  }

  @Override
  public List<String> getModuleNames() {
    return isFanout ? List.of("fuel", "fatigue", "route") : List.of("detector");
  }

  private Detector getDetector(int tenant, int moduleIndex) {
    return DETECTORS.get(isFanout ? moduleIndex : tenant % DETECTORS.size());
  }

  @Override
  public byte[] createModule(int tenant, int moduleIndex) {
    boolean hasRustLayout = tenant / DETECTORS.size() % 3 == 0;
    String name =
        (hasDepots ? "pipeline_" : "fleet_")
            + getDetector(tenant, moduleIndex).getFileName()
            + (hasRustLayout ? "_17_pages" : "");
    return getProgram(tenant).linkInto(GuestBinaries.readBenchmarkGuest(name));
  }

  @Override
  public int getMaxPayloadSize() {
    return FleetPayload.SIZE;
  }

  @Override
  public int writePayload(int key, int ordinal, long sendTime, byte[] payload) {
    long vehicleSeed = getVehicleSeed(key);
    TelemetryReport.write(vehicleSeed, ordinal, findIncident(key, vehicleSeed, ordinal), payload);
    FleetPayload.seal(
        payload,
        sendTime,
        getStateSize(vehicleSeed),
        rewritesState,
        getRandom(vehicleSeed, ordinal));
    return getMaxPayloadSize();
  }

  private @Nullable Detector findIncident(int key, long vehicleSeed, int ordinal) {
    long phase = (vehicleSeed >>> 1) + ordinal;
    int detectorIndex = (int) (phase / REPORTS_PER_INCIDENT % DETECTORS.size());
    Detector detector = getDetector(getTenant(key), detectorIndex);
    long remainingCount = REPORTS_PER_INCIDENT - phase % REPORTS_PER_INCIDENT;
    return ordinal > 0 && remainingCount <= detector.getIncidentReportCount() ? detector : null;
  }

  private static int getStateSize(long vehicleSeed) {
    long percentile = (getRandom(vehicleSeed, -2) >>> 1) % 100;
    return percentile < 90 ? 64 : percentile < 99 ? 4_096 : 65_536;
  }

  @Override
  public InstanceModel createModel(int key, int moduleIndex) {
    int tenant = getTenant(key);
    return new FleetModel(getDetector(tenant, moduleIndex), getProgram(tenant));
  }
}
