package dev.pawl.engine.schedule;

import dev.pawl.protocol.Failure;
import dev.pawl.protocol.PawlException;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Confines the exceptions of one request's steps to that request. After an unexpected one, the
 * request's objects are undefined, so none of its steps runs again.
 *
 * <p>An unexpected exception after a step's first append still stops the node: a change may take
 * several records, and half of it must never commit.
 */
public final class RequestGuard {
  private final GuardContext context;
  private final LongSupplier appendCounter;
  private final Consumer<Failure> onFailure;
  private @Nullable Failure failure;

  /** {@code onFailure} learns of a failure in {@link #tryRunStep}. */
  public RequestGuard(
      GuardContext context, LongSupplier appendCounter, Consumer<Failure> onFailure) {
    this.context = context;
    this.appendCounter = appendCounter;
    this.onFailure = onFailure;
  }

  /** Runs {@code step}. Throws a {@link PawlException} if it fails, or the request has failed. */
  public <T> T runStep(Supplier<T> step) {
    if (failure != null) {
      throw failure.toException();
    }
    RequestGuard outerGuard = context.currentGuard;
    long appendCount = appendCounter.getAsLong();
    context.currentGuard = this;
    try {
      return step.get();
    } catch (RuntimeException e) {
      if (e instanceof PawlException || appendCounter.getAsLong() != appendCount) {
        throw e;
      }
      failure = context.getErrors().reportError(e);
      throw failure.toException();
    } finally {
      context.currentGuard = outerGuard;
    }
  }

  /** Like {@link #runStep}, but any failure ends the request, and {@code fallback} is returned. */
  public <T> T tryRunStep(Supplier<T> step, T fallback) {
    try {
      return runStep(step);
    } catch (PawlException e) {
      failure = e.toFailure();
      onFailure.accept(failure);
      return fallback;
    }
  }

  /** Like the other {@code tryRunStep}, for a step without a result. */
  public void tryRunStep(Runnable step) {
    var _ =
        tryRunStep(
            () -> {
              step.run();
              return true;
            },
            false);
  }
}
