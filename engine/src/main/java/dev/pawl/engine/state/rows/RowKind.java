package dev.pawl.engine.state.rows;

import dev.pawl.storage.KeyValue;
import dev.pawl.storage.WriteBatch;
import java.util.List;
import java.util.function.Consumer;

/** A part of a partition's state that owns some tables, and loads, flushes and drops them. */
public interface RowKind {
  /** A table whose rows are all passed to {@code loader} before the partition applies an entry. */
  record TableLoad(Table table, Consumer<KeyValue> loader) {}

  /** Returns what to load from a store whose header has {@code formatVersion}. */
  default List<TableLoad> listLoads(int formatVersion) {
    return List.of();
  }

  /** The tables of every kind are loaded. */
  default void onLoaded() {}

  /** Adds all changes since the last call to {@code batch}, except those of stored queues. */
  default void collectChanges(WriteBatch batch) {}

  /** Reads of the store now see the last collected batch. */
  default void onChangesStored() {}

  /** Returns the memory of the tables that are loaded whole. */
  default long getSizeBytes() {
    return 0;
  }

  /** Drops the rows of a module. Its usage is still counted during this call. */
  default void dropModule(StreamState stream, int moduleId) {}

  /** Drops the rows of a stream whose modules have been dropped. */
  default void dropStream(StreamState stream) {}
}
