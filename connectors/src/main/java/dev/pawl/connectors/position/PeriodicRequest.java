package dev.pawl.connectors.position;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Repeats a request to Pawl. The source's thread calls it, and it never waits for the reply. */
public final class PeriodicRequest<T> {
  private static final Duration INTERVAL = Duration.ofSeconds(5);

  private final Supplier<CompletableFuture<T>> sender;
  private @Nullable CompletableFuture<T> request;
  private long nextRequestNanos = System.nanoTime();

  public PeriodicRequest(Supplier<CompletableFuture<T>> sender) {
    this.sender = sender;
  }

  /** Returns a reply once in each interval, unless the request is pending or has failed. */
  public Optional<T> pollReply() {
    if (request == null && System.nanoTime() - nextRequestNanos >= 0) {
      request = sender.get();
    }
    CompletableFuture<T> answered = request;
    if (answered == null || !answered.isDone()) {
      return Optional.empty();
    }
    request = null;
    nextRequestNanos = System.nanoTime() + INTERVAL.toNanos();
    return answered.isCompletedExceptionally() ? Optional.empty() : Optional.of(answered.join());
  }
}
