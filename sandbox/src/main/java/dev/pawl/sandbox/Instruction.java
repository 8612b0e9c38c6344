package dev.pawl.sandbox;

/**
 * Encodes and decodes the 64-bit words of the register code.
 *
 * <pre>
 *  63           47 46     34 33     21 20      8 7      0
 * +---------------+---------+---------+---------+--------+
 * |   immediate   |    a    |    c    |    b    | opcode |
 * +---------------+---------+---------+---------+--------+
 * |  wide operand (signed)  |
 * </pre>
 *
 * <p>{@code a}, {@code b} and {@code c} name registers of the current frame, which holds the
 * function's constants (downwards from {@link #ZERO}), its locals (upwards from {@link
 * #FIRST_LOCAL}) and then its operand stack. A jump's wide operand is relative to the next word.
 */
final class Instruction {
  static final int REGISTER_COUNT = 1 << 13;
  static final int FIRST_LOCAL = 128;

  /** The register of the constant 0, which every function has. */
  static final int ZERO = FIRST_LOCAL - 1;

  static final int MAX_IMMEDIATE = (1 << 17) - 1;
  static final int B_SHIFT = 8;
  static final int C_SHIFT = 21;
  static final int A_SHIFT = 34;
  static final int IMMEDIATE_SHIFT = 47;

  private static final long REGISTER_MASK = REGISTER_COUNT - 1;

  private Instruction() {}

  static long encode(int op, int a, int b, int c, int immediate) {
    return op
        | (long) b << B_SHIFT
        | (long) c << C_SHIFT
        | (long) a << A_SHIFT
        | (long) immediate << IMMEDIATE_SHIFT;
  }

  static long withOp(long word, int op) {
    return (word & ~0xFFL) | op;
  }

  static long withA(long word, int a) {
    return (word & ~(REGISTER_MASK << A_SHIFT)) | (long) a << A_SHIFT;
  }

  static long withWide(long word, int wide) {
    return (word & ((1L << A_SHIFT) - 1)) | (long) wide << A_SHIFT;
  }

  static int getOp(long word) {
    return (int) word & 0xFF;
  }

  static int getA(long word) {
    return (int) (word >>> A_SHIFT & REGISTER_MASK);
  }

  static int getB(long word) {
    return (int) (word >>> B_SHIFT & REGISTER_MASK);
  }

  static int getC(long word) {
    return (int) (word >>> C_SHIFT & REGISTER_MASK);
  }

  static int getImmediate(long word) {
    return (int) (word >>> IMMEDIATE_SHIFT);
  }

  static int getWide(long word) {
    return (int) (word >> A_SHIFT);
  }
}
