package dev.pawl.sandbox.api;

/** Ends the load of a module that may be valid, but needs more memory than its caller permits. */
public final class LoadLimitException extends RuntimeException {
  public LoadLimitException(long maxCompiledBytes) {
    super("the module's code and tables take over " + maxCompiledBytes + " bytes when compiled");
  }
}
