package dev.pawl.storage;

import dev.pawl.protocol.wire.Bytes;
import dev.pawl.protocol.wire.WireReader;
import dev.pawl.protocol.wire.WireWriter;
import dev.pawl.storage.disk.Checksums;
import java.util.Arrays;

/**
 * A movable view of one encoded row. Batches and runs share the encoding, so a row is copied whole.
 *
 * <pre>
 * key length, varint | value length + 1, or 0 for a tombstone, varint | key | value
 * </pre>
 */
public final class Row {
  static final int TOMBSTONE = -1;

  /** The capacity that {@link WireWriter} requires for the two varints. */
  static final int MAX_HEADER_BYTES = 15;

  private final WireReader reader = new WireReader(Bytes.EMPTY);
  private byte[] array = Bytes.EMPTY;
  private int start;
  private int keyStart;
  private int keyEnd;
  private int end;
  private boolean isTombstone;

  /** Encodes a row, which is a tombstone if {@code valueLength} is {@link #TOMBSTONE}. */
  public static void encode(
      WireWriter target, byte[] key, byte[] value, int offset, int valueLength) {
    target.writeVarint(key.length).writeVarint(valueLength + 1L).writeRaw(key, 0, key.length);
    target.writeRaw(value, offset, Math.max(valueLength, 0));
  }

  /** Returns a row that serves as a search key. */
  public static Row ofKey(byte[] key) {
    Row row = new Row();
    row.array = key;
    row.keyEnd = key.length;
    return row;
  }

  /** Points this view at the row that starts at {@code offset} and ends by {@code limit}. */
  public Row wrap(byte[] source, int offset, int limit) {
    reader.wrap(source, offset, limit);
    int keyLength = reader.readCount();
    int valueLength = reader.readCount() - 1;
    array = source;
    start = offset;
    keyStart = reader.skip(keyLength);
    keyEnd = reader.skip(Math.max(valueLength, 0));
    end = reader.getPosition();
    isTombstone = valueLength == TOMBSTONE;
    return this;
  }

  public boolean isTombstone() {
    return isTombstone;
  }

  /** Returns the offset that follows this row. */
  public int getEnd() {
    return end;
  }

  public int getKeyLength() {
    return keyEnd - keyStart;
  }

  /** Returns 1 to 7 bytes of the key from {@code offset}, big-endian and zero-padded. */
  public long getKeyBytes(int offset, int byteCount) {
    int index = keyStart + offset;
    int length = Math.min(byteCount, keyEnd - index);
    long word =
        index + Long.BYTES <= array.length
            ? Bytes.getLong(array, index) & ((1L << (length * Byte.SIZE)) - 1)
            : Bytes.getTail(array, index, length);
    return Long.reverseBytes(word) >>> ((Long.BYTES - byteCount) * Byte.SIZE);
  }

  public int compareKey(Row other) {
    return Arrays.compareUnsigned(
        array, keyStart, keyEnd, other.array, other.keyStart, other.keyEnd);
  }

  public int compareKey(byte[] key) {
    return Arrays.compareUnsigned(array, keyStart, keyEnd, key, 0, key.length);
  }

  public int hashKey() {
    return Checksums.compute(array, keyStart, getKeyLength());
  }

  public byte[] copyKey() {
    return Arrays.copyOfRange(array, keyStart, keyEnd);
  }

  public byte[] copyValue() {
    return Arrays.copyOfRange(array, keyEnd, end);
  }

  public void writeTo(WireWriter target) {
    target.writeRaw(array, start, end - start);
  }

  /** Writes this row with an empty value. A tombstone stays one. */
  public void writeKeyTo(WireWriter target) {
    target.writeVarint(getKeyLength()).writeVarint(isTombstone ? 0 : 1);
    target.writeRaw(array, keyStart, getKeyLength());
  }
}
