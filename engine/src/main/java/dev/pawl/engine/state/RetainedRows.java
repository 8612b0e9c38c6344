package dev.pawl.engine.state;

import static java.util.Objects.requireNonNull;

import dev.pawl.engine.state.rows.StoredQueue;
import dev.pawl.engine.state.rows.Table;
import dev.pawl.protocol.wire.WireReader;
import dev.pawl.protocol.wire.WireWriter;
import dev.pawl.storage.KeyRange;
import dev.pawl.storage.KeyValue;
import dev.pawl.storage.WriteBatch;
import java.nio.ByteBuffer;

/**
 * The rows of outputs and dead letters. Each has a body, a row in the partition's index, and a row
 * in one of its stream's two indexes. Format 1 had no indexes by stream.
 *
 * <pre>
 * partition's index: | stream | is dead letter u8 | body size |
 * stream's index:    | body size | module id |
 * </pre>
 */
public final class RetainedRows {
  public static final PartitionIndex PARTITION_INDEX = new PartitionIndex();
  static final StreamIndex OUTPUT_INDEX = new StreamIndex(Table.STREAM_OUTPUTS);
  public static final StreamIndex DEAD_LETTER_INDEX = new StreamIndex(Table.STREAM_DEAD_LETTERS);

  private RetainedRows() {}

  /** All entries by sequence. It writes and deletes their bodies too. */
  public static final class PartitionIndex implements StoredQueue.Layout<Retained> {
    @Override
    public byte[] createKey(Retained entry) {
      return Table.RETAINED_INDEX.createKey(entry.sequence);
    }

    @Override
    public Retained decode(KeyValue row) {
      WireReader reader = new WireReader(row.value());
      return new Retained(
          Table.readId(row.key()),
          reader.readCount(),
          reader.readBoolean(),
          reader.readCount(),
          Retained.UNKNOWN_MODULE_ID);
    }

    @Override
    public void write(Retained entry, WriteBatch batch) {
      WireWriter row = new WireWriter().writeVarint(entry.streamId);
      row.writeBoolean(entry.isDeadLetter).writeVarint(entry.bodyBytes);
      batch.put(createKey(entry), row.getArray(), 0, row.getSize());
      batch.put(Table.RETAINED_BODIES.createKey(entry.sequence), requireNonNull(entry.body));
    }

    @Override
    public void delete(Retained entry, WriteBatch batch) {
      batch.delete(createKey(entry));
      batch.delete(Table.RETAINED_BODIES.createKey(entry.sequence));
    }

    @Override
    public int getVariableBytes(Retained entry) {
      return entry.body == null ? 0 : entry.bodyBytes;
    }

    @Override
    public void onStored(Retained entry) {
      entry.body = null;
    }
  }

  /** The outputs, or the dead letters, of each stream by sequence. */
  public record StreamIndex(Table table) implements StoredQueue.Layout<Retained> {
    KeyRange getRange(int streamId) {
      return table.getRange(streamId);
    }

    @Override
    public byte[] createKey(Retained entry) {
      return table
          .startKey(Integer.BYTES + Long.BYTES)
          .putInt(entry.streamId)
          .putLong(entry.sequence)
          .array();
    }

    @Override
    public Retained decode(KeyValue row) {
      ByteBuffer key = ByteBuffer.wrap(row.key()).position(Table.FIELDS_OFFSET);
      int streamId = key.getInt();
      WireReader reader = new WireReader(row.value());
      boolean isDeadLetter = table == Table.STREAM_DEAD_LETTERS;
      return new Retained(
          key.getLong(), streamId, isDeadLetter, reader.readCount(), reader.readCount());
    }

    @Override
    public void write(Retained entry, WriteBatch batch) {
      WireWriter row = new WireWriter().writeVarint(entry.bodyBytes).writeVarint(entry.moduleId);
      batch.put(createKey(entry), row.getArray(), 0, row.getSize());
    }

    @Override
    public int getVariableBytes(Retained entry) {
      return 0;
    }
  }
}
