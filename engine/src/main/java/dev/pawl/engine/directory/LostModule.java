package dev.pawl.engine.directory;

import dev.pawl.sandbox.api.Callback;
import dev.pawl.sandbox.api.GuestModule;

/**
 * Stands for a version that instances are on, and that an accepted loss removed from the catalog.
 * Every callback traps, so that its input is kept as a dead letter.
 */
public enum LostModule implements GuestModule {
  INSTANCE;

  @Override
  public boolean hasCallback(Callback callback) {
    return false;
  }
}
