package dev.pawl.sandbox.code;

import java.nio.LongBuffer;

/**
 * The first word of a compiled function. Its constants follow in register order, then its code.
 *
 * <pre>
 *  47          32 31              16 15             0
 * +--------------+------------------+----------------+
 * | local count  | parameter count  | constant count |
 * +--------------+------------------+----------------+
 * </pre>
 */
public final class FunctionHeader {
  private FunctionHeader() {}

  /** {@code localCount} includes the parameters; {@code constants} are in descending order. */
  public static long[] prepend(
      int parameterCount, int localCount, long[] constants, LongBuffer body) {
    long[] words = new long[1 + constants.length + body.remaining()];
    words[0] = (long) localCount << 32 | (long) parameterCount << 16 | constants.length;
    for (int i = 0; i < constants.length; i++) {
      words[constants.length - i] = constants[i];
    }
    body.get(words, 1 + constants.length, body.remaining());
    return words;
  }

  /**
   * Returns the index of the first instruction of the function whose header is at {@code entry}.
   */
  public static int getFirstPc(long[] code, int entry) {
    return entry + 1 + getConstantCount(code[entry]);
  }

  public static long getConstant(long[] code, int entry, int register) {
    return code[getFirstPc(code, entry) - Instruction.FIRST_LOCAL + register];
  }

  public static int getConstantCount(long header) {
    return (char) header;
  }

  public static int getParameterCount(long header) {
    return (char) (header >>> 16);
  }

  public static int getLocalCount(long header) {
    return (char) (header >>> 32);
  }
}
