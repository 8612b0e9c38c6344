package dev.pawl.protocol.node;

import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.PawlException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/**
 * Turns the exceptions of a node's requests into their answers. If an exception stopped the node
 * instead, its client would repeat the request on the next leader, until no majority is left.
 * Thread-safe.
 */
public final class RequestErrors {
  private static final Failure INTERNAL_FAILURE =
      Failure.of(ErrorCode.INTERNAL, "the request failed unexpectedly; a node's log has the cause");

  private final Consumer<RuntimeException> listener;
  private final AtomicLong unexpectedCount = new AtomicLong();

  /** {@code listener} gets each exception that is no {@link PawlException}. */
  public RequestErrors(Consumer<RuntimeException> listener) {
    this.listener = listener;
  }

  /** Returns the answer for {@code error}, which must not have interrupted a replicated change. */
  public Failure reportError(RuntimeException error) {
    if (error instanceof PawlException refusal) {
      return refusal.toFailure();
    }
    listener.accept(error);
    unexpectedCount.incrementAndGet();
    return INTERNAL_FAILURE;
  }

  public long getUnexpectedCount() {
    return unexpectedCount.get();
  }
}
