package dev.pawl.sandbox.api;

/** Ends a callback and discards its effects. The message is shown to the tenant. */
public final class Trap extends RuntimeException {
  public Trap(String reason) {
    super(reason, null, false, false);
  }

  /** Traps unless the range that a guest passed to {@code hostCall} lies within {@code size}. */
  public static void checkRange(String hostCall, int offset, int length, int size) {
    if (offset < 0 || length < 0 || length > size - offset) {
      throw new Trap(
          hostCall + ": offset " + offset + " and length " + length + " exceed the size " + size);
    }
  }
}
