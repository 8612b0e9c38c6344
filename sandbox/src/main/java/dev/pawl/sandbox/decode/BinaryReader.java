package dev.pawl.sandbox.decode;

import dev.pawl.sandbox.api.InvalidModuleException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** A bounds-checked cursor over part of a WebAssembly binary. Used by the loading thread. */
final class BinaryReader {
  private final byte[] bytes;
  private final int end;
  private int position;

  BinaryReader(byte[] bytes) {
    this(bytes, 0, bytes.length);
  }

  private BinaryReader(byte[] bytes, int position, int end) {
    this.bytes = bytes;
    this.position = position;
    this.end = end;
  }

  boolean hasRemaining() {
    return position < end;
  }

  int peekByte() throws InvalidModuleException {
    require(hasRemaining(), "unexpected end");
    return bytes[position] & 0xFF;
  }

  int readByte() throws InvalidModuleException {
    int value = peekByte();
    position++;
    return value;
  }

  long readLittleEndian(int byteCount) throws InvalidModuleException {
    long value = 0;
    for (int i = 0; i < byteCount; i++) {
      value |= (long) readByte() << (8 * i);
    }
    return value;
  }

  long readUnsigned32() throws InvalidModuleException {
    long value = 0;
    for (int shift = 0; shift < 35; shift += 7) {
      int next = readByte();
      value |= (long) (next & 0x7F) << shift;
      if (next < 0x80) {
        require(value >>> 32 == 0, "integer too large");
        return value;
      }
    }
    throw createError("integer representation too long");
  }

  long readSigned(int bitCount) throws InvalidModuleException {
    long value = 0;
    for (int shift = 0; shift < bitCount; shift += 7) {
      int next = readByte();
      if (next < 0x80) {
        long last = (long) next << 57 >> 57;
        long unusedBits = last >> Math.min(bitCount - shift - 1, 7);
        require(unusedBits == 0 || unusedBits == -1, "integer too large");
        return value | last << shift;
      }
      value |= (long) (next & 0x7F) << shift;
    }
    throw createError("integer representation too long");
  }

  /** Reads an index into a space of {@code count} entries of the given {@code kind}. */
  int readIndex(int count, String kind) throws InvalidModuleException {
    long index = readUnsigned32();
    if (index >= count) {
      throw createError("unknown " + kind + " " + index);
    }
    return (int) index;
  }

  /** Reads a vector's length. Every element takes a byte, which bounds allocations. */
  int readLength() throws InvalidModuleException {
    long length = readUnsigned32();
    require(length <= end - position, "length out of bounds");
    return (int) length;
  }

  /** Reads a length and returns a reader for that many bytes, which this reader skips. */
  BinaryReader readSlice() throws InvalidModuleException {
    int length = readLength();
    position += length;
    return new BinaryReader(bytes, position - length, position);
  }

  byte[] readBytes() throws InvalidModuleException {
    return readSlice().readRemaining();
  }

  byte[] readRemaining() {
    byte[] remaining = Arrays.copyOfRange(bytes, position, end);
    position = end;
    return remaining;
  }

  /** Returns a reader of the same remaining bytes, with its own position. */
  BinaryReader copy() {
    return new BinaryReader(bytes, position, end);
  }

  String readName() throws InvalidModuleException {
    try {
      return StandardCharsets.UTF_8.newDecoder().decode(ByteBuffer.wrap(readBytes())).toString();
    } catch (CharacterCodingException e) {
      throw createError("malformed UTF-8 in a name");
    }
  }

  void require(boolean condition, String reason) throws InvalidModuleException {
    if (!condition) {
      throw createError(reason);
    }
  }

  InvalidModuleException createError(String reason) {
    return new InvalidModuleException(reason + " at byte " + position);
  }

  InvalidModuleException createUnsupportedError(String feature) {
    return createError("unsupported feature: " + feature);
  }
}
