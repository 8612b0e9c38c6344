package dev.pawl.client.internal.transport;

import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.PawlException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;

/** Waits for and combines the futures of calls. */
public final class Futures {
  private Futures() {}

  /** Waits for a future of this library, and throws its {@link PawlException} unwrapped. */
  public static <T> T await(CompletableFuture<T> future) {
    try {
      return future.get();
    } catch (InterruptedException e) {
      throw Threads.handleInterrupt();
    } catch (ExecutionException e) {
      throw e.getCause() instanceof RuntimeException cause
          ? cause
          : new CompletionException(e.getCause());
    }
  }

  /** Completes once all {@code futures} have, with their results in order or with a failure. */
  public static <T> CompletableFuture<List<T>> collectResults(List<CompletableFuture<T>> futures) {
    return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new))
        .thenApply(done -> futures.stream().map(CompletableFuture::join).toList());
  }

  /**
   * Like {@link #collectResults}, for calls with an effect. It fails with {@link
   * ErrorCode#OUTCOME_UNKNOWN} and {@code partialEffect}, unless all succeeded or none had an
   * effect.
   */
  public static <T> CompletableFuture<List<T>> collectEffects(
      List<CompletableFuture<T>> calls, String partialEffect) {
    return collectResults(calls)
        .exceptionallyCompose(
            error ->
                CompletableFuture.failedFuture(
                    error.getCause() instanceof PawlException cause
                            && calls.stream().anyMatch(Futures::mayHaveEffect)
                        ? cause.toUnknownOutcome(partialEffect)
                        : error));
  }

  /** Waits for {@code call}, and returns false if it was refused. */
  public static boolean mayHaveEffect(CompletableFuture<?> call) {
    try {
      await(call);
      return true;
    } catch (PawlException e) {
      return Retries.isIndefinite(e.getCode());
    }
  }
}
