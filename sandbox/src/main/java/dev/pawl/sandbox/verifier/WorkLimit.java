package dev.pawl.sandbox.verifier;

import dev.pawl.sandbox.verifier.VerificationException.Rule;

/**
 * Bounds the work that could grow faster than the code. A unit is about one array element that is
 * read or allocated, so the limit bounds memory too.
 */
final class WorkLimit {
  private static final long BASE_UNITS = 1 << 18;

  /** Compiled Rust and C need about 9, and Go 13. */
  private static final long UNITS_PER_BYTE = 64;

  /**
   * One function's states are in memory at a time. The script engine's largest needs 1.2 million.
   */
  private static final long MAX_UNITS_PER_FUNCTION = 1 << 24;

  private long remainingUnits;

  /** What must remain when the current function is done. */
  private long minRemainingUnits;

  WorkLimit(int codeLength) {
    remainingUnits = BASE_UNITS + UNITS_PER_BYTE * codeLength;
  }

  void startFunction() {
    minRemainingUnits = Math.max(0, remainingUnits - MAX_UNITS_PER_FUNCTION);
  }

  void spend(long units) {
    remainingUnits -= units;
  }

  /** Throws if the limit is exceeded, and names the instruction at {@code offset}. */
  void check(int offset) {
    if (remainingUnits < minRemainingUnits) {
      throw new VerificationException(Rule.WORK_LIMIT, offset);
    }
  }
}
