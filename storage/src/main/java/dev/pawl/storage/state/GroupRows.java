package dev.pawl.storage.state;

import dev.pawl.storage.KeyRange;
import dev.pawl.storage.KeyValue;
import dev.pawl.storage.StoreReader;
import dev.pawl.storage.WriteBatch;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** One generation of a group's rows. Apart from getters, only tasks of its executor call it. */
final class GroupRows implements StoreReader.View {
  private final StateStore store;
  private final Database database;
  private final Executor executor;
  private final int generation;
  private GroupMetadata metadata;
  private boolean deleted;
  private @Nullable IOException readError;

  GroupRows(StateStore store, Database database, Executor executor, GroupMetadata metadata) {
    this.store = store;
    this.database = database;
    this.executor = executor;
    this.generation = metadata.generation();
    this.metadata = metadata;
  }

  Executor getExecutor() {
    return executor;
  }

  int getGeneration() {
    return generation;
  }

  Keyspace getKeyspace() {
    return metadata.keyspace();
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    try {
      return database.get(getKeyspace().addPrefix(key));
    } catch (IOException error) {
      throw recordReadError(error);
    }
  }

  @Override
  public List<KeyValue> scan(KeyRange range, int maxBytes) {
    try {
      return range.isEmpty()
          ? List.of()
          : database.scan(getKeyspace().addPrefix(range), maxBytes, null);
    } catch (IOException error) {
      throw recordReadError(error);
    }
  }

  /** Throws the error of an earlier read, even if the query caught it. */
  void checkReads() throws IOException {
    if (readError != null) {
      throw readError;
    }
  }

  void write(WriteBatch batch, Runnable onVisible, Runnable onDurable) throws IOException {
    BatchEncoder encoder = new BatchEncoder(batch.getSizeBytes() + batch.getSizeBytes() / 8 + 64);
    if (!deleted) {
      metadata.addTo(encoder);
      encoder.addAll(getKeyspace(), batch);
    }
    store.write(encoder, onVisible, onDurable);
  }

  /** Replaces the rows with those of {@code staged}, atomically. */
  void install(Keyspace staged, Runnable onDurable) throws IOException {
    if (deleted) {
      store.dropKeyspace(staged, null, onDurable);
    } else {
      Keyspace replaced = getKeyspace();
      metadata = new GroupMetadata(metadata.groupId(), generation, staged);
      store.dropKeyspace(replaced, metadata, onDurable);
    }
  }

  /** Deletes the rows. Later writes are ignored, so they cannot reach {@code successor}. */
  void delete(GroupMetadata successor) throws IOException {
    deleted = true;
    store.dropKeyspace(getKeyspace(), successor, () -> {});
  }

  private UncheckedIOException recordReadError(IOException error) {
    readError = error;
    return new UncheckedIOException(error);
  }
}
