package dev.pawl.sandbox;

import org.jspecify.annotations.Nullable;

/** Runs callbacks on one thread, each from its module's initial memory and globals. */
public interface GuestExecutor {
  /** Enough fuel to rewrite 64 KiB of state byte by byte. */
  long DEFAULT_FUEL_LIMIT = 2_000_000;

  /**
   * Runs one callback. A callback that the module does not export succeeds with no effect.
   *
   * @param argument the timer id or previous version; ignored for {@link Callback#MESSAGE}
   * @return the trap that ended the callback, or null if it returned
   */
  @Nullable Trap run(
      GuestModule module, Callback callback, int argument, long fuelLimit, GuestHost host);

  /** Returns the fuel that the last {@link #run} consumed. */
  long getFuelUsed();
}
