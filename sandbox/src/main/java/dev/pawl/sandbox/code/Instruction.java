package dev.pawl.sandbox.code;

/**
 * Encodes and decodes the 64-bit words of the register code.
 *
 * <pre>
 *  63         48 47         32 31         16 15      8 7       0
 * +-------------+-------------+-------------+---------+---------+
 * |      c      |      b      |      a      |    d    | opcode  |
 * +-------------+-------------+-------------+---------+---------+
 * |  immediate  |             |     jump distance     |
 * </pre>
 *
 * <p>Operands name registers of the current frame, which holds the function's constants (downwards
 * from {@link #ZERO}), its locals (upwards from {@link #FIRST_LOCAL}) and then its operand stack.
 * {@code a}, {@code b} and {@code c} are stored as byte offsets, so decoding one is a single load.
 * {@code d} is a register number or a small count. A jump's distance is in words from the next one.
 */
public final class Instruction {
  public static final int REGISTER_COUNT = 1 << 13;
  public static final int FIRST_LOCAL = 128;

  /** The register of the constant 0, which every function has. */
  public static final int ZERO = FIRST_LOCAL - 1;

  public static final int MAX_D = 0xFF;
  public static final int MAX_IMMEDIATE = 0xFFFF;
  public static final int MAX_DISTANCE = (1 << 23) - 1;

  private Instruction() {}

  public static long encode(int op, int a, int b, int c, int d) {
    return encodeImmediate(op, a, b, c * Long.BYTES, d);
  }

  public static long encodeImmediate(int op, int a, int b, int immediate, int d) {
    return op | (long) d << 8 | (long) a << 19 | (long) b << 35 | (long) immediate << 48;
  }

  public static long withOp(long word, int op) {
    return (word & ~0xFFL) | op;
  }

  public static long withA(long word, int a) {
    return (word & ~0xFFFF_0000L) | (long) a << 19;
  }

  public static long withD(long word, int d) {
    return (word & ~0xFF00L) | (long) d << 8;
  }

  public static long withDistance(long word, int distance) {
    return (word & ~0xFFFF_FF00L) | Integer.toUnsignedLong(distance << 8);
  }

  public static int getOp(long word) {
    return (int) word & 0xFF;
  }

  public static int getA(long word) {
    return (char) (word >>> 16) >> 3;
  }

  public static int getB(long word) {
    return (char) (word >>> 32) >> 3;
  }

  public static int getC(long word) {
    return getImmediate(word) >> 3;
  }

  public static int getD(long word) {
    return (int) word >> 8 & MAX_D;
  }

  public static int getImmediate(long word) {
    return (int) (word >>> 48);
  }

  public static int getDistance(long word) {
    return (int) word >> 8;
  }
}
