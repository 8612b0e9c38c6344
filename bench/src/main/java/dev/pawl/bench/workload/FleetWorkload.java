package dev.pawl.bench.workload;

import static dev.pawl.bench.workload.GuestMath.getRandom;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The {@code fleet} workload and its variants.
 *
 * <p>Tenant N owns a range of keys whose size is proportional to 1 / (N + 1). Every hundredth
 * report of a vehicle completes an incident for one of its detectors.
 */
final class FleetWorkload implements Workload {
  private static final List<Detector> DETECTORS = List.of(Detector.values());
  private static final int REPORTS_PER_INCIDENT = 100;

  private final long seed;
  private final boolean isFanout;
  private final boolean rewritesState;

  private final short[] tenantByKey;
  private final List<TenantProgram> programs;

  FleetWorkload(WorkloadKind kind, long seed, int keyCount, int tenantCount) {
    this.seed = seed;
    this.isFanout = kind == WorkloadKind.FANOUT;
    this.rewritesState = kind == WorkloadKind.REWRITE;
    int[] firstKeys = divideKeys(keyCount, tenantCount);
    this.tenantByKey = new short[keyCount];
    for (int tenant = 0; tenant < tenantCount; tenant++) {
      Arrays.fill(tenantByKey, firstKeys[tenant], firstKeys[tenant + 1], (short) tenant);
    }
    this.programs =
        IntStream.range(0, tenantCount)
            .mapToObj(tenant -> new TenantProgram(getRandom(~seed, tenant)))
            .toList();
  }

  /** Returns the first key of each tenant, then the key count. Every tenant has a key. */
  private static int[] divideKeys(int keyCount, int tenantCount) {
    double[] cumulativeWeights = new double[tenantCount + 1];
    for (int rank = 1; rank <= tenantCount; rank++) {
      cumulativeWeights[rank] = cumulativeWeights[rank - 1] + 1.0 / rank;
    }
    int[] firstKeys = new int[tenantCount + 1];
    for (int tenant = 1; tenant <= tenantCount; tenant++) {
      double fraction = cumulativeWeights[tenant] / cumulativeWeights[tenantCount];
      firstKeys[tenant] = tenant + (int) ((keyCount - tenantCount) * fraction);
    }
    return firstKeys;
  }

  @Override
  public int getKeyCount() {
    return tenantByKey.length;
  }

  @Override
  public int getTenantCount() {
    return programs.size();
  }

  @Override
  public int getTenant(int key) {
    return tenantByKey[key];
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
        "fleet_"
            + getDetector(tenant, moduleIndex).getFileName()
            + (hasRustLayout ? "_17_pages" : "");
    return programs.get(tenant).linkInto(GuestBinaries.readBenchmarkGuest(name));
  }

  @Override
  public KeySelector createKeySelector(int[] keys) {
    return new FleetKeySelector(keys, getKeyCount());
  }

  @Override
  public int getPayloadSize() {
    return FleetPayload.SIZE;
  }

  @Override
  public void writePayload(int key, int ordinal, long sendTime, byte[] payload) {
    long vehicleSeed = getRandom(seed, key);
    TelemetryReport.write(vehicleSeed, ordinal, findIncident(key, vehicleSeed, ordinal), payload);
    FleetPayload.seal(
        payload,
        sendTime,
        getStateSize(vehicleSeed),
        rewritesState,
        getRandom(vehicleSeed, ordinal));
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
    return new FleetModel(getDetector(tenant, moduleIndex), programs.get(tenant));
  }
}
