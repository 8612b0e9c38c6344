package dev.pawl.protocol;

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
}
