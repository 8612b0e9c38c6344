package dev.pawl.engine.runtime;

import org.agrona.collections.Int2IntCounterMap;
import org.agrona.collections.Int2IntHashMap;

/**
 * Lets a few streams of each tenant add queues for acknowledged work although the event loop is at
 * its limit. The existing queues may be waiting for that work, and a failover or a restore can put
 * a loop any distance past the limit.
 */
public final class QueueReserves {
  private static final int MIN_HOLDERS_PER_TENANT = 8;
  private static final int NO_RESERVE = -1;

  private final long totalQueueCount;
  private final Int2IntCounterMap queueCountsByStreamId = new Int2IntCounterMap(0);

  /** For each stream that holds a reserve, its fewest queues since it took it. */
  private final Int2IntHashMap baseCountsByStreamId = new Int2IntHashMap(NO_RESERVE);

  private final Int2IntCounterMap holderCountsByTenantId = new Int2IntCounterMap(0);

  /** The holders divide {@code totalQueueCount} among them. */
  QueueReserves(long totalQueueCount) {
    this.totalQueueCount = totalQueueCount;
  }

  /** A later stage of a pipeline can take a reserve when an earlier one cannot. */
  public boolean hasRoom(int tenantId, int streamId, int hopCount) {
    int baseCount = baseCountsByStreamId.get(streamId);
    return baseCount == NO_RESERVE
        ? holderCountsByTenantId.get(tenantId) < MIN_HOLDERS_PER_TENANT + hopCount
        : queueCountsByStreamId.get(streamId) - baseCount
            <= totalQueueCount / baseCountsByStreamId.size();
  }

  public void acquireReserve(int tenantId, int streamId) {
    if (!baseCountsByStreamId.containsKey(streamId)) {
      baseCountsByStreamId.put(streamId, queueCountsByStreamId.get(streamId));
      holderCountsByTenantId.incrementAndGet(tenantId);
    }
  }

  /** {@code isBelowLimit} says that the tenant needs no reserve any more. */
  void addQueues(int tenantId, int streamId, int change, boolean isBelowLimit) {
    int queueCount = queueCountsByStreamId.addAndGet(streamId, change);
    int baseCount = baseCountsByStreamId.get(streamId);
    if (baseCount != NO_RESERVE && (queueCount == 0 || isBelowLimit)) {
      baseCountsByStreamId.remove(streamId);
      holderCountsByTenantId.decrementAndGet(tenantId);
    } else if (queueCount < baseCount) {
      baseCountsByStreamId.put(streamId, queueCount);
    }
  }

  public void releaseAll() {
    baseCountsByStreamId.clear();
    holderCountsByTenantId.clear();
  }
}
