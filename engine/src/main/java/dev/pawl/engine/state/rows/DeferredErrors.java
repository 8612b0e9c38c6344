package dev.pawl.engine.state.rows;

import dev.pawl.storage.StoreReader;
import java.util.function.Function;
import java.util.function.Supplier;

/** Moves the exception of a request's query from the store's thread to the request's next step. */
public final class DeferredErrors {
  private DeferredErrors() {}

  /**
   * Returns a query whose result returns or throws what {@code query} did. The store still handles
   * a failed read of a file, whether or not a query catches it.
   */
  public static <T> Function<StoreReader.View, Supplier<T>> wrapQuery(
      Function<StoreReader.View, T> query) {
    return view -> {
      try {
        T result = query.apply(view);
        return () -> result;
      } catch (RuntimeException e) {
        return () -> {
          throw e;
        };
      }
    };
  }
}
