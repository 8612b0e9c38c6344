package dev.pawl.sandbox.interpreter;

import static java.lang.Double.doubleToLongBits;
import static java.lang.Float.floatToIntBits;

import dev.pawl.sandbox.api.Trap;

/** The numeric instructions that are too rare or too large for {@link DispatchLoop}. */
public final class RareNumerics {
  /** The fuel of each, besides its own word. */
  public static final int EXTRA_WORDS = 2;

  private RareNumerics() {}

  /**
   * Applies the instruction with {@link dev.pawl.sandbox.decode.NumericCompiler}'s {@code opcode}
   * to register values.
   */
  public static long evaluate(int opcode, long b, long c) {
    float floatB = Float.intBitsToFloat((int) b);
    float floatC = Float.intBitsToFloat((int) c);
    double doubleB = Double.longBitsToDouble(b);
    return switch (opcode) {
      case 0x67 -> Integer.numberOfLeadingZeros((int) b);
      case 0x68 -> Integer.numberOfTrailingZeros((int) b);
      case 0x69 -> Integer.bitCount((int) b);
      case 0x78 -> Integer.rotateRight((int) b, (int) c);
      case 0x79 -> Long.numberOfLeadingZeros(b);
      case 0x7A -> Long.numberOfTrailingZeros(b);
      case 0x7B -> Long.bitCount(b);
      case 0x8A -> Long.rotateRight(b, (int) c);
      case 0x8D -> floatToIntBits((float) Math.ceil(floatB));
      case 0x8E -> floatToIntBits((float) Math.floor(floatB));
      case 0x8F -> floatToIntBits((float) roundTowardZero(floatB));
      case 0x90 -> floatToIntBits((float) Math.rint(floatB));
      case 0x96 -> floatToIntBits(Math.min(floatB, floatC));
      case 0x97 -> floatToIntBits(Math.max(floatB, floatC));
      case 0x98 -> (b & Integer.MAX_VALUE) | (c & Integer.MIN_VALUE); // f32.copysign
      case 0x9B -> doubleToLongBits(Math.ceil(doubleB));
      case 0x9C -> doubleToLongBits(Math.floor(doubleB));
      case 0x9D -> doubleToLongBits(roundTowardZero(doubleB));
      case 0x9E -> doubleToLongBits(Math.rint(doubleB));
      case 0xA6 -> (b & Long.MAX_VALUE) | (c & Long.MIN_VALUE); // f64.copysign
      case 0xA9 -> saturateToU32(requireUnsigned(floatB, 0x1p32));
      case 0xAB -> saturateToU32(requireUnsigned(doubleB, 0x1p32));
      case 0xAF -> saturateToU64(requireUnsigned(floatB, 0x1p64));
      case 0xB1 -> saturateToU64(requireUnsigned(doubleB, 0x1p64));
      case 0xB5 -> floatToIntBits(b >= 0 ? (float) b : (float) halveUnsigned(b) * 2);
      case 0xBA -> doubleToLongBits(b >= 0 ? (double) b : (double) halveUnsigned(b) * 2);
      case 0xC6 -> saturateToU32(floatB);
      case 0xC8 -> saturateToU32(doubleB);
      case 0xCA -> saturateToU64(floatB);
      case 0xCC -> saturateToU64(doubleB);
      default -> throw new IllegalArgumentException("no rare numeric opcode " + opcode);
    };
  }

  /** Returns whether the result of {@code opcode} has 64 bits. */
  public static boolean isResultWide(int opcode) {
    return switch (opcode) {
      case 0x79, 0x7A, 0x7B, 0x8A, 0x9B, 0x9C, 0x9D, 0x9E, 0xA6, 0xAF, 0xB1, 0xBA, 0xCA, 0xCC ->
          true;
      default -> false;
    };
  }

  static Trap createTruncationTrap(double value) {
    return new Trap(Double.isNaN(value) ? "invalid conversion to integer" : "integer overflow");
  }

  private static double roundTowardZero(double value) {
    return value < 0 ? Math.ceil(value) : Math.floor(value);
  }

  /** Keeps the lowest bit, so that the later conversion rounds as the whole value would. */
  private static long halveUnsigned(long value) {
    return value >>> 1 | (value & 1);
  }

  private static double requireUnsigned(double value, double exclusiveLimit) {
    if (value > -1 && value < exclusiveLimit) {
      return value;
    }
    throw createTruncationTrap(value);
  }

  private static int saturateToU32(double value) {
    return (int) Math.clamp((long) value, 0, 0xFFFF_FFFFL);
  }

  private static long saturateToU64(double value) {
    return value >= 0x1p63 ? (long) (value - 0x1p63) | Long.MIN_VALUE : Math.max((long) value, 0);
  }
}
