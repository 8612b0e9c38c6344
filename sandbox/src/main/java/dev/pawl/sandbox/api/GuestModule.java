package dev.pawl.sandbox.api;

import org.jspecify.annotations.Nullable;

/** A compiled module. Immutable, and shared by all threads. */
public interface GuestModule {
  /** Returns whether the module exports {@code callback}. */
  boolean hasCallback(Callback callback);

  /** Returns null if the module declares none, or its execution level reads no declaration. */
  default @Nullable StateVersions getStateVersions() {
    return null;
  }

  /** Returns the fuel of a callback whose state and payload have {@code dataBytes} together. */
  default long getFuelLimit(int dataBytes) {
    return GuestExecutor.DEFAULT_FUEL_LIMIT;
  }

  /** Returns whether its random values must be cryptographic, which its execution level decides. */
  default boolean hasSecureRandom() {
    return false;
  }

  /** Returns the size of the initial memory without its runs of zeros, which a node keeps. */
  default int getImageBytes() {
    return 0;
  }

  /** Returns the approximate memory that the module takes, with its image. */
  default long getLoadedBytes() {
    return 0;
  }

  /** Reads the objects that a callback starts with, to bring them into the CPU cache. */
  default int touch() {
    return 0;
  }
}
