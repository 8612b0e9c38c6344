package dev.pawl.sandbox.verifier;

import java.util.Map;

/**
 * What the compiler hands to the verifier.
 *
 * @param bytes the tables, and then the instructions
 * @param address where {@code bytes[0]} will be
 * @param functionOffsets each function's first instruction. The host enters the code only there.
 * @param contextSlotCount how many context slots the host initializes for each callback
 * @param stubAddresses the entries of the stubs, which are outside of {@code bytes}
 */
public record MachineCode(
    byte[] bytes,
    long address,
    int firstInstructionOffset,
    int[] functionOffsets,
    int contextSlotCount,
    Map<Stub, Long> stubAddresses) {
  /** The trusted routines that all modules share. */
  public enum Stub {
    FALLBACK,
    SUSPEND,
    TOUCH,
    EXIT,
    COPY,
    FILL
  }
}
