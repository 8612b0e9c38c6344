package dev.pawl.engine.state.sources;

import dev.pawl.engine.state.rows.RowKind;
import dev.pawl.engine.state.rows.StreamState;
import dev.pawl.engine.state.rows.Table;
import dev.pawl.protocol.values.Limits;
import dev.pawl.protocol.values.SequenceGap;
import dev.pawl.protocol.wire.WireReader;
import dev.pawl.protocol.wire.WireWriter;
import dev.pawl.storage.KeyValue;
import dev.pawl.storage.WriteBatch;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The gaps between the ranges of sequences that successive opens of a named source have applied. A
 * source keeps its latest ones. Past the partition's capacity, the tenant that holds the most loses
 * the gaps of its source that has had no new one for the longest. The leader keeps a floor for what
 * is forgotten.
 *
 * <pre>
 * row:    | for each source, in that order: tenant, stream, source u64, its gaps, sized |
 * a gap:  | previous sequence + 1 | distance from that to the next sequence |
 * </pre>
 */
public final class SourceGaps implements RowKind {
  /** Gaps of a source have been forgotten, and the last of them ended at {@code sequence}. */
  public record Floor(int streamId, long sourceId, long sequence) {}

  private record Key(int streamId, long sourceId) {}

  private static final class Entry {
    final int tenantId;
    final byte[] encodedGaps;

    Entry(int tenantId, byte[] encodedGaps) {
      this.tenantId = tenantId;
      this.encodedGaps = encodedGaps;
    }

    long getSizeBytes() {
      return (long) OVERHEAD_BYTES + encodedGaps.length;
    }
  }

  private static final int CAPACITY_BYTES = 256 << 10;
  private static final int OVERHEAD_BYTES = 112;

  private final Map<Key, Entry> entries = new LinkedHashMap<>();

  /** Sorted, so that every replica picks the same one of two equal tenants. */
  private final Map<Integer, Long> bytesByTenantId = new TreeMap<>();

  private final List<Floor> lastFloors = new ArrayList<>();
  private long sizeBytes;
  private boolean isDirty;

  /** Returns the gaps of a source or of a filter, in ascending order. */
  public List<SequenceGap> listGaps(int streamId, long sourceId) {
    Entry entry = entries.get(new Key(streamId, sourceId));
    if (entry == null) {
      return List.of();
    }
    List<SequenceGap> gaps = new ArrayList<>();
    for (WireReader reader = new WireReader(entry.encodedGaps); reader.hasRemaining(); ) {
      long firstSkipped = reader.readVarint();
      gaps.add(new SequenceGap(firstSkipped - 1, firstSkipped + reader.readVarint()));
    }
    return gaps;
  }

  public void add(int tenantId, int streamId, long sourceId, SequenceGap newGap) {
    List<SequenceGap> gaps = new ArrayList<>(listGaps(streamId, sourceId));
    gaps.add(newGap);
    lastFloors.clear();
    if (gaps.size() > Limits.MAX_GAPS_PER_SOURCE) {
      lastFloors.add(new Floor(streamId, sourceId, gaps.getFirst().nextSequence()));
    }
    WireWriter writer = new WireWriter();
    for (SequenceGap gap :
        gaps.subList(Math.max(0, gaps.size() - Limits.MAX_GAPS_PER_SOURCE), gaps.size())) {
      long firstSkipped = gap.previousSequence() + 1;
      writer.writeVarint(firstSkipped).writeVarint(gap.nextSequence() - firstSkipped);
    }
    remove(streamId, sourceId);
    put(new Key(streamId, sourceId), new Entry(tenantId, writer.toByteArray()));
    isDirty = true;
    while (sizeBytes > CAPACITY_BYTES) {
      removeOldestOfLargestTenant();
    }
  }

  /** Returns what the last {@link #add} has forgotten. */
  public List<Floor> listLastFloors() {
    return List.copyOf(lastFloors);
  }

  private void removeOldestOfLargestTenant() {
    int tenantId =
        Collections.max(bytesByTenantId.entrySet(), Map.Entry.comparingByValue()).getKey();
    Key oldest =
        entries.entrySet().stream()
            .filter(entry -> entry.getValue().tenantId == tenantId)
            .findFirst()
            .orElseThrow()
            .getKey();
    long floor = listGaps(oldest.streamId(), oldest.sourceId()).getLast().nextSequence();
    lastFloors.add(new Floor(oldest.streamId(), oldest.sourceId(), floor));
    remove(oldest.streamId(), oldest.sourceId());
  }

  private void put(Key key, Entry entry) {
    entries.put(key, entry);
    addBytes(entry.tenantId, entry.getSizeBytes());
  }

  public void remove(int streamId, long sourceId) {
    Entry entry = entries.remove(new Key(streamId, sourceId));
    if (entry != null) {
      addBytes(entry.tenantId, -entry.getSizeBytes());
      isDirty = true;
    }
  }

  private void addBytes(int tenantId, long byteCount) {
    sizeBytes += byteCount;
    bytesByTenantId.merge(tenantId, byteCount, Long::sum);
    bytesByTenantId.remove(tenantId, 0L);
  }

  /** Returns a copy that another thread may list. */
  public SourceGaps createCopy() {
    SourceGaps copy = new SourceGaps();
    copy.entries.putAll(entries);
    return copy;
  }

  @Override
  public long getSizeBytes() {
    return sizeBytes;
  }

  @Override
  public void dropStream(StreamState stream) {
    entries.keySet().stream()
        .filter(key -> key.streamId() == stream.getId())
        .toList()
        .forEach(key -> remove(key.streamId(), key.sourceId()));
  }

  @Override
  public List<TableLoad> listLoads(int formatVersion) {
    return List.of(new TableLoad(Table.SOURCE_GAPS, this::load));
  }

  private void load(KeyValue row) {
    for (WireReader reader = new WireReader(row.value()); reader.hasRemaining(); ) {
      int tenantId = (int) reader.readVarint();
      Key key = new Key((int) reader.readVarint(), reader.readLong());
      put(key, new Entry(tenantId, reader.readSized()));
    }
  }

  @Override
  public void collectChanges(WriteBatch batch) {
    if (isDirty) {
      WireWriter row = new WireWriter();
      entries.forEach(
          (key, entry) ->
              row.writeVarint(entry.tenantId)
                  .writeVarint(key.streamId())
                  .writeLong(key.sourceId())
                  .writeSized(entry.encodedGaps));
      batch.put(Table.SOURCE_GAPS.createKey(0), row.toByteArray());
      isDirty = false;
    }
  }
}
