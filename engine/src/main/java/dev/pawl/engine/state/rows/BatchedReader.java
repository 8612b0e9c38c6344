package dev.pawl.engine.state.rows;

import dev.pawl.storage.StoreReader;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Runs small queries together, so that they share a thread's wake-up, open files and blocks. After
 * a restart, a partition reads the head of every stream's outputs at once.
 *
 * <p>A query may be delayed, and then sees later writes. Its callback still runs after those of the
 * writes that it has seen, and before those of the others.
 */
final class BatchedReader {
  static final int MAX_BATCH_COUNT = 32;

  private final StoreReader store;

  /** Each runs on a thread of the store, and returns its callback. */
  private final Queue<Function<StoreReader.View, Runnable>> waitingQueries = new ArrayDeque<>();

  private boolean isReading;

  BatchedReader(StoreReader store) {
    this.store = store;
  }

  <T> void read(Function<StoreReader.View, T> query, Consumer<T> callback) {
    waitingQueries.add(
        view -> {
          T result = query.apply(view);
          return () -> callback.accept(result);
        });
    startBatch();
  }

  private void startBatch() {
    if (isReading || waitingQueries.isEmpty()) {
      return;
    }
    isReading = true;
    List<Function<StoreReader.View, Runnable>> batch = new ArrayList<>();
    while (batch.size() < MAX_BATCH_COUNT && !waitingQueries.isEmpty()) {
      batch.add(waitingQueries.remove());
    }
    store.read(
        view -> batch.stream().map(query -> query.apply(view)).toList(),
        callbacks -> {
          callbacks.forEach(Runnable::run);
          isReading = false;
          startBatch();
        });
  }
}
