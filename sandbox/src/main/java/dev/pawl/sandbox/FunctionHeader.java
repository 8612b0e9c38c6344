package dev.pawl.sandbox;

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
final class FunctionHeader {
  private FunctionHeader() {}

  /** {@code localCount} includes the parameters; {@code constants} are in descending order. */
  static long[] prepend(int parameterCount, int localCount, long[] constants, long[] body) {
    long[] words = new long[1 + constants.length + body.length];
    words[0] = (long) localCount << 32 | (long) parameterCount << 16 | constants.length;
    for (int i = 0; i < constants.length; i++) {
      words[constants.length - i] = constants[i];
    }
    System.arraycopy(body, 0, words, 1 + constants.length, body.length);
    return words;
  }

  static int getConstantCount(long header) {
    return (char) header;
  }

  static int getParameterCount(long header) {
    return (char) (header >>> 16);
  }

  static int getLocalCount(long header) {
    return (char) (header >>> 32);
  }
}
