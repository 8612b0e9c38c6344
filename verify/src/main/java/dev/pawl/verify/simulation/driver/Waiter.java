package dev.pawl.verify.simulation.driver;

import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** Lets the simulation wait for a condition, and report a stall. */
public interface Waiter {
  void waitUntil(BooleanSupplier condition, Supplier<String> describeStall);
}
