package dev.pawl.connectors.source;

import dev.pawl.client.SourceGroup;
import dev.pawl.connectors.position.HistoryMonitor;
import dev.pawl.protocol.routing.StreamRouting;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Tells whether a change of the {@link HistoryMonitor history id} concerns the stream of {@code
 * --stream}. It stores, for each id, which stream had the name, and the overrides of that stream's
 * partitions. While both stay the same, the stream has lost nothing. The source's thread calls it.
 */
final class StreamHistories {
  private final CheckpointStore store;
  private final long clusterId;

  /** What Kafka is known to have. */
  private final Map<Long, String> storedByHistoryId = new HashMap<>();

  StreamHistories(CheckpointStore store, long clusterId) {
    this.store = store;
    this.clusterId = clusterId;
  }

  /** {@code open} must cover the stream, whose last restore {@code historyId} must count. */
  void saveHistory(long historyId, SourceGroup open, StreamRouting routing) {
    String history = describeHistory(open, routing);
    if (history != null && !history.equals(storedByHistoryId.get(historyId))) {
      store.saveStreamHistory(historyId, history);
      storedByHistoryId.put(historyId, history);
    }
  }

  /** Returns whether the stream that {@code open} covers has lost nothing since {@code oldId}. */
  boolean isUnchanged(long oldId, SourceGroup open, StreamRouting routing) {
    String history = describeHistory(open, routing);
    return history != null
        && (history.equals(storedByHistoryId.get(oldId))
            || history.equals(store.findStreamHistory(oldId)));
  }

  private @Nullable String describeHistory(SourceGroup open, StreamRouting routing) {
    OptionalLong overrides = open.sumOverrideEpochs(routing.slices());
    return overrides.isEmpty()
        ? null
        : clusterId + " " + routing.streamId() + " " + overrides.getAsLong();
  }
}
