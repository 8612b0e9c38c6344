package dev.pawl.engine.state.sources;

import dev.pawl.engine.log.SplitMix;
import dev.pawl.engine.state.memory.Resource;
import dev.pawl.engine.state.rows.RowKind;
import dev.pawl.engine.state.rows.StreamState;
import dev.pawl.engine.state.rows.Table;
import dev.pawl.protocol.BackupItem;
import dev.pawl.protocol.BackupItem.SavedForwardMark;
import dev.pawl.protocol.BackupItem.SavedMark;
import dev.pawl.protocol.PartitionRequest.Pipeline;
import dev.pawl.protocol.Sources;
import dev.pawl.protocol.wire.Bytes;
import dev.pawl.protocol.wire.WireWriter;
import dev.pawl.storage.WriteBatch;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.agrona.collections.IntHashSet;

/**
 * The last applied message of each source in a partition: an open-addressing hash table, so that a
 * lookup is about one cache miss. Pages of slots are stored as rows.
 *
 * <pre>
 * slot: | stream id u32, checksum u32 | source id | sequence | epoch, or elapsed time of last use |
 * </pre>
 *
 * <p>The marks of forwarded messages have the negated stream id, which no client can name. They
 * stay until one of the two streams is removed. So do the {@linkplain OutboxIds#getReceiptId
 * receipts}, which are such marks with the two streams exchanged.
 */
public final class ProducerSequences implements RowKind {
  public static final int NO_SLOT = -1;

  /** The epoch of a mark whose id is from {@link Sources#getFilterId}. */
  public static final long FILTER_EPOCH = -1;

  private static final int SLOT_BYTES = 32;
  private static final int CHECKSUM_OFFSET = 4;
  private static final int SOURCE_ID_OFFSET = 8;
  private static final int SEQUENCE_OFFSET = 16;
  private static final int STAMP_OFFSET = 24;
  private static final int PAGE_BYTES = 64 * SLOT_BYTES;
  private static final int MIN_BYTES = 8 * SLOT_BYTES;

  /**
   * The table is split into arrays of this size. G1 would round a larger one up to whole regions.
   */
  private static final int SEGMENT_BYTES = 64 << 10;

  private static final int MAX_BYTES = 1 << 30;

  private final long hashSeed;
  private final BitSet dirtyPages = new BitSet();
  private byte[][] segments = {new byte[MIN_BYTES]};
  private int sizeBytes = MIN_BYTES;
  private int size;

  /** Where the last search ended. Consecutive messages often have the same source. */
  private int lastSlot;

  /** Whether the stored pages are those of this array, so that one can be rewritten alone. */
  private boolean isLayoutStored;

  public ProducerSequences(long hashSeed) {
    this.hashSeed = hashSeed;
  }

  /** Returns how many marks a table of at most {@code maxBytes} holds. */
  public static int getCapacity(long maxBytes) {
    return Integer.highestOneBit(Math.clamp(maxBytes, MIN_BYTES, MAX_BYTES)) / SLOT_BYTES / 4 * 3;
  }

  public int getCount() {
    return size;
  }

  @Override
  public long getSizeBytes() {
    return sizeBytes;
  }

  private byte[] getSegment(int slot) {
    return segments[slot / SEGMENT_BYTES];
  }

  private static int getOffset(int slot) {
    return slot & (SEGMENT_BYTES - 1);
  }

  /** Returns the slot of a source's mark, which is valid until the next record is applied. */
  public int find(int streamId, long sourceId) {
    if (getSourceId(lastSlot) != sourceId || getStreamId(lastSlot) != streamId) {
      lastSlot = probe(streamId, sourceId);
    }
    return getStreamId(lastSlot) == 0 ? NO_SLOT : lastSlot;
  }

  /** Returns the sequence of the last message that a stream has applied from an outbox. */
  public long getForwardedSequence(int streamId, long outboxId) {
    int slot = find(-streamId, outboxId);
    return slot == NO_SLOT ? Sources.NO_SEQUENCE : getSequence(slot);
  }

  /** Returns whether the mark is new. */
  public boolean setForwardedSequence(int streamId, long outboxId, long sequence) {
    int slot = find(-streamId, outboxId);
    setMessage(slot == NO_SLOT ? insert(-streamId, outboxId) : slot, sequence, 0, 0);
    return slot == NO_SLOT;
  }

  /** Returns the stream that forwarded the messages of a slot's mark, or 0 if none did. */
  public int getSendingStreamId(int slot) {
    return getStreamId(slot) < 0 ? OutboxIds.getStreamId(getSourceId(slot)) : 0;
  }

  /** Returns the streams from which a stream that passes {@code isDestination} has marks. */
  public IntHashSet listSendingStreamIds(IntPredicate isDestination) {
    IntHashSet streamIds = new IntHashSet();
    for (int slot = 0; slot < sizeBytes; slot += SLOT_BYTES) {
      int sendingStreamId = getSendingStreamId(slot);
      if (sendingStreamId != 0
          && !streamIds.contains(sendingStreamId)
          && isDestination.test(-getStreamId(slot))) {
        streamIds.add(sendingStreamId);
      }
    }
    return streamIds;
  }

  /** Tests a position of another partition, which a mark of forwarded messages or a receipt has. */
  public interface PositionFilter {
    boolean test(int partition, long position);
  }

  /** Returns the distinct pairs of streams of the marks and receipts that pass {@code filter}. */
  public List<Pipeline> listPipelines(PositionFilter filter) {
    return IntStream.iterate(0, slot -> slot < sizeBytes, slot -> slot + SLOT_BYTES)
        .filter(slot -> getSendingStreamId(slot) != 0)
        .filter(slot -> filter.test(OutboxIds.getPartition(getSourceId(slot)), getSequence(slot)))
        .mapToObj(
            slot ->
                OutboxIds.isReceiptId(getSourceId(slot))
                    ? new Pipeline(-getStreamId(slot), getSendingStreamId(slot))
                    : new Pipeline(getSendingStreamId(slot), -getStreamId(slot)))
        .distinct()
        .toList();
  }

  /** Returns the id of each named source's mark in the streams that pass {@code isIncluded}. */
  public LongStream listNamedIds(IntPredicate isIncluded) {
    return IntStream.iterate(0, slot -> slot < sizeBytes, slot -> slot + SLOT_BYTES)
        .filter(slot -> getStreamId(slot) > 0 && isIncluded.test(getStreamId(slot)))
        .filter(slot -> Sources.isNamed(getSourceId(slot)) && getEpoch(slot) >= 0)
        .mapToLong(this::getSourceId);
  }

  public int getHomeSlot(int streamId, long sourceId) {
    return (int) SplitMix.mix(SplitMix.mix(hashSeed + streamId) ^ sourceId)
        & (sizeBytes - SLOT_BYTES);
  }

  private int probe(int streamId, long sourceId) {
    int mask = sizeBytes - SLOT_BYTES;
    int slot = getHomeSlot(streamId, sourceId);
    while (getStreamId(slot) != 0
        && (getStreamId(slot) != streamId || getSourceId(slot) != sourceId)) {
      slot = (slot + SLOT_BYTES) & mask;
    }
    return slot;
  }

  /** Adds a source that has no mark, and returns its slot. */
  public int insert(int streamId, long sourceId) {
    if (size >= getCapacity(sizeBytes)) {
      rebuild(sizeBytes * 2, slot -> true);
    }
    size++;
    int slot = probe(streamId, sourceId);
    Bytes.putInt(getSegment(slot), getOffset(slot), streamId);
    Bytes.putLong(getSegment(slot), getOffset(slot) + SOURCE_ID_OFFSET, sourceId);
    Bytes.putLong(getSegment(slot), getOffset(slot) + SEQUENCE_OFFSET, Sources.NO_SEQUENCE);
    return slot;
  }

  /** Removes a mark, and moves back the later ones whose search would otherwise end at the gap. */
  public void remove(int slot) {
    int mask = sizeBytes - SLOT_BYTES;
    int gap = slot;
    for (int next = (slot + SLOT_BYTES) & mask;
        getStreamId(next) != 0;
        next = (next + SLOT_BYTES) & mask) {
      int home = getHomeSlot(getStreamId(next), getSourceId(next));
      if (((next - home) & mask) >= ((next - gap) & mask)) {
        System.arraycopy(
            getSegment(next), getOffset(next), getSegment(gap), getOffset(gap), SLOT_BYTES);
        dirtyPages.set(gap / PAGE_BYTES);
        gap = next;
      }
    }
    Arrays.fill(getSegment(gap), getOffset(gap), getOffset(gap) + SLOT_BYTES, (byte) 0);
    dirtyPages.set(gap / PAGE_BYTES);
    size--;
  }

  public void setMessage(int slot, long sequence, int checksum, long elapsedMillis) {
    if (!Sources.isNamed(getSourceId(slot))) {
      Bytes.putLong(getSegment(slot), getOffset(slot) + STAMP_OFFSET, elapsedMillis);
    }
    Bytes.putLong(getSegment(slot), getOffset(slot) + SEQUENCE_OFFSET, sequence);
    Bytes.putInt(getSegment(slot), getOffset(slot) + CHECKSUM_OFFSET, checksum);
    dirtyPages.set(slot / PAGE_BYTES);
  }

  /** Sets the epoch of a named source. */
  public void setEpoch(int slot, long epoch) {
    Bytes.putLong(getSegment(slot), getOffset(slot) + STAMP_OFFSET, epoch);
    dirtyPages.set(slot / PAGE_BYTES);
  }

  public long getEpoch(int slot) {
    return Bytes.getLong(getSegment(slot), getOffset(slot) + STAMP_OFFSET);
  }

  public long getSequence(int slot) {
    return Bytes.getLong(getSegment(slot), getOffset(slot) + SEQUENCE_OFFSET);
  }

  public int getChecksum(int slot) {
    return Bytes.getInt(getSegment(slot), getOffset(slot) + CHECKSUM_OFFSET);
  }

  public int getStreamId(int slot) {
    return Bytes.getInt(getSegment(slot), getOffset(slot));
  }

  private long getSourceId(int slot) {
    return Bytes.getLong(getSegment(slot), getOffset(slot) + SOURCE_ID_OFFSET);
  }

  /** Returns whether a slot holds an ephemeral source that was last used before an elapsed time. */
  public boolean isExpired(int slot, long beforeMillis) {
    return getStreamId(slot) > 0
        && !Sources.isNamed(getSourceId(slot))
        && Bytes.getLong(getSegment(slot), getOffset(slot) + STAMP_OFFSET) < beforeMillis;
  }

  public boolean hasExpiredSource(long beforeMillis) {
    for (int slot = 0; slot < sizeBytes; slot += SLOT_BYTES) {
      if (getStreamId(slot) != 0 && isExpired(slot, beforeMillis)) {
        return true;
      }
    }
    return false;
  }

  /** Keeps only the marks whose slots pass {@code filter}, which sees each once. */
  public void retain(IntPredicate filter) {
    rebuild(
        Math.clamp(Integer.highestOneBit(size) * 4L * SLOT_BYTES, MIN_BYTES, sizeBytes), filter);
  }

  private void rebuild(int capacityBytes, IntPredicate filter) {
    byte[] kept = copyMarks(0, sizeBytes, filter);
    segments =
        new byte[Math.ceilDiv(capacityBytes, SEGMENT_BYTES)]
            [Math.min(capacityBytes, SEGMENT_BYTES)];
    sizeBytes = capacityBytes;
    size = 0;
    lastSlot = 0;
    load(kept);
    isLayoutStored = false;
    dirtyPages.set(0);
  }

  @Override
  public void dropStream(StreamState stream) {
    // A rebuild for each of many streams took a loop for up to 200 ms.
    for (int slot = 0; slot < sizeBytes; slot += SLOT_BYTES) {
      while (Math.abs(getStreamId(slot)) == stream.getId()) {
        remove(slot);
      }
    }
    if (sizeBytes > MIN_BYTES && (long) size * SLOT_BYTES < sizeBytes / 16) {
      retain(_ -> true);
    }
    stream.getUsage().add(Resource.SOURCES, -stream.getUsage().get(Resource.SOURCES));
    stream.getUsage().add(Resource.FORWARD_MARKS, -stream.getUsage().get(Resource.FORWARD_MARKS));
  }

  @Override
  public List<TableLoad> listLoads(int formatVersion) {
    return List.of(new TableLoad(Table.MARKS, row -> load(row.value())));
  }

  /** Adds the marks of a stored page to a backup, except those of ephemeral sources. */
  public static void savePage(byte[] marks, SourceGaps gaps, List<BackupItem> items) {
    for (int offset = 0; offset < marks.length; offset += SLOT_BYTES) {
      int streamId = Bytes.getInt(marks, offset);
      long sourceId = Bytes.getLong(marks, offset + SOURCE_ID_OFFSET);
      long sequence = Bytes.getLong(marks, offset + SEQUENCE_OFFSET);
      if (streamId < 0 && !OutboxIds.isReceiptId(sourceId)) {
        items.add(
            new SavedForwardMark(
                -streamId,
                OutboxIds.getStreamId(sourceId),
                OutboxIds.getPartition(sourceId),
                sequence));
      } else if (streamId > 0 && Sources.isNamed(sourceId)) {
        items.add(
            new SavedMark(
                streamId,
                sourceId,
                sequence,
                Bytes.getInt(marks, offset + CHECKSUM_OFFSET),
                Bytes.getLong(marks, offset + STAMP_OFFSET) == FILTER_EPOCH,
                gaps.listGaps(streamId, sourceId)));
      }
    }
  }

  /** Adds the marks of a stored page. */
  private void load(byte[] marks) {
    for (int offset = 0; offset < marks.length; offset += SLOT_BYTES) {
      int slot =
          insert(Bytes.getInt(marks, offset), Bytes.getLong(marks, offset + SOURCE_ID_OFFSET));
      System.arraycopy(marks, offset, getSegment(slot), getOffset(slot), SLOT_BYTES);
    }
  }

  @Override
  public void collectChanges(WriteBatch batch) {
    if (!isLayoutStored && !dirtyPages.isEmpty()) {
      batch.deleteRange(Table.MARKS.getRange());
      dirtyPages.clear();
      dirtyPages.set(0, Math.ceilDiv(sizeBytes, PAGE_BYTES));
      isLayoutStored = true;
    }
    for (int page = dirtyPages.nextSetBit(0); page >= 0; page = dirtyPages.nextSetBit(page + 1)) {
      int end = Math.min(sizeBytes, (page + 1) * PAGE_BYTES);
      batch.put(Table.MARKS.createKey(page), copyMarks(page * PAGE_BYTES, end, slot -> true));
    }
    dirtyPages.clear();
  }

  private byte[] copyMarks(int start, int end, IntPredicate filter) {
    WireWriter marks = new WireWriter(end - start);
    for (int slot = start; slot < end; slot += SLOT_BYTES) {
      if (getStreamId(slot) != 0 && filter.test(slot)) {
        marks.writeRaw(getSegment(slot), getOffset(slot), SLOT_BYTES);
      }
    }
    return marks.toByteArray();
  }
}
