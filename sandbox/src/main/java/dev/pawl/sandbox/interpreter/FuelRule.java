package dev.pawl.sandbox.interpreter;

import dev.pawl.sandbox.api.GuestExecutor;

/** How much fuel a module's callbacks get. Replay depends on these values. */
public enum FuelRule {
  /** The rule of release 0.1.0. */
  FIXED,

  /** Enough to decode and encode the state and the payload, as JSON in Rust or Go. */
  BY_SIZE,

  /** A script takes hundreds of fuel for each of its own operations. */
  SCRIPT;

  private static final long FUEL_PER_BYTE = 1_000;
  private static final long MAX_FUEL = 100_000_000;

  long getLimit(int dataBytes) {
    return switch (this) {
      case FIXED -> GuestExecutor.DEFAULT_FUEL_LIMIT;
      case BY_SIZE ->
          Math.clamp(FUEL_PER_BYTE * dataBytes, GuestExecutor.DEFAULT_FUEL_LIMIT, MAX_FUEL);
      case SCRIPT -> MAX_FUEL;
    };
  }
}
