package dev.pawl.storage.state;

import dev.pawl.storage.KeyRange;
import dev.pawl.storage.KeyValue;
import dev.pawl.storage.SnapshotStore;
import dev.pawl.storage.WriteBatch;
import dev.pawl.storage.disk.BackgroundTasks;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.rocksdb.Snapshot;

/** A loop's access to one group's rows. Each call becomes a task on the group's executor. */
final class GroupStore implements SnapshotStore {
  private final StateStore store;
  private final Database database;
  private final GroupRows rows;
  private final Executor loop;

  GroupStore(StateStore store, Database database, GroupRows rows, Executor loop) {
    this.store = store;
    this.database = database;
    this.rows = rows;
    this.loop = loop;
  }

  @Override
  public <T> void read(Function<View, T> query, Consumer<T> callback) {
    submit(
        () -> {
          T result;
          try {
            result = query.apply(rows);
          } finally {
            rows.checkReads();
          }
          loop.execute(() -> callback.accept(result));
        });
  }

  @Override
  public void write(WriteBatch batch, Runnable onVisible, Runnable onDurable) {
    submit(() -> rows.write(batch, () -> loop.execute(onVisible), () -> loop.execute(onDurable)));
  }

  @Override
  public void requestSync() {
    submit(store::requestFlush);
  }

  @Override
  public SnapshotSource openSnapshot() {
    Source source = new Source();
    submit(source::open);
    return source;
  }

  @Override
  public SnapshotSink beginInstall() {
    return new Sink(store.allocateKeyspace());
  }

  private void submit(BackgroundTasks.Task task) {
    store.submit(rows, task);
  }

  private final class Source implements SnapshotSource {
    private Keyspace keyspace = Keyspace.METADATA;
    private KeyRange remainingRange = keyspace.getStoredRange();
    private @Nullable Snapshot snapshot;

    private void open() {
      keyspace = rows.getKeyspace();
      remainingRange = keyspace.getStoredRange();
      snapshot = database.acquireSnapshot();
    }

    @Override
    public void readChunk(int maxBytes, Consumer<List<KeyValue>> callback) {
      submit(
          () -> {
            if (snapshot == null) {
              throw new IllegalStateException("readChunk was called on a closed snapshot");
            }
            List<KeyValue> chunk = database.scan(remainingRange, maxBytes, snapshot);
            if (!chunk.isEmpty()) {
              remainingRange = remainingRange.startAfter(keyspace.addPrefix(chunk.getLast().key()));
            }
            loop.execute(() -> callback.accept(chunk));
          });
    }

    @Override
    public void close() {
      submit(
          () -> {
            if (snapshot != null) {
              database.releaseSnapshot(snapshot);
              snapshot = null;
            }
          });
    }
  }

  private final class Sink implements SnapshotSink {
    private final Keyspace staged;
    private boolean finished;

    private Sink(Keyspace staged) {
      this.staged = staged;
    }

    @Override
    public void writeChunk(List<KeyValue> chunk, Runnable onWritten) {
      checkNotFinished();
      List<KeyValue> ownedChunk = List.copyOf(chunk);
      submit(
          () -> {
            BatchEncoder encoder = new BatchEncoder(1 << 16);
            ownedChunk.forEach(row -> encoder.put(staged, row.key(), row.value()));
            database.write(encoder);
            loop.execute(onWritten);
          });
    }

    @Override
    public void commit(Runnable onDurable) {
      checkNotFinished();
      finished = true;
      submit(() -> rows.install(staged, () -> loop.execute(onDurable)));
    }

    /** Has no effect after {@link #commit}. */
    @Override
    public void abort() {
      if (!finished) {
        finished = true;
        submit(() -> store.dropKeyspace(staged, null, () -> {}));
      }
    }

    private void checkNotFinished() {
      if (finished) {
        throw new IllegalStateException("the snapshot install was already committed or aborted");
      }
    }
  }
}
