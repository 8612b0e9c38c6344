package dev.pawl.engine.state.sources;

import dev.pawl.engine.state.rows.RowKind;
import dev.pawl.engine.state.rows.StreamState;
import dev.pawl.engine.state.rows.Table;
import dev.pawl.protocol.Sources;
import dev.pawl.protocol.wire.WireReader;
import dev.pawl.protocol.wire.WireWriter;
import dev.pawl.storage.KeyValue;
import dev.pawl.storage.WriteBatch;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.agrona.collections.LongHashSet;
import org.jspecify.annotations.Nullable;

/**
 * The names from which the ids of named sources were hashed. They serve listings only, so one that
 * does not fit is left out. A source of many streams has one name, which counts against the tenant
 * of the token that opened it.
 *
 * <pre>
 * row: | for each name: owner's tenant id, name |
 * </pre>
 */
public final class SourceNames implements RowKind {
  private record Entry(int ownerId, String name) {}

  private static final int MAX_NAME_LENGTH = 1_024;
  private static final int CAPACITY_BYTES = 256 << 10;
  private static final int OVERHEAD_BYTES = 128;

  private final ProducerSequences marks;
  private final Map<Long, Entry> entriesBySourceId = new LinkedHashMap<>();
  private long sizeBytes;
  private boolean isDirty;

  public SourceNames(ProducerSequences marks) {
    this.marks = marks;
  }

  public @Nullable String find(long sourceId) {
    Entry entry = entriesBySourceId.get(sourceId);
    return entry == null ? null : entry.name();
  }

  /** Returns whether the owner would hold no more with {@code name} than it leaves free. */
  public boolean hasRoom(int ownerId, String name) {
    long ownedBytes = getSizeBytes(name);
    long totalBytes = ownedBytes;
    for (Entry entry : entriesBySourceId.values()) {
      totalBytes += getSizeBytes(entry.name());
      ownedBytes += entry.ownerId() == ownerId ? getSizeBytes(entry.name()) : 0;
    }
    return name.length() <= MAX_NAME_LENGTH && ownedBytes <= CAPACITY_BYTES - totalBytes;
  }

  public void add(int ownerId, String name) {
    if (entriesBySourceId.put(Sources.getNamedId(name), new Entry(ownerId, name)) == null) {
      sizeBytes += getSizeBytes(name);
    }
    isDirty = true;
  }

  /** Drops the names of sources that have no mark. */
  public void dropUnused() {
    if (!entriesBySourceId.isEmpty()) {
      LongHashSet usedIds = new LongHashSet();
      marks
          .listNamedIds(streamId -> true)
          .filter(entriesBySourceId::containsKey)
          .forEach(usedIds::add);
      isDirty |= entriesBySourceId.keySet().retainAll(usedIds);
      sizeBytes =
          entriesBySourceId.values().stream().mapToLong(entry -> getSizeBytes(entry.name())).sum();
    }
  }

  @Override
  public void dropStream(StreamState stream) {
    dropUnused();
  }

  @Override
  public List<TableLoad> listLoads(int formatVersion) {
    return List.of(new TableLoad(Table.SOURCE_NAMES, this::load));
  }

  @Override
  public void collectChanges(WriteBatch batch) {
    if (isDirty) {
      WireWriter row = new WireWriter();
      entriesBySourceId
          .values()
          .forEach(entry -> row.writeVarint(entry.ownerId()).writeString(entry.name()));
      batch.put(Table.SOURCE_NAMES.createKey(0), row.toByteArray());
      isDirty = false;
    }
  }

  private void load(KeyValue row) {
    WireReader reader = new WireReader(row.value());
    while (reader.hasRemaining()) {
      add((int) reader.readVarint(), reader.readString());
    }
    isDirty = false;
  }

  @Override
  public long getSizeBytes() {
    return sizeBytes;
  }

  private static long getSizeBytes(String name) {
    return OVERHEAD_BYTES + (long) Character.BYTES * name.length();
  }
}
