package dev.pawl.sandbox.api;

/** A module is malformed, invalid, over a limit, or uses a feature that the message names. */
public final class InvalidModuleException extends Exception {
  public InvalidModuleException(String reason) {
    super(reason);
  }
}
