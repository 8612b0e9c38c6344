package dev.pawl.engine.state;

import dev.pawl.engine.log.Slice;
import dev.pawl.engine.state.rows.StoredQueues;
import dev.pawl.protocol.PartitionRequest;
import dev.pawl.storage.WriteBatch;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.SequencedSet;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The outputs and dead letters of a partition that no flush has stored yet. They follow all stored
 * ones. An output that is consumed between two flushes is only copied into a block and dropped with
 * it: it has no object, no node in an index and no row.
 */
final class RecentEntries {
  /** About the size of an entry's three rows, without its body. */
  private static final int ROW_BYTES = 48;

  private final StoredQueues unflushed;

  /** None is empty. See {@link #getQueueId}. */
  private final Int2ObjectHashMap<RecentQueue> queuesById = new Int2ObjectHashMap<>();

  /** In the order of their last appends, so those with entries after a sequence are a suffix. */
  private final SequencedSet<RecentQueue> queues = new LinkedHashSet<>();

  private long lastAppendedSequence;

  RecentEntries(StoredQueues unflushed) {
    this.unflushed = unflushed;
  }

  private static int getQueueId(int streamId, boolean isDeadLetter) {
    return isDeadLetter ? ~streamId : streamId;
  }

  @Nullable RecentQueue findQueue(int streamId, boolean isDeadLetter) {
    return queuesById.get(getQueueId(streamId, isDeadLetter));
  }

  /** Appends an entry whose body is {@code prefix} followed by {@code suffix}. */
  void append(
      int streamId, boolean isDeadLetter, long sequence, int moduleId, Slice prefix, Slice suffix) {
    RecentQueue queue = findQueue(streamId, isDeadLetter);
    if (queue == null) {
      queue = new RecentQueue(streamId, isDeadLetter);
      queuesById.put(getQueueId(streamId, isDeadLetter), queue);
      queues.add(queue);
    } else if (queue.getLastAppendedSequence() != lastAppendedSequence) {
      queues.addLast(queue);
    }
    lastAppendedSequence = sequence;
    long oldBytes = queue.getUncollectedBytes();
    queue.append(sequence, moduleId, prefix, suffix);
    onChanged(queue, oldBytes);
  }

  void removeThrough(RecentQueue queue, long sequence) {
    long oldBytes = queue.getUncollectedBytes();
    queue.removeThrough(sequence);
    onChanged(queue, oldBytes);
  }

  /** See {@link RecentQueue#remove}. */
  @Nullable Retained remove(RecentQueue queue, long sequence) {
    long oldBytes = queue.getUncollectedBytes();
    Retained entry = queue.remove(sequence);
    onChanged(queue, oldBytes);
    return entry;
  }

  private void onChanged(RecentQueue queue, long oldUncollectedBytes) {
    if (queue.getUncollectedBytes() != oldUncollectedBytes) {
      unflushed.addUnflushedBytes(queue.getUncollectedBytes() - oldUncollectedBytes);
    }
    if (queue.getCount() == 0) {
      queuesById.remove(getQueueId(queue.streamId, queue.isDeadLetter));
      queues.remove(queue);
    }
  }

  /** Returns the queues that may have an entry after a sequence. */
  List<RecentQueue> listQueues(long afterSequence) {
    List<RecentQueue> found = new ArrayList<>();
    for (RecentQueue queue : queues.reversed()) {
      if (queue.getLastAppendedSequence() <= afterSequence) {
        break;
      }
      found.add(queue);
    }
    return found;
  }

  /** Like {@link #listQueues(long)}, for one kind of entries of a stream, or of all streams. */
  List<RecentQueue> listQueues(int streamId, boolean isDeadLetter, long afterSequence) {
    if (streamId == PartitionRequest.ALL_STREAMS) {
      List<RecentQueue> found = listQueues(afterSequence);
      found.removeIf(queue -> queue.isDeadLetter != isDeadLetter);
      return found;
    }
    RecentQueue queue = findQueue(streamId, isDeadLetter);
    return queue == null ? List.of() : List.of(queue);
  }

  /** Returns the first entries of {@code sources} in ({@code afterSequence}, {@code through}]. */
  static List<Retained> mergeEntries(
      List<RecentQueue> sources, long afterSequence, long throughSequence, int maxCount) {
    PriorityQueue<RecentQueue.Cursor> cursors =
        new PriorityQueue<>(Comparator.comparingLong(RecentQueue.Cursor::getSequence));
    for (RecentQueue source : sources) {
      RecentQueue.Cursor cursor = source.openCursor(afterSequence);
      if (cursor.hasEntryThrough(throughSequence)) {
        cursors.add(cursor);
      }
    }
    List<Retained> entries = new ArrayList<>();
    while (entries.size() < maxCount && !cursors.isEmpty()) {
      RecentQueue.Cursor cursor = cursors.remove();
      long runEnd = cursors.isEmpty() ? throughSequence : cursors.element().getSequence();
      while (entries.size() < maxCount && cursor.hasEntryThrough(runEnd)) {
        entries.add(cursor.readEntry());
      }
      if (cursor.hasEntryThrough(throughSequence)) {
        cursors.add(cursor);
      }
    }
    return entries;
  }

  /** Makes a thread of the store add the rows of all present entries to {@code batch}. */
  void collectChanges(WriteBatch batch) {
    List<RecentQueue.Cursor> cursors = new ArrayList<>();
    long sizeBytes = 0;
    for (RecentQueue queue : queues) {
      sizeBytes += queue.getBodyBytes() + (long) ROW_BYTES * queue.getCount();
      cursors.add(queue.collect());
    }
    if (!cursors.isEmpty()) {
      batch.addUpdate(sizeBytes, _ -> cursors.forEach(cursor -> writeRows(cursor, batch)));
    }
  }

  private static void writeRows(RecentQueue.Cursor cursor, WriteBatch batch) {
    while (cursor.hasEntryThrough(Long.MAX_VALUE)) {
      Retained entry = cursor.readEntry();
      RetainedRows.PARTITION_INDEX.write(entry, batch);
      RetainedRows.getStreamIndex(entry.isDeadLetter).write(entry, batch);
    }
  }
}
