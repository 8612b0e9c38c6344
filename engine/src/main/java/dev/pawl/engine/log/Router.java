package dev.pawl.engine.log;

import dev.pawl.sandbox.api.Trap;

/** Resolves a callback's {@code send} calls. Its answers are logged, so that a replay has them. */
public interface Router {
  /** Returns the route to a key of a stream of the callback's tenant, or throws a {@link Trap}. */
  Route resolveRoute(String streamName, Slice key);

  /** Makes a callback that starts again get the same routes. */
  default void rewindRoutes() {}

  /** Returns the callback's tenant, or 0 if it does not run for a stream's message or timer. */
  default int getTenantId() {
    return 0;
  }

  /** Returns whether the checkpoint of a trap gets the callback's last log lines. */
  default boolean recordsLogLines() {
    return false;
  }

  /** Returns a number that changes whenever a route may have. */
  default long getRevision() {
    return 0;
  }
}
