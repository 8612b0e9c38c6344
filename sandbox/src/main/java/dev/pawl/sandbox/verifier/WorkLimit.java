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

  private long remainingUnits;

  WorkLimit(int codeLength) {
    remainingUnits = BASE_UNITS + UNITS_PER_BYTE * codeLength;
  }

  void spend(long units) {
    remainingUnits -= units;
  }

  /** Throws if the limit is exceeded, and names the instruction at {@code offset}. */
  void check(int offset) {
    if (remainingUnits < 0) {
      throw new VerificationException(Rule.WORK_LIMIT, offset);
    }
  }
}
