package dev.pawl.bench.workload;

import static dev.pawl.bench.workload.GuestMath.getRandom;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The keys, tenants and traffic that {@code fleet} and {@code json} share.
 *
 * <p>Tenant N owns a range of keys whose size is proportional to 1 / (N + 1).
 */
abstract class VehicleWorkload implements ModeledWorkload {
  static final int REPORTS_PER_INCIDENT = 100;

  private final long seed;
  private final short[] tenantByKey;
  private final List<TenantProgram> programs;

  VehicleWorkload(long seed, int keyCount, int tenantCount) {
    this.seed = seed;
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
  public KeySelector createKeySelector(int[] keys) {
    return new FleetKeySelector(keys, getKeyCount());
  }

  long getVehicleSeed(int key) {
    return getRandom(seed, key);
  }

  TenantProgram getProgram(int tenant) {
    return programs.get(tenant);
  }
}
