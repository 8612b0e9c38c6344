package dev.pawl.engine.runtime;

import dev.pawl.engine.state.Outboxes;
import dev.pawl.protocol.values.Limits;
import org.agrona.collections.Int2IntCounterMap;

/**
 * The bytes of forwarded messages that one event loop has in flight. They bound what it can add to
 * its connections and to its peers' queues. A tenant may hold no more than is free. It also counts
 * the queues of the outboxes that the loop leads.
 */
public final class ForwardBudget {
  private static final long MIN_LIMIT_BYTES = 4 << 20;
  private static final long MAX_LIMIT_BYTES = 16 << 20;

  /** Work of a higher priority may add queues when that of a lower one may not. */
  public static final int MAX_PRIORITY = Limits.MAX_HOP_COUNT + 4;

  private static final int REPLICA_COUNT = 3;

  private final long maxQueueCount;
  private final long limitBytes;
  private final InFlightBytes inFlight = new InFlightBytes();
  private final Int2IntCounterMap queueCountsByTenantId = new Int2IntCounterMap(0);
  private final QueueReserves reserves;
  private int queueCount;

  /** {@code outboxBytes} is the loop's part of the memory for the queues of all its replicas. */
  public ForwardBudget(long instanceBudgetBytes, long outboxBytes) {
    maxQueueCount = outboxBytes / REPLICA_COUNT / Outboxes.QUEUE_BYTES;
    reserves = new QueueReserves(maxQueueCount / 16);
    limitBytes = getLimitBytes(instanceBudgetBytes);
  }

  public static long getLimitBytes(long instanceBudgetBytes) {
    return Math.clamp(instanceBudgetBytes / 16, MIN_LIMIT_BYTES, MAX_LIMIT_BYTES);
  }

  /** Returns the bound on the forwarded frames that have arrived, and wait for a loop's turn. */
  public static long getArrivalLimitBytes(long instanceBudgetBytes) {
    return getLimitBytes(2 * instanceBudgetBytes);
  }

  public boolean hasRoom(int tenantId) {
    return inFlight.get(tenantId) < limitBytes - inFlight.getTotal();
  }

  public QueueReserves getReserves() {
    return reserves;
  }

  public void addQueues(int tenantId, int streamId, int count) {
    if (count > 0 && !hasRoomForQueues(tenantId, MAX_PRIORITY)) {
      reserves.acquireReserve(tenantId, streamId);
    }
    reserves.addQueues(tenantId, streamId, count, hasRoomForQueues(tenantId, /* priority= */ 0));
    queueCountsByTenantId.addAndGet(tenantId, count);
    queueCount += count;
  }

  public int getQueueCount(int tenantId) {
    return queueCountsByTenantId.get(tenantId);
  }

  /** Priority 0 has half of the queues, and {@link #MAX_PRIORITY} all. */
  public boolean hasRoomForQueues(int tenantId, int priority) {
    long limit = maxQueueCount * (MAX_PRIORITY + priority) / (2 * MAX_PRIORITY);
    return getQueueCount(tenantId) < Math.max(1, limit - queueCount);
  }

  public void add(int tenantId, long bytes) {
    inFlight.add(tenantId, bytes);
  }
}
