package dev.pawl.engine.state;

import static java.util.Objects.requireNonNull;

import dev.pawl.engine.log.Slice;
import dev.pawl.engine.state.rows.StoredQueue;
import dev.pawl.engine.state.rows.Table;
import dev.pawl.protocol.wire.WireReader;
import dev.pawl.protocol.wire.WireWriter;
import dev.pawl.storage.KeyRange;
import dev.pawl.storage.KeyValue;
import dev.pawl.storage.WriteBatch;
import java.nio.ByteBuffer;
import java.util.function.LongFunction;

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
  private static final StreamIndex OUTPUT_INDEX = new StreamIndex(Table.STREAM_OUTPUTS);
  public static final StreamIndex DEAD_LETTER_INDEX = new StreamIndex(Table.STREAM_DEAD_LETTERS);

  /** More consecutive rows are deleted as a range, which the index of its run keeps in memory. */
  private static final int MAX_SINGLE_DELETE_COUNT = 128;

  private static final int TOMBSTONE_BYTES = 48;

  private RetainedRows() {}

  static StreamIndex getStreamIndex(boolean isDeadLetter) {
    return isDeadLetter ? DEAD_LETTER_INDEX : OUTPUT_INDEX;
  }

  private static void deleteSpan(Retained span, LongFunction<byte[]> keyFactory, WriteBatch batch) {
    if (span.sequence - span.firstSequence >= MAX_SINGLE_DELETE_COUNT) {
      batch.deleteRange(
          new KeyRange(keyFactory.apply(span.firstSequence), keyFactory.apply(span.sequence + 1)));
      return;
    }
    for (long sequence = span.firstSequence; sequence <= span.sequence; sequence++) {
      batch.delete(keyFactory.apply(sequence));
    }
  }

  /** Returns what a flush needs for the tombstones of a span, beyond those of one entry. */
  private static int getTombstoneBytes(Retained span) {
    long furtherCount = span.sequence - span.firstSequence;
    return furtherCount < MAX_SINGLE_DELETE_COUNT ? (int) furtherCount * TOMBSTONE_BYTES : 0;
  }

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
      Slice body = requireNonNull(entry.body);
      batch.put(
          Table.RETAINED_BODIES.createKey(entry.sequence),
          body.getArray(),
          body.getOffset(),
          body.getLength());
    }

    @Override
    public void delete(Retained entry, WriteBatch batch) {
      deleteSpan(entry, Table.RETAINED_INDEX::createKey, batch);
      deleteSpan(entry, Table.RETAINED_BODIES::createKey, batch);
    }

    @Override
    public int getVariableBytes(Retained entry) {
      return getTombstoneBytes(entry);
    }
  }

  /** The outputs, or the dead letters, of each stream by sequence. */
  public record StreamIndex(Table table) implements StoredQueue.Layout<Retained> {
    KeyRange getRange(int streamId) {
      return table.getRange(streamId);
    }

    @Override
    public byte[] createKey(Retained entry) {
      return createKey(entry.streamId, entry.sequence);
    }

    private byte[] createKey(int streamId, long sequence) {
      return table.startKey(Integer.BYTES + Long.BYTES).putInt(streamId).putLong(sequence).array();
    }

    @Override
    public void delete(Retained entry, WriteBatch batch) {
      deleteSpan(entry, sequence -> createKey(entry.streamId, sequence), batch);
    }

    @Override
    public int getVariableBytes(Retained entry) {
      return getTombstoneBytes(entry);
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
  }
}
