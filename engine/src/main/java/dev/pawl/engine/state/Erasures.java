package dev.pawl.engine.state;

import dev.pawl.engine.log.LogRecord;
import dev.pawl.engine.log.RecordType;
import dev.pawl.engine.state.rows.RowKind;
import dev.pawl.engine.state.rows.RowKind.TableLoad;
import dev.pawl.engine.state.rows.StreamState;
import dev.pawl.engine.state.rows.Table;
import dev.pawl.protocol.wire.WireReader;
import dev.pawl.protocol.wire.WireWriter;
import dev.pawl.storage.KeyValue;
import dev.pawl.storage.WriteBatch;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * A partition's pending {@link Erasure}s. Once one has finished, or a stream is dropped, the next
 * flush asks the storage to purge its files.
 */
public final class Erasures implements RowKind {
  private final List<Erasure> pendingErasures = new ArrayList<>();
  private ErasureFilter filter = new ErasureFilter(pendingErasures);
  private long purgeMillis = WriteBatch.NO_PURGE;
  private boolean isDirty;

  /** Returns the pending erasures, oldest first. The caller must not change the list. */
  public List<Erasure> getPending() {
    return pendingErasures;
  }

  public ErasureFilter getFilter() {
    return filter;
  }

  /** Applies a {@link RecordType#ERASE_KEY}. */
  public void add(LogRecord record, String key, long position) {
    pendingErasures.add(
        new Erasure(
            record.getTenantId(),
            record.getStreamId(),
            key,
            position,
            record.getId(),
            record.getValue()));
    onChanged();
  }

  /** Applies a {@link RecordType#FINISH_ERASURES}. */
  public void finish(int streamId, long throughPosition) {
    Predicate<Erasure> isFinished =
        it -> it.streamId() == streamId && it.position() <= throughPosition;
    pendingErasures.stream().filter(isFinished).forEach(it -> requestPurge(it.erasedMillis()));
    if (pendingErasures.removeIf(isFinished)) {
      onChanged();
    }
  }

  /** See {@link WriteBatch#requestPurge}. */
  void requestPurge(long erasedMillis) {
    purgeMillis = Math.min(purgeMillis, erasedMillis);
  }

  private void onChanged() {
    filter = new ErasureFilter(pendingErasures);
    isDirty = true;
  }

  @Override
  public void dropStream(StreamState stream) {
    finish(stream.getId(), Long.MAX_VALUE);
  }

  @Override
  public List<TableLoad> listLoads(int formatVersion) {
    return List.of(new TableLoad(Table.ERASURES, this::load));
  }

  private void load(KeyValue row) {
    for (WireReader reader = new WireReader(row.value()); reader.hasRemaining(); ) {
      pendingErasures.add(Erasure.readFrom(reader));
    }
    filter = new ErasureFilter(pendingErasures);
  }

  @Override
  public void collectChanges(WriteBatch batch) {
    if (isDirty && pendingErasures.isEmpty()) {
      batch.delete(Table.ERASURES.createKey(0));
    } else if (isDirty) {
      WireWriter row = new WireWriter();
      pendingErasures.forEach(erasure -> erasure.writeTo(row));
      batch.put(Table.ERASURES.createKey(0), row.toByteArray());
    }
    isDirty = false;
    batch.requestPurge(purgeMillis);
    purgeMillis = WriteBatch.NO_PURGE;
  }
}
