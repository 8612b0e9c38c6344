package dev.pawl.sandbox.api;

/** A host whose callbacks may run on the native tier, which abandons one in order to fall back. */
public interface RestartableHost extends GuestHost {
  /**
   * Returns whether the callback repeats a recorded one. It then checks the native tier, so it is
   * interpreted.
   */
  boolean isReplay();

  /**
   * Undoes the effects of the current callback, which then runs again from its start. It gets the
   * same time and random values, and the lines that it has logged are not repeated.
   */
  void restartCallback();

  /** Returns a hash of the current callback's effects. */
  long hashEffects();

  /** Returns whose callback this is. Tenants that deploy the same code share a module. */
  default int getTenantId() {
    return 0;
  }

  /** Returns a number that changes whenever a host call may get another answer than before. */
  default long getRevision() {
    return 0;
  }
}
