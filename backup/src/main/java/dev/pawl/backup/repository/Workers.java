package dev.pawl.backup.repository;

import dev.pawl.client.PawlClient;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.Function;

/** Runs a task for many inputs. With a {@code threadCount} of 1, it uses the caller's thread. */
public record Workers(int threadCount) {
  private static final int SMALL_REQUEST_FACTOR = 4;

  /** Returns the workers for requests that carry few bytes, and so mostly wait for the target. */
  Workers scaleForSmallRequests() {
    return threadCount == 1 ? this : new Workers(SMALL_REQUEST_FACTOR * threadCount);
  }

  /** Returns the results in order. After a failure, it waits only for the tasks that run. */
  public <T, R> List<R> mapAll(List<T> inputs, Function<T, R> task) {
    if (threadCount == 1) {
      return inputs.stream().map(task).toList();
    }
    try (ExecutorService pool = Executors.newFixedThreadPool(threadCount)) {
      List<CompletableFuture<R>> results =
          inputs.stream()
              .map(input -> CompletableFuture.supplyAsync(() -> task.apply(input), pool))
              .toList();
      try {
        return results.stream().map(PawlClient::await).toList();
      } finally {
        results.forEach(result -> result.cancel(false));
      }
    }
  }

  public <T> void runAll(List<T> inputs, Consumer<T> task) {
    mapAll(
        inputs,
        input -> {
          task.accept(input);
          return input;
        });
  }
}
