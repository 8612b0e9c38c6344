package dev.pawl.engine.leader;

/**
 * The bytes of forwarded messages that one event loop has in flight. They bound what it can add to
 * its connections and to its peers' queues. A tenant may hold no more than is free.
 */
public final class ForwardBudget {
  private static final long MIN_LIMIT_BYTES = 4 << 20;
  private static final long MAX_LIMIT_BYTES = 16 << 20;

  private final long limitBytes;
  private final InFlightBytes inFlight = new InFlightBytes();

  ForwardBudget(long instanceBudgetBytes) {
    limitBytes = Math.clamp(instanceBudgetBytes / 16, MIN_LIMIT_BYTES, MAX_LIMIT_BYTES);
  }

  boolean hasRoom(int tenantId) {
    return inFlight.get(tenantId) < limitBytes - inFlight.getTotal();
  }

  void add(int tenantId, long bytes) {
    inFlight.add(tenantId, bytes);
  }
}
