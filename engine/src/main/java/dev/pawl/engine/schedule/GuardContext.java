package dev.pawl.engine.schedule;

import dev.pawl.protocol.node.RequestErrors;
import org.jspecify.annotations.Nullable;

/**
 * Knows the request for which an event loop is running a step. A suspended callback or a read of
 * history that the step starts continues under the same {@link RequestGuard}.
 */
public final class GuardContext {
  private final RequestErrors errors;
  @Nullable RequestGuard currentGuard;

  public GuardContext(RequestErrors errors) {
    this.errors = errors;
  }

  public RequestErrors getErrors() {
    return errors;
  }

  /** Returns null outside a request, as in the work for messages and timers. */
  public @Nullable RequestGuard findCurrentGuard() {
    return currentGuard;
  }
}
