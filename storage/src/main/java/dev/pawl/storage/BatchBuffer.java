package dev.pawl.storage;

import dev.pawl.protocol.wire.Bytes;
import dev.pawl.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * The content of a {@link WriteBatch}. An event loop fills it, so rows go into small chunks that
 * are never copied or resized.
 */
public final class BatchBuffer {
  private static final int MIN_CHUNK_BYTES = 256;
  private static final int MAX_CHUNK_BYTES = 64 << 10;
  private static final int CACHE_LINE_BYTES = 64;

  /** Deletes the stored rows in {@code range}, and those among the batch's first rows. */
  public record RangeDeletion(KeyRange range, int precedingRowCount) {}

  private final List<WireWriter> chunks = new ArrayList<>();
  private final List<RangeDeletion> rangeDeletions = new ArrayList<>();
  private WireWriter chunk = new WireWriter(0);
  private int rowCount;
  private long sizeBytes;

  public void put(byte[] key, byte[] value, int offset, int length) {
    append(key, value, offset, length);
  }

  public void delete(byte[] key) {
    append(key, Bytes.EMPTY, 0, Row.TOMBSTONE);
  }

  public void deleteRange(KeyRange range) {
    KeyRange copy = new KeyRange(range.start().clone(), range.end().clone());
    rangeDeletions.add(new RangeDeletion(copy, rowCount));
    sizeBytes += range.start().length + range.end().length + 2L;
  }

  public long getSizeBytes() {
    return sizeBytes;
  }

  /** Passes each change to {@code visitor}, in order. */
  public void accept(WriteBatch.Visitor visitor) {
    long[] addresses = listAddresses();
    Row row = new Row();
    int ordinal = 0;
    for (RangeDeletion deletion : rangeDeletions) {
      while (ordinal < deletion.precedingRowCount) {
        visitRow(viewRow(addresses[ordinal++], row), visitor);
      }
      visitor.deleteRange(deletion.range);
    }
    while (ordinal < rowCount) {
      visitRow(viewRow(addresses[ordinal++], row), visitor);
    }
  }

  public List<RangeDeletion> getRangeDeletions() {
    return rangeDeletions;
  }

  /** Returns each row's chunk index and offset, in the order in which the rows were added. */
  private long[] listAddresses() {
    return listAddresses(_ -> {});
  }

  /** Like {@link #listAddresses()}, and also passes each row to {@code visitor}. */
  public long[] listAddresses(Consumer<Row> visitor) {
    long[] addresses = new long[rowCount];
    Row row = new Row();
    int ordinal = 0;
    for (int index = 0; index < chunks.size(); index++) {
      for (int offset = 0; offset < chunks.get(index).getSize(); offset = row.getEnd()) {
        addresses[ordinal] = (long) index << Integer.SIZE | offset;
        visitor.accept(viewRow(addresses[ordinal++], row));
      }
    }
    return addresses;
  }

  public Row viewRow(long address, Row row) {
    WireWriter source = chunks.get((int) (address >>> Integer.SIZE));
    return row.wrap(source.getArray(), (int) address, source.getSize());
  }

  /** Reads the first cache lines of a row without decoding it, and returns a value from them. */
  public int touchRow(long address) {
    byte[] array = chunks.get((int) (address >>> Integer.SIZE)).getArray();
    int offset = (int) address;
    return array[offset]
        + array[Math.min(offset + CACHE_LINE_BYTES, array.length - 1)]
        + array[Math.min(offset + 2 * CACHE_LINE_BYTES, array.length - 1)];
  }

  private void append(byte[] key, byte[] value, int offset, int length) {
    int maxRowBytes = Row.MAX_HEADER_BYTES + key.length + Math.max(length, 0);
    if (maxRowBytes > chunk.getArray().length - chunk.getSize()) {
      int chunkBytes = Math.clamp(sizeBytes, MIN_CHUNK_BYTES, MAX_CHUNK_BYTES);
      chunk = new WireWriter(Math.max(chunkBytes, maxRowBytes));
      chunks.add(chunk);
    }
    int start = chunk.getSize();
    Row.encode(chunk, key, value, offset, length);
    sizeBytes += chunk.getSize() - start;
    rowCount++;
  }

  private static void visitRow(Row row, WriteBatch.Visitor visitor) {
    if (row.isTombstone()) {
      visitor.delete(row.copyKey());
    } else {
      visitor.put(row.copyKey(), row.copyValue());
    }
  }
}
