package dev.pawl.engine.log;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.pawl.protocol.wire.Bytes;
import dev.pawl.protocol.wire.WireReader;
import dev.pawl.protocol.wire.WireWriter;
import java.util.Arrays;

/** A reusable view of a byte range, so that keys and payloads are passed without copying. */
public final class Slice {
  private static final long NON_ASCII_BITS = 0x8080808080808080L;

  private byte[] array = Bytes.EMPTY;
  private int offset;
  private int length;

  public static Slice of(byte[] array) {
    return new Slice().wrap(array, 0, array.length);
  }

  @SuppressWarnings("ReferenceEquality") // Storing a reference costs a G1 barrier with a fence.
  public Slice wrap(byte[] array, int offset, int length) {
    if (this.array != array) {
      this.array = array;
    }
    this.offset = offset;
    this.length = length;
    return this;
  }

  /** Drops the reference to the array, so that it can be collected. */
  public void clear() {
    wrap(Bytes.EMPTY, 0, 0);
  }

  public Slice wrap(Slice other) {
    return wrap(other.array, other.offset, other.length);
  }

  /** Points this slice at the length-prefixed bytes that {@code reader} is about to read. */
  public Slice readFrom(WireReader reader) {
    int size = reader.readCount();
    return wrap(reader.getArray(), reader.skip(size), size);
  }

  public void writeTo(WireWriter writer) {
    writer.writeSized(array, offset, length);
  }

  public byte[] getArray() {
    return array;
  }

  public int getOffset() {
    return offset;
  }

  public int getLength() {
    return length;
  }

  public boolean hasSameBytes(byte[] other, int otherOffset, int otherLength) {
    if (length != otherLength) {
      return false;
    }
    // Keys are short, and Arrays.equals takes longer to start than this loop to finish.
    long difference =
        Bytes.getTail(array, offset, length) ^ Bytes.getTail(other, otherOffset, length);
    for (int index = 0; index + Long.BYTES <= length; index += Long.BYTES) {
      difference |=
          Bytes.getLong(array, offset + index) ^ Bytes.getLong(other, otherOffset + index);
    }
    return difference == 0;
  }

  public boolean isUtf8() {
    long allBits = Bytes.getTail(array, offset, length);
    for (int index = 0; index + Long.BYTES <= length; index += Long.BYTES) {
      allBits |= Bytes.getLong(array, offset + index);
    }
    if ((allBits & NON_ASCII_BITS) == 0) {
      return true;
    }
    byte[] encodedAgain = decodeText().getBytes(UTF_8);
    return hasSameBytes(encodedAgain, 0, encodedAgain.length);
  }

  public byte[] toByteArray() {
    return Arrays.copyOfRange(array, offset, offset + length);
  }

  public String decodeText() {
    return new String(array, offset, length, UTF_8);
  }
}
