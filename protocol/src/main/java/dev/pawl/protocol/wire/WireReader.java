package dev.pawl.protocol.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;

/**
 * Reads what {@link WireWriter} wrote. Every length is checked before allocation, and bad input
 * throws {@link MalformedDataException}.
 */
public final class WireReader {
  private static final char REPLACEMENT_CHARACTER = '\uFFFD';

  private byte[] array;
  private int position;
  private int limit;

  public WireReader(byte[] array) {
    this(array, 0, array.length);
  }

  public WireReader(byte[] array, int position, int limit) {
    this.array = array;
    this.position = position;
    this.limit = limit;
  }

  /** Points this reader at the bytes in [{@code position}, {@code limit}) of {@code array}. */
  @SuppressWarnings("ReferenceEquality") // Storing a reference costs a G1 barrier with a fence.
  public WireReader wrap(byte[] array, int position, int limit) {
    if (this.array != array) {
      this.array = array;
    }
    this.position = position;
    this.limit = limit;
    return this;
  }

  /** Reads an unsigned byte. */
  public int readByte() {
    return array[skip(1)] & 0xff;
  }

  public boolean readBoolean() {
    return readByte() != 0;
  }

  /** Reads a one-byte index into {@code constants}. */
  public <E> E readEnum(E[] constants) {
    int ordinal = readByte();
    if (ordinal >= constants.length) {
      throw new MalformedDataException("ordinal " + ordinal + " exceeds " + (constants.length - 1));
    }
    return constants[ordinal];
  }

  public int readInt() {
    return Bytes.getInt(array, skip(Integer.BYTES));
  }

  public long readLong() {
    return Bytes.getLong(array, skip(Long.BYTES));
  }

  public long readVarint() {
    int start = position;
    if (limit - start >= 2) {
      // Most varints have one or two bytes, in no pattern that a branch predictor could learn.
      int first = array[start];
      int continues = first >> 7;
      int second = array[start + 1] & continues;
      if (second >= 0) {
        position = start + 1 - continues;
        return (first & 0x7f) | second << 7;
      }
    }
    return readLongVarint();
  }

  private long readLongVarint() {
    long value = 0;
    for (int shift = 0; shift < Long.SIZE; shift += 7) {
      byte next = array[skip(1)];
      value |= (next & 0x7fL) << shift;
      if (next >= 0) {
        return value;
      }
    }
    throw new MalformedDataException("varint before offset " + position + " exceeds 10 bytes");
  }

  /** Reads a varint that must be in [0, {@link Integer#MAX_VALUE}]. */
  public int readCount() {
    int start = position;
    if (start < limit && array[start] >= 0) {
      position = start + 1;
      return array[start];
    }
    return readLargeCount();
  }

  private int readLargeCount() {
    long value = readVarint();
    if (value < 0 || value > Integer.MAX_VALUE) {
      throw new MalformedDataException("count " + value + " is out of range");
    }
    return (int) value;
  }

  public byte[] readSized() {
    int offset = skip(readCount());
    return Arrays.copyOfRange(array, offset, position);
  }

  public String readString() {
    int length = readCount();
    return decodeUtf8(array, skip(length), length);
  }

  /** Reads a count, and then that many elements. Each element must take at least one byte. */
  public <E> List<E> readList(Function<WireReader, E> elementReader) {
    List<E> elements = new ArrayList<>();
    for (int remaining = readCount(); remaining > 0; remaining--) {
      elements.add(elementReader.apply(this));
    }
    return List.copyOf(elements);
  }

  /** Advances by {@code length} bytes, and returns their offset in {@link #getArray}. */
  public int skip(int length) {
    if (length < 0 || length > limit - position) {
      throw createTruncationError(length);
    }
    position += length;
    return position - length;
  }

  /** Kept out of {@link #skip}, which must be small enough to be inlined everywhere. */
  private MalformedDataException createTruncationError(int length) {
    return new MalformedDataException(
        "expected " + length + " bytes at offset " + position + ", found " + getRemaining());
  }

  public byte[] getArray() {
    return array;
  }

  public int getPosition() {
    return position;
  }

  public int getRemaining() {
    return limit - position;
  }

  public boolean hasRemaining() {
    return position < limit;
  }

  /**
   * Decodes a range of bytes without substituting characters, or throws {@link
   * MalformedDataException}.
   */
  public static String decodeUtf8(byte[] array, int offset, int length) {
    String text = new String(array, offset, length, UTF_8);
    if (text.indexOf(REPLACEMENT_CHARACTER) < 0) {
      return text;
    }
    ByteBuffer bytes = ByteBuffer.wrap(array, offset, length);
    try {
      return UTF_8.newDecoder().decode(bytes).toString();
    } catch (CharacterCodingException e) {
      throw new MalformedDataException("invalid UTF-8 at byte " + (bytes.position() - offset));
    }
  }
}
