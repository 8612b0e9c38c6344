package dev.pawl.engine.state.instances;

import dev.pawl.engine.state.rows.RowKind;
import dev.pawl.engine.state.rows.StreamState;
import dev.pawl.engine.state.rows.Table;
import dev.pawl.protocol.wire.WireReader;
import dev.pawl.protocol.wire.WireWriter;
import dev.pawl.storage.WriteBatch;
import java.util.List;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.IntHashSet;
import org.jspecify.annotations.Nullable;

/**
 * The layouts of the versions that instances are on. An accepted loss may remove a version from the
 * catalog, and then only these show which other version can take its states.
 *
 * <pre>
 * row: | version, layout and hash u64, until the end |
 * </pre>
 */
public final class VersionLayouts implements RowKind {
  /** {@code binaryHash} identifies the binary that introduced an inferred {@code layout}. */
  public record VersionLayout(int version, int layout, long binaryHash) {
    /** The {@code binaryHash} of a layout that its number alone identifies. */
    public static final long NO_BINARY = 0;
  }

  private final Int2ObjectHashMap<byte[]> rowsByModuleId = new Int2ObjectHashMap<>();
  private final IntHashSet changedModuleIds = new IntHashSet();

  public @Nullable VersionLayout findLayout(int moduleId, int version) {
    byte[] row = rowsByModuleId.get(moduleId);
    if (row == null) {
      return null;
    }
    for (WireReader reader = new WireReader(row); reader.hasRemaining(); ) {
      var layout = new VersionLayout(reader.readCount(), reader.readCount(), reader.readLong());
      if (layout.version() == version) {
        return layout;
      }
    }
    return null;
  }

  public static byte[] encodeRow(List<VersionLayout> layouts) {
    WireWriter row = new WireWriter();
    for (VersionLayout layout : layouts) {
      row.writeVarint(layout.version()).writeVarint(layout.layout()).writeLong(layout.binaryHash());
    }
    return row.toByteArray();
  }

  public void setRow(int moduleId, byte[] row) {
    rowsByModuleId.put(moduleId, row);
    changedModuleIds.add(moduleId);
  }

  @Override
  public List<TableLoad> listLoads(int formatVersion) {
    return List.of(
        new TableLoad(
            Table.VERSION_LAYOUTS,
            row -> rowsByModuleId.put((int) Table.readId(row.key()), row.value())));
  }

  @Override
  public void collectChanges(WriteBatch batch) {
    for (int moduleId : changedModuleIds) {
      byte[] row = rowsByModuleId.get(moduleId);
      byte[] rowKey = Table.VERSION_LAYOUTS.createKey(moduleId);
      if (row == null) {
        batch.delete(rowKey);
      } else {
        batch.put(rowKey, row);
      }
    }
    changedModuleIds.clear();
  }

  @Override
  public void dropModule(StreamState stream, int moduleId) {
    if (rowsByModuleId.remove(moduleId) != null) {
      changedModuleIds.add(moduleId);
    }
  }
}
