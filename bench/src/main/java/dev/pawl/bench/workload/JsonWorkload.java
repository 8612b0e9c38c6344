package dev.pawl.bench.workload;

import static dev.pawl.bench.workload.GuestMath.getRandom;

import java.util.List;

/**
 * The {@code json} workload: Rust guests that parse JSON, and decode and encode their whole state.
 */
sealed class JsonWorkload extends VehicleWorkload permits ScriptWorkload {
  private static final List<JsonGuest> GUESTS = List.of(JsonGuest.values());

  JsonWorkload(long seed, int keyCount, int tenantCount) {
    super(seed, keyCount, tenantCount);
  }

  /** Returns the guest whose incidents the tenant's vehicles report. */
  JsonGuest getGuest(int tenant) {
    return GUESTS.get(tenant % GUESTS.size());
  }

  @Override
  public List<String> getModuleNames() {
    return List.of("detector");
  }

  @Override
  public byte[] createModule(int tenant, int moduleIndex) {
    return getProgram(tenant).linkInto(getGuest(tenant).readBinary());
  }

  @Override
  public int getMaxPayloadSize() {
    return JsonReport.SIZE;
  }

  @Override
  public int writePayload(int key, int ordinal, long sendTime, byte[] payload) {
    long vehicleSeed = getVehicleSeed(key);
    boolean isIncident = ordinal > 0 && ((vehicleSeed >>> 1) + ordinal) % REPORTS_PER_INCIDENT == 0;
    JsonReport.create(vehicleSeed, ordinal, getGuest(getTenant(key)), isIncident, sendTime)
        .write(getRandom(vehicleSeed, ordinal), payload);
    return getMaxPayloadSize();
  }

  @Override
  public InstanceModel createModel(int key, int moduleIndex) {
    int tenant = getTenant(key);
    return JsonModel.create(getGuest(tenant), getProgram(tenant));
  }
}
