package dev.pawl.engine.state;

import dev.pawl.engine.state.rows.RowKind;
import dev.pawl.engine.state.rows.Table;
import dev.pawl.protocol.values.Removal;
import dev.pawl.protocol.wire.Bytes;
import dev.pawl.protocol.wire.WireReader;
import dev.pawl.protocol.wire.WireWriter;
import dev.pawl.storage.KeyValue;
import dev.pawl.storage.WriteBatch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * What a partition keeps so that an accepted loss undoes no removal or erasure: its latest {@link
 * Removal}s, and how far it has repeated the erasures that it lost.
 *
 * <pre>
 * row:     | position up to which lost erasures are repeated | removals, oldest first |
 * removal: | history epoch of the catalog | kind u8 | stream | id |
 * </pre>
 */
public final class LossNotes implements RowKind {
  /** Holds about a thousand removals. */
  private static final int MAX_REMOVAL_BYTES = 12 << 10;

  private record Note(long catalogEpoch, Removal removal) {}

  private byte[] encodedRemovals = Bytes.EMPTY;
  private long repeatedPosition;
  private boolean isDirty;

  /** Returns the history epoch of the catalog at {@code revision}. */
  public static long getCatalogEpoch(long revision) {
    return revision >>> Integer.SIZE;
  }

  /** Returns the removals that were noted in {@code minCatalogEpoch} or later. */
  public List<Removal> listRemovals(long minCatalogEpoch) {
    List<Removal> removals = new ArrayList<>();
    for (WireReader reader = new WireReader(encodedRemovals); reader.hasRemaining(); ) {
      Note note = readNote(reader);
      if (note.catalogEpoch() >= minCatalogEpoch) {
        removals.add(note.removal());
      }
    }
    return removals;
  }

  public void addRemoval(long catalogEpoch, Removal removal) {
    WireWriter writer = new WireWriter().writeRaw(encodedRemovals, 0, encodedRemovals.length);
    writer.writeVarint(catalogEpoch).writeByte(removal.kind().ordinal());
    WireReader reader = writer.writeVarint(removal.streamId()).writeVarint(removal.id()).toReader();
    while (reader.getRemaining() > MAX_REMOVAL_BYTES) {
      var _ = readNote(reader);
    }
    encodedRemovals = copyRemaining(reader);
    isDirty = true;
  }

  /** Returns the position up to which the erasures that this partition lost are repeated. */
  public long getRepeatedPosition() {
    return repeatedPosition;
  }

  public void setRepeatedPosition(long position) {
    repeatedPosition = position;
    isDirty = true;
  }

  private static Note readNote(WireReader reader) {
    return new Note(
        reader.readVarint(),
        new Removal(
            reader.readEnum(Removal.Kind.values()), reader.readCount(), reader.readVarint()));
  }

  private static byte[] copyRemaining(WireReader reader) {
    int start = reader.getPosition();
    return Arrays.copyOfRange(reader.getArray(), start, start + reader.getRemaining());
  }

  @Override
  public long getSizeBytes() {
    return encodedRemovals.length;
  }

  @Override
  public List<TableLoad> listLoads(int formatVersion) {
    return List.of(new TableLoad(Table.LOSS_NOTES, this::load));
  }

  private void load(KeyValue row) {
    WireReader reader = new WireReader(row.value());
    repeatedPosition = reader.readVarint();
    encodedRemovals = copyRemaining(reader);
  }

  @Override
  public void collectChanges(WriteBatch batch) {
    if (isDirty) {
      WireWriter row = new WireWriter().writeVarint(repeatedPosition);
      row.writeRaw(encodedRemovals, 0, encodedRemovals.length);
      batch.put(Table.LOSS_NOTES.createKey(0), row.toByteArray());
      isDirty = false;
    }
  }
}
