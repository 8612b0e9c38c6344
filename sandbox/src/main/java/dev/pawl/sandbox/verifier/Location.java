package dev.pawl.sandbox.verifier;

/**
 * Numbers the general registers as the processor does, and then the stack slots, from {@code [rsp]}
 * upward.
 */
final class Location {
  static final int NONE = -1;
  static final int RAX = 0;
  static final int RCX = 1;
  static final int RDX = 2;
  static final int FIRST_CALLEE_SAVED = 10;
  static final int LAST_CALLEE_SAVED = 14;
  static final int REGISTER_COUNT = 16;
  static final int FIRST_SLOT = REGISTER_COUNT;
  static final int SLOT_BYTES = 8;
  static final int MAX_FRAME_BYTES = 65_536;

  /** The largest displacement of an access to the linear memory or its shadow. */
  static final int MAX_DISPLACEMENT = 1 << 25;

  private static final int RESERVED_MASK = 1 << 3 | 1 << 4 | 1 << 5 | 1 << 15;

  private Location() {}

  /** Returns whether {@code register} is rbx, rsp, rbp or r15. */
  static boolean isReserved(int register) {
    return (RESERVED_MASK >> register & 1) != 0;
  }

  static boolean isCalleeSaved(int register) {
    return register >= FIRST_CALLEE_SAVED && register <= LAST_CALLEE_SAVED;
  }

  static boolean isSlot(int location) {
    return location >= FIRST_SLOT;
  }
}
