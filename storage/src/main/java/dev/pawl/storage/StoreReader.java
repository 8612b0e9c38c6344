package dev.pawl.storage;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Reads one group's ordered key space. Keys whose first byte is 0 belong to replication.
 *
 * <p>A group's reads and writes execute in call order, and their callbacks run in that order.
 */
public interface StoreReader {
  /** Runs {@code query} on a background thread and passes its result to {@code callback}. */
  <T> void read(Function<View, T> query, Consumer<T> callback);

  /** Blocking access to the key space, valid only during a query. No write interleaves. */
  interface View {
    byte @Nullable [] get(byte[] key);

    /** Returns the first rows of {@code range}: about {@code maxBytes}, and one if any exists. */
    List<KeyValue> scan(KeyRange range, int maxBytes);
  }
}
