package dev.pawl.sandbox.api;

import org.jspecify.annotations.Nullable;

/**
 * Runs callbacks on one thread, one at a time, each from its module's initial memory and globals.
 *
 * <p>A callback may run in slices. It is suspended at the first jump or call after it has used
 * {@code sliceFuel}. Its effects, trap and fuel do not depend on the slices.
 */
public interface GuestExecutor {
  /** Enough fuel to rewrite 64 KiB of state byte by byte. */
  long DEFAULT_FUEL_LIMIT = 2_000_000;

  /**
   * Runs the first slice of a callback, and abandons a suspended one. A callback that the module
   * does not export succeeds with no effect.
   *
   * @param argument the timer id or previous version; ignored for {@link Callback#MESSAGE}
   * @return true if the callback has ended, or false if it is suspended
   */
  boolean start(
      GuestModule module,
      Callback callback,
      int argument,
      long fuelLimit,
      long sliceFuel,
      GuestHost host);

  /** Runs the next slice of the suspended callback, and returns whether it has ended. */
  boolean resume(long sliceFuel);

  /** Returns the trap that ended the last callback, or null if it returned or is suspended. */
  @Nullable Trap getTrap();

  /** Returns the fuel that the last callback has consumed in all its slices so far. */
  long getFuelUsed();

  /**
   * Returns the fuel that the interpreter would use in the time that the last callback has taken so
   * far. It is less than {@link #getFuelUsed} for machine code, and more for a callback that ran
   * twice.
   */
  default long getElapsedFuel() {
    return getFuelUsed();
  }

  /** Returns the heap that the linear memory takes. */
  default long getMemoryBytes() {
    return 0;
  }

  /** Runs a callback in one slice, and returns {@link #getTrap}. */
  default @Nullable Trap run(
      GuestModule module, Callback callback, int argument, long fuelLimit, GuestHost host) {
    start(module, callback, argument, fuelLimit, fuelLimit, host);
    return getTrap();
  }
}
