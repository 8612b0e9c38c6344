package dev.pawl.bench.workload;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** Hashing and little-endian access for generators and models. Mirrors {@code bench_guest.h}. */
public final class GuestMath {
  static final long GOLDEN_GAMMA = 0x9e3779b97f4a7c15L;

  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

  private GuestMath() {}

  /** Returns value number {@code index} of the SplitMix64 sequence of {@code seed}. */
  public static long getRandom(long seed, long index) {
    long value = seed + (index + 1) * GOLDEN_GAMMA;
    value = (value ^ (value >>> 30)) * 0xbf58476d1ce4e5b9L;
    value = (value ^ (value >>> 27)) * 0x94d049bb133111ebL;
    return value ^ (value >>> 31);
  }

  /** Folds {@code word} into an order-sensitive digest. */
  public static long foldWord(long digest, long word) {
    return Long.rotateLeft((digest ^ word) * GOLDEN_GAMMA, 29);
  }

  /** Returns the send time with which every benchmark output ends. */
  public static long getSendTime(byte[] output) {
    return getLong(output, output.length - Long.BYTES);
  }

  /** Returns {@code alert} followed by {@code sendTime}. */
  static byte[] createOutput(String alert, long sendTime) {
    byte[] output =
        Arrays.copyOf(alert.getBytes(StandardCharsets.US_ASCII), alert.length() + Long.BYTES);
    putLong(output, alert.length(), sendTime);
    return output;
  }

  /** XORs {@code state} from {@code offset} with a stream that has {@code forcedBits} set. */
  static void scrambleState(byte[] state, int offset, long seed, long forcedBits) {
    long stream = seed;
    for (int position = offset; position < state.length; position += Long.BYTES) {
      stream = foldWord(stream, GOLDEN_GAMMA);
      putLong(state, position, getLong(state, position) ^ (stream | forcedBits));
    }
  }

  /** XORs {@code wordCount} words from {@code offset} with masks that depend on {@code seed}. */
  static void toggleMask(byte[] bytes, int offset, int wordCount, long seed) {
    for (int index = 0; index < wordCount; index++) {
      int position = offset + index * Long.BYTES;
      putLong(bytes, position, getLong(bytes, position) ^ (seed * GOLDEN_GAMMA * (2L * index + 1)));
    }
  }

  static long getLong(byte[] bytes, int offset) {
    return (long) LONGS.get(bytes, offset);
  }

  static void putLong(byte[] bytes, int offset, long value) {
    LONGS.set(bytes, offset, value);
  }

  static int getInt(byte[] bytes, int offset) {
    return (int) INTS.get(bytes, offset);
  }

  static long getUnsignedInt(byte[] bytes, int offset) {
    return Integer.toUnsignedLong(getInt(bytes, offset));
  }

  static void putInt(byte[] bytes, int offset, int value) {
    INTS.set(bytes, offset, value);
  }

  static int getUnsignedShort(byte[] bytes, int offset) {
    return (bytes[offset] & 0xff) | (bytes[offset + 1] & 0xff) << 8;
  }

  static void putShort(byte[] bytes, int offset, int value) {
    bytes[offset] = (byte) value;
    bytes[offset + 1] = (byte) (value >>> 8);
  }
}
