package dev.pawl.protocol.wire;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** A growing buffer of little-endian integers, LEB128 varints and length-prefixed bytes. */
public final class WireWriter {
  private static final int MAX_VARINT_BYTES = 10;

  private byte[] array;
  private int size;

  public WireWriter() {
    this(64);
  }

  public WireWriter(int initialCapacity) {
    array = new byte[initialCapacity];
  }

  public WireWriter writeByte(int value) {
    ensureCapacity(1);
    array[size++] = (byte) value;
    return this;
  }

  public WireWriter writeBoolean(boolean value) {
    return writeByte(value ? 1 : 0);
  }

  public WireWriter writeInt(int value) {
    int offset = reserve(Integer.BYTES);
    Bytes.putInt(array, offset, value);
    return this;
  }

  public WireWriter writeLong(long value) {
    int offset = reserve(Long.BYTES);
    Bytes.putLong(array, offset, value);
    return this;
  }

  /** Writes 1 to 10 bytes; a negative value takes 10. */
  public WireWriter writeVarint(long value) {
    ensureCapacity(MAX_VARINT_BYTES);
    byte[] target = array;
    int offset = size;
    long remaining = value;
    while ((remaining & ~0x7fL) != 0) {
      target[offset++] = (byte) (remaining | 0x80);
      remaining >>>= 7;
    }
    target[offset] = (byte) remaining;
    size = offset + 1;
    return this;
  }

  public WireWriter writeRaw(byte[] source, int offset, int length) {
    int destination = reserve(length);
    System.arraycopy(source, offset, array, destination, length);
    return this;
  }

  public WireWriter writeSized(byte[] source) {
    return writeSized(source, 0, source.length);
  }

  public WireWriter writeSized(byte[] source, int offset, int length) {
    return writeVarint(length).writeRaw(source, offset, length);
  }

  public WireWriter writeString(String value) {
    return writeSized(value.getBytes(StandardCharsets.UTF_8));
  }

  /** Starts bytes that follow their length, and returns the argument for {@link #endSized}. */
  public int beginSized() {
    return reserve(1) + 1;
  }

  /** Puts the length of everything written since {@link #beginSized} in front of it. */
  public void endSized(int start) {
    int length = size - start;
    int extraBytes = (Integer.SIZE - 1 - Integer.numberOfLeadingZeros(length | 1)) / 7;
    ensureCapacity(MAX_VARINT_BYTES);
    System.arraycopy(array, start, array, start + extraBytes, length);
    size = start - 1;
    writeVarint(length);
    size += length;
  }

  /** Appends {@code length} bytes of unspecified content, and returns their offset. */
  public int reserve(int length) {
    ensureCapacity(length);
    size += length;
    return size - length;
  }

  public int getSize() {
    return size;
  }

  /** Discards everything after the first {@code newSize} bytes. */
  public void truncate(int newSize) {
    size = newSize;
  }

  /** Returns the backing array, which the next write may replace. */
  public byte[] getArray() {
    return array;
  }

  public byte[] toByteArray() {
    return Arrays.copyOf(array, size);
  }

  /** Returns a reader over the backing array. */
  public WireReader toReader() {
    return new WireReader(array, 0, size);
  }

  private void ensureCapacity(int length) {
    if (length > array.length - size) {
      grow(length);
    }
  }

  /** Kept out of {@link #ensureCapacity}, which is inlined into every write. */
  private void grow(int length) {
    array = Arrays.copyOf(array, Math.max(Math.addExact(size, length), array.length * 2));
  }
}
