package dev.pawl.verify.simulation.modes;

import dev.pawl.protocol.Routing;
import dev.pawl.protocol.wire.WireReader;
import dev.pawl.replication.ReplicaStatus;
import dev.pawl.storage.KeyRange;
import dev.pawl.storage.KeyValue;
import dev.pawl.verify.simulation.cluster.Cluster;
import dev.pawl.verify.simulation.cluster.Environment;
import dev.pawl.verify.simulation.cluster.Invariant;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Bounds each stream's outbox in the rows that leaders have flushed. The reported usage has only
 * the sum of the outbox and the outputs, and outputs may borrow the whole quota.
 */
final class OutboxMonitor {
  /** The engine's table with a row for each queue of an outbox, keyed by stream id first. */
  private static final byte[] QUEUES_TABLE = {'q'};

  /** The tenant id and two indexes precede the size. */
  private static final int SIZE_FIELD_INDEX = 3;

  private static final long INTERVAL_MILLIS = 200;

  private final Environment environment;
  private final Cluster cluster;
  private final Collection<Integer> streamIds;
  private final long maxOutboxBytes;

  /** {@code streamIds} is a live view, because a restore changes the ids. */
  OutboxMonitor(
      Environment environment,
      Cluster cluster,
      Collection<Integer> streamIds,
      long maxOutboxBytes) {
    this.environment = environment;
    this.cluster = cluster;
    this.streamIds = streamIds;
    this.maxOutboxBytes = maxOutboxBytes;
  }

  void checkRepeatedly() {
    for (ReplicaStatus status : cluster.getLeaderStatuses()) {
      if (status.groupId() != Routing.CATALOG_GROUP) {
        cluster
            .getDurability()
            .getStore(status.leaderId(), status.groupId())
            .read(
                view -> view.scan(KeyRange.ofPrefix(QUEUES_TABLE), Integer.MAX_VALUE),
                rows -> checkRows(status.groupId(), rows));
      }
    }
    environment.schedule(Environment.toNanos(INTERVAL_MILLIS), this::checkRepeatedly);
  }

  private void checkRows(int partition, List<KeyValue> rows) {
    Map<Integer, Long> bytesByStreamId = new TreeMap<>();
    for (KeyValue row : rows) {
      WireReader fields = new WireReader(row.value());
      for (int index = 0; index < SIZE_FIELD_INDEX; index++) {
        fields.readVarint();
      }
      bytesByStreamId.merge(
          ByteBuffer.wrap(row.key()).getInt(QUEUES_TABLE.length), fields.readVarint(), Long::sum);
    }
    bytesByStreamId.keySet().retainAll(streamIds);
    Invariant.OUTBOXES_ARE_BOUNDED.require(
        bytesByStreamId.values().stream().allMatch(bytes -> bytes <= maxOutboxBytes),
        "the outboxes of partition %d have %s bytes by stream id, and the bound is %d",
        partition,
        bytesByStreamId,
        maxOutboxBytes);
  }
}
