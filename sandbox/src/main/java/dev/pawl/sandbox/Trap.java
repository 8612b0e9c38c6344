package dev.pawl.sandbox;

/** Ends a callback and discards its effects. The message is shown to the tenant. */
public final class Trap extends RuntimeException {
  public Trap(String reason) {
    super(reason, null, false, false);
  }
}
