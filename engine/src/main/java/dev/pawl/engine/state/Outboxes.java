package dev.pawl.engine.state;

import static java.util.Objects.requireNonNull;

import dev.pawl.engine.log.Route;
import dev.pawl.engine.log.Slice;
import dev.pawl.engine.state.memory.Resource;
import dev.pawl.engine.state.rows.RowKind;
import dev.pawl.engine.state.rows.StoredQueues;
import dev.pawl.engine.state.rows.StreamState;
import dev.pawl.engine.state.rows.Table;
import dev.pawl.storage.WriteBatch;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A partition's outboxes: for each stream, the {@link OutboxQueue}s that are not empty.
 *
 * <pre>
 * TRIM_OUTBOX's id:    | destination stream | destination partition in 20 bits |
 * TRIM_OUTBOX's value: | charged bytes | message count in 20 bits |, or 0 for all messages
 * </pre>
 */
public final class Outboxes implements RowKind {
  /** Learns of each change in the number of a tenant's queues. */
  public interface CountListener {
    void onCountChanged(int tenantId, int streamId, int change);
  }

  public static final CountListener NO_COUNT_LISTENER = (_, _, _) -> {};

  /** The memory of a queue on one replica, with a third of what its leader needs to send it. */
  public static final int QUEUE_BYTES = 384;

  public static final long TRIM_ALL = 0;

  private static final int LOW_FIELD_BITS = 20;
  private static final int LOW_FIELD_MASK = (1 << LOW_FIELD_BITS) - 1;

  private final StoredQueues unflushed;
  private final Erasures erasures;
  private final Map<OutboxQueue.Id, OutboxQueue> queuesById = new LinkedHashMap<>();

  /** Queues whose rows the next flush deletes. */
  private final List<OutboxQueue> emptiedQueues = new ArrayList<>();

  /** The first delivery of a stored message since the last flush. */
  private long deliveryMillis = WriteBatch.NO_PURGE;

  private @Nullable Consumer<OutboxQueue> appendListener;
  private CountListener countListener = NO_COUNT_LISTENER;

  Outboxes(StoredQueues unflushed, Erasures erasures) {
    this.erasures = erasures;
    this.unflushed = unflushed;
  }

  public static long encodeTrimId(OutboxQueue.Id id) {
    return (long) id.destinationStreamId() << LOW_FIELD_BITS | id.destinationPartition();
  }

  public static long encodeTrimValue(int messageCount, long chargedBytes) {
    return chargedBytes << LOW_FIELD_BITS | messageCount;
  }

  /** Sets what learns of each queue that gains a message, or null. */
  public void setAppendListener(@Nullable Consumer<OutboxQueue> appendListener) {
    this.appendListener = appendListener;
  }

  /** Moves the existing queues from the previous listener's count to that of {@code listener}. */
  public void setCountListener(CountListener listener) {
    for (OutboxQueue queue : getQueues()) {
      countListener.onCountChanged(queue.getTenantId(), queue.getId().streamId(), -1);
      listener.onCountChanged(queue.getTenantId(), queue.getId().streamId(), 1);
    }
    countListener = listener;
  }

  public Collection<OutboxQueue> getQueues() {
    return queuesById.values();
  }

  void append(
      StreamState stream, long sequence, Route route, Slice senderKey, Slice key, Slice payload) {
    OutboxQueue queue =
        queuesById.computeIfAbsent(
            new OutboxQueue.Id(stream.getId(), route.streamId(), route.partition()),
            id -> new OutboxQueue(id, stream.getTenantId(), sequence));
    byte[] message = OutboxMessage.encode(sequence, route.hopCount(), senderKey, key, payload);
    if (queue.getCount() == 0) {
      countListener.onCountChanged(queue.getTenantId(), queue.getId().streamId(), 1);
    }
    queue.add(message);
    stream.getUsage().add(Resource.OUTBOX_BYTES, OutboxMessage.getChargedBytes(message));
    unflushed.addUnflushedBytes(OutboxMessage.getChargedBytes(message));
    if (appendListener != null) {
      appendListener.accept(queue);
    }
  }

  private OutboxQueue getQueue(StreamState stream, long recordId) {
    OutboxQueue.Id id =
        new OutboxQueue.Id(
            stream.getId(), (int) (recordId >>> LOW_FIELD_BITS), (int) recordId & LOW_FIELD_MASK);
    return requireNonNull(queuesById.get(id));
  }

  /** Applies a {@link RecordType#ERASE_OUTBOX_MESSAGE}. */
  public void eraseMessage(StreamState stream, long recordId, long index) {
    OutboxQueue queue = getQueue(stream, recordId);
    if (queue.eraseMessage(index)) {
      unflushed.addUnflushedBytes(queue.getChargedBytes() / queue.getCount());
    }
  }

  /** Applies a {@link RecordType#TRIM_OUTBOX}. */
  public void trim(StreamState stream, long recordId, long value, long nowMillis) {
    OutboxQueue queue = getQueue(stream, recordId);
    if (queue.hasRows()) {
      deliveryMillis = Math.min(deliveryMillis, nowMillis);
    }
    if (value == TRIM_ALL) {
      erasures.requestPurge(WriteBatch.UNKNOWN_TIME);
      removeFirst(stream, queue, queue.getCount(), queue.getChargedBytes());
    } else {
      removeFirst(stream, queue, value & LOW_FIELD_MASK, value >>> LOW_FIELD_BITS);
    }
  }

  private void removeFirst(StreamState stream, OutboxQueue queue, long count, long chargedBytes) {
    unflushed.addUnflushedBytes(-queue.removeFirst(count, chargedBytes));
    stream.getUsage().add(Resource.OUTBOX_BYTES, -chargedBytes);
    if (queue.getCount() == 0) {
      queuesById.remove(queue.getId());
      countListener.onCountChanged(queue.getTenantId(), queue.getId().streamId(), -1);
      if (queue.hasRows()) {
        emptiedQueues.add(queue);
      }
    }
  }

  @Override
  public void dropStream(StreamState stream) {
    getQueues().stream()
        .filter(queue -> queue.getId().streamId() == stream.getId())
        .toList()
        .forEach(queue -> removeFirst(stream, queue, queue.getCount(), queue.getChargedBytes()));
  }

  @Override
  public List<TableLoad> listLoads(int formatVersion) {
    return List.of(
        new TableLoad(
            Table.OUTBOX_QUEUES,
            row -> {
              OutboxQueue queue = OutboxQueue.load(row);
              queuesById.put(queue.getId(), queue);
            }));
  }

  @Override
  public void collectChanges(WriteBatch batch) {
    // These go first, because a later queue may have the same id.
    emptiedQueues.forEach(queue -> queue.collectChanges(batch));
    emptiedQueues.clear();
    getQueues().forEach(queue -> queue.collectChanges(batch));
    // An erasure of a delivered message's destination does not reach this partition.
    batch.requestRowPurge(deliveryMillis);
    deliveryMillis = WriteBatch.NO_PURGE;
  }

  @Override
  public void onChangesStored() {
    getQueues().forEach(OutboxQueue::onChangesStored);
  }

  @Override
  public long getSizeBytes() {
    return (long) queuesById.size() * QUEUE_BYTES;
  }
}
