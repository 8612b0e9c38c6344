package dev.pawl.engine.runtime;

import org.agrona.collections.Int2IntHashMap;

/** Counts the bytes of forwarded messages that have no answer, by tenant and in total. */
public final class InFlightBytes {
  private final Int2IntHashMap bytesByTenantId = new Int2IntHashMap(0);
  private long totalBytes;

  public int get(int tenantId) {
    return bytesByTenantId.get(tenantId);
  }

  public long getTotal() {
    return totalBytes;
  }

  public void add(int tenantId, long bytes) {
    totalBytes += bytes;
    int tenantBytes = bytesByTenantId.remove(tenantId) + (int) bytes;
    if (tenantBytes > 0) {
      bytesByTenantId.put(tenantId, tenantBytes);
    }
  }
}
