package dev.pawl.protocol.wire;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Little-endian access to byte arrays. */
public final class Bytes {
  public static final byte[] EMPTY = {};

  private static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private Bytes() {}

  public static int getInt(byte[] array, int offset) {
    return (int) INTS.get(array, offset);
  }

  public static void putInt(byte[] array, int offset, int value) {
    INTS.set(array, offset, value);
  }

  public static long getLong(byte[] array, int offset) {
    return (long) LONGS.get(array, offset);
  }

  public static void putLong(byte[] array, int offset, long value) {
    LONGS.set(array, offset, value);
  }

  /** Returns the last {@code length % 8} bytes of a range, as the low bytes of a word. */
  public static long getTail(byte[] array, int offset, int length) {
    if (length >= Long.BYTES) {
      int unusedBits = Long.SIZE - Byte.SIZE * (length % Long.BYTES);
      return getLong(array, offset + length - Long.BYTES) >>> (unusedBits - 1) >>> 1;
    }
    long word = 0;
    for (int index = length - 1; index >= 0; index--) {
      word = word << Byte.SIZE | (array[offset + index] & 0xff);
    }
    return word;
  }
}
