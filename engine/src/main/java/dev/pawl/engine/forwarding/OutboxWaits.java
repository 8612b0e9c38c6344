package dev.pawl.engine.forwarding;

import dev.pawl.engine.state.OutboxQueue;
import dev.pawl.engine.state.sources.OutboxIds;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * Which full outboxes each of a partition's outboxes waits for, directly or through others. A
 * refusal names the full outbox and all that it waits for. So around a cycle of waits, each outbox
 * comes to be named in its own refusals.
 */
public final class OutboxWaits {
  private final int partition;
  private final Int2ObjectHashMap<Map<OutboxQueue.Id, List<Long>>> waitsByStreamId =
      new Int2ObjectHashMap<>();

  OutboxWaits(int partition) {
    this.partition = partition;
  }

  /** Replaces what a queue waits for, and returns whether that includes its own outbox. */
  boolean setAwaited(OutboxQueue.Id queueId, List<Long> outboxIds) {
    if (!outboxIds.isEmpty()) {
      waitsByStreamId
          .computeIfAbsent(queueId.streamId(), (int _) -> new HashMap<>())
          .put(queueId, outboxIds);
      return outboxIds.contains(OutboxIds.getOutboxId(queueId.streamId(), partition));
    }
    Map<OutboxQueue.Id, List<Long>> waits = waitsByStreamId.get(queueId.streamId());
    if (waits != null && waits.remove(queueId) != null && waits.isEmpty()) {
      waitsByStreamId.remove(queueId.streamId());
    }
    return false;
  }

  /** Returns the outboxes that a message waits for, if it waits for a stream's outbox here. */
  public Set<Long> listAwaited(int streamId) {
    Set<Long> outboxIds = new TreeSet<>(List.of(OutboxIds.getOutboxId(streamId, partition)));
    waitsByStreamId.getOrDefault(streamId, Map.of()).values().forEach(outboxIds::addAll);
    return outboxIds;
  }
}
