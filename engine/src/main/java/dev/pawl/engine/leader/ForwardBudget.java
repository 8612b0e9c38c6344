package dev.pawl.engine.leader;

import org.agrona.collections.Int2IntCounterMap;

/**
 * The bytes of forwarded messages that one event loop has in flight. They bound what it can add to
 * its connections and to its peers' queues. A tenant may hold no more than is free. It also counts
 * the queues of the outboxes that the loop leads.
 */
public final class ForwardBudget {
  private static final long MIN_LIMIT_BYTES = 4 << 20;
  private static final long MAX_LIMIT_BYTES = 16 << 20;

  private final long limitBytes;
  private final InFlightBytes inFlight = new InFlightBytes();
  private final Int2IntCounterMap queueCountsByTenantId = new Int2IntCounterMap(0);
  private int queueCount;

  ForwardBudget(long instanceBudgetBytes) {
    limitBytes = getLimitBytes(instanceBudgetBytes);
  }

  static long getLimitBytes(long instanceBudgetBytes) {
    return Math.clamp(instanceBudgetBytes / 16, MIN_LIMIT_BYTES, MAX_LIMIT_BYTES);
  }

  boolean hasRoom(int tenantId) {
    return inFlight.get(tenantId) < limitBytes - inFlight.getTotal();
  }

  void addQueues(int tenantId, int count) {
    queueCountsByTenantId.addAndGet(tenantId, count);
    queueCount += count;
  }

  int getQueueCount(int tenantId) {
    return queueCountsByTenantId.get(tenantId);
  }

  int getTotalQueueCount() {
    return queueCount;
  }

  void add(int tenantId, long bytes) {
    inFlight.add(tenantId, bytes);
  }
}
