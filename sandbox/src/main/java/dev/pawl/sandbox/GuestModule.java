package dev.pawl.sandbox;

/** A compiled module. Immutable, and shared by all threads. */
public interface GuestModule {
  /** Returns whether the module exports {@code callback}. */
  boolean hasCallback(Callback callback);
}
