package dev.pawl.verify.simulation.model;

import java.util.HashMap;
import java.util.Map;

/**
 * Bounds the times of a partition's outputs from below. Callbacks get their times in the order in
 * which they start. Another tenant's may overtake a suspended one, but a tenant's next message or
 * event starts only after its last was logged.
 */
public final class TimeOrder {
  private record LastOutput(long timeMillis, long partitionTimeMillis) {}

  private final Map<String, LastOutput> lastOutputsByTenant = new HashMap<>();
  private long partitionTimeMillis;

  /** Takes the partition's next output, and returns the lowest time that it may have. */
  public long addOutput(String tenant, long timeMillis) {
    partitionTimeMillis = Math.max(partitionTimeMillis, timeMillis);
    LastOutput last =
        lastOutputsByTenant.put(tenant, new LastOutput(timeMillis, partitionTimeMillis));
    if (last == null) {
      return 0;
    }
    // The outputs of one message have one time.
    return timeMillis == last.timeMillis() ? timeMillis : last.partitionTimeMillis();
  }
}
