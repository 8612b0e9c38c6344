package dev.pawl.bench.support;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs blocking requests on virtual threads. */
public final class Concurrently {
  public interface BlockingAction<T> {
    void run(T item) throws IOException, InterruptedException;
  }

  private Concurrently() {}

  /** Like {@link #forEach}, for an action with checked exceptions. */
  public static <T> void forEachBlocking(List<T> items, int concurrency, BlockingAction<T> action) {
    forEach(
        items,
        concurrency,
        item -> {
          try {
            action.run(item);
          } catch (IOException e) {
            throw new UncheckedIOException(e.getMessage(), e);
          } catch (InterruptedException _) {
            throw new CancellationException("the benchmark was interrupted");
          }
        });
  }

  /** Runs {@code action} on every item. The first failure stops further items, and is thrown. */
  public static <T> void forEach(List<T> items, int concurrency, Consumer<T> action) {
    var nextIndex = new AtomicInteger();
    var firstFailure = new AtomicReference<@Nullable RuntimeException>();
    Runnable worker =
        () -> {
          try {
            for (int index; (index = nextIndex.getAndIncrement()) < items.size(); ) {
              action.accept(items.get(index));
            }
          } catch (RuntimeException e) {
            firstFailure.compareAndSet(null, e);
            nextIndex.set(items.size());
          }
        };
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      for (int count = 0; count < concurrency; count++) {
        executor.execute(worker);
      }
    }
    RuntimeException failure = firstFailure.get();
    if (failure != null) {
      throw failure;
    }
  }
}
