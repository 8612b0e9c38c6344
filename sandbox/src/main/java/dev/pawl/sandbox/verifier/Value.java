package dev.pawl.sandbox.verifier;

/**
 * What is known about the content of a register or a stack slot.
 *
 * @param size how many bytes may be read
 * @param savedRegister the callee-saved register that held these 64 bits at the function's entry,
 *     or {@link Location#NONE}
 * @param ranges the checked ranges of the low 32 bits
 */
record Value(int size, boolean isZeroExtended, int savedRegister, RangeSet ranges) {
  static final Value UNWRITTEN = new Value(0, false, Location.NONE, RangeSet.EMPTY);
  static final Value HALF_SLOT = new Value(Integer.BYTES, false, Location.NONE, RangeSet.EMPTY);
  static final Value UNKNOWN = new Value(Long.BYTES, false, Location.NONE, RangeSet.EMPTY);
  static final Value ZERO_EXTENDED = new Value(Long.BYTES, true, Location.NONE, RangeSet.EMPTY);

  Value withRanges(RangeSet newRanges) {
    return newRanges == ranges ? this : new Value(size, isZeroExtended, savedRegister, newRanges);
  }

  /** Returns what both values have in common, which is this object if it loses nothing. */
  Value intersect(Value other, WorkLimit workLimit) {
    RangeSet commonRanges = ranges.intersect(other.ranges, workLimit);
    int commonSize = Math.min(size, other.size);
    boolean areZeroExtended = isZeroExtended && other.isZeroExtended;
    int commonRegister = savedRegister == other.savedRegister ? savedRegister : Location.NONE;
    return commonSize == size
            && areZeroExtended == isZeroExtended
            && commonRegister == savedRegister
        ? withRanges(commonRanges)
        : new Value(commonSize, areZeroExtended, commonRegister, commonRanges);
  }
}
