package dev.pawl.storage.state;

import dev.pawl.protocol.wire.Bytes;
import dev.pawl.protocol.wire.WireWriter;
import dev.pawl.storage.KeyValue;
import dev.pawl.storage.Row;
import dev.pawl.storage.SnapshotStore;
import dev.pawl.storage.WriteBatch;
import dev.pawl.storage.disk.DamagedDataException;
import dev.pawl.storage.state.StoreThreads.Pool;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** A loop's access to one group's rows. Each call becomes a task on the group's executor. */
final class GroupStore implements SnapshotStore {
  private final GroupRuns group;
  private final SerialExecutor executor;
  private final RunFiles files;
  private final Committer committer;
  private final StorePurger purger;
  private final StoreSalvage salvage;

  /** Drops the callbacks of a damaged group, whose changes have no effect. */
  private final Executor loop;

  GroupStore(
      GroupRuns group,
      SerialExecutor executor,
      RunFiles files,
      Committer committer,
      StorePurger purger,
      StoreSalvage salvage,
      Executor loop) {
    this.salvage = salvage;
    this.purger = purger;
    this.group = group;
    this.executor = executor;
    this.files = files;
    this.committer = committer;
    this.loop =
        callback -> {
          if (!group.isDamaged()) {
            loop.execute(callback);
          }
        };
  }

  @Override
  public <T> void read(Function<View, T> query, Consumer<T> callback) {
    executor.submit(
        Pool.READ,
        () -> {
          List<Run> runs = group.retainRuns();
          runQuery(runs, query, callback);
          runs.forEach(Run::release);
        });
  }

  @Override
  public void write(WriteBatch batch, Runnable onVisible, Runnable onDurable) {
    executor.submitWhenReady(
        Pool.WRITE,
        () -> group.canWrite(batch.getSizeBytes()),
        () -> {
          group.write(batch, purger.registerPurge(batch));
          loop.execute(onVisible);
          committer.addCallback(() -> loop.execute(onDurable));
        });
  }

  @Override
  public void requestSync() {
    executor.submit(Pool.READ, committer::requestCommit);
  }

  @Override
  public void setUnflushedBytes(long bytes) {
    group.setUnflushedBytes(bytes);
  }

  @Override
  public void expectDeletion() {
    group.expectDeletion();
  }

  @Override
  public long getSizeBytes() {
    return group.getSizeBytes();
  }

  @Override
  public boolean hasLatentDamage() {
    return group.findLatentDamage() != null || group.blocksInstall();
  }

  @Override
  public void reportLatentDamage() {
    // The executor is blocked by the chunk that waits for this space.
    group.discardIfBlockingInstall();
    executor.submit(Pool.READ, group::quarantineLatentDamage);
  }

  @Override
  public SnapshotSource openSnapshot() {
    Source source = new Source();
    executor.submit(Pool.READ, () -> source.runs = group.retainRuns());
    return source;
  }

  @Override
  public SnapshotSink beginInstall() {
    return new Sink();
  }

  @Override
  public boolean maySalvage() {
    return salvage.isPossible(group);
  }

  @Override
  public void salvage(UnaryOperator<KeyValue> editRow, Consumer<Boolean> callback) {
    executor.submit(
        Pool.MERGE,
        () -> {
          Sink sink = new Sink();
          if (salvage.tryReadRows(
              group, row -> sink.addRow(row.key(), editRow.apply(row).value()))) {
            sink.install(() -> callback.accept(true));
          } else {
            sink.writer.close();
            loop.execute(() -> callback.accept(false));
          }
        });
  }

  @Override
  public void saveSalvageReport(List<String> lines) {
    executor.submit(Pool.MERGE, () -> salvage.saveReport(group, lines));
  }

  private <T> void runQuery(
      List<Run> runs, Function<? super QueryView, T> query, Consumer<T> callback)
      throws IOException {
    try {
      T result = QueryView.runQuery(runs, query);
      loop.execute(() -> callback.accept(result));
    } catch (DamagedDataException damage) {
      group.quarantineRuns(damage);
    }
  }

  /** A snapshot is a list of runs whose files are kept. */
  private final class Source implements SnapshotSource {
    private @Nullable List<Run> runs;
    private byte[] nextKey = Bytes.EMPTY;

    @Override
    public void readChunk(int maxBytes, Consumer<List<KeyValue>> callback) {
      submitQuery(view -> scanNextChunk(view, maxBytes), callback);
    }

    @Override
    public <T> void read(Function<View, T> query, Consumer<T> callback) {
      submitQuery(query, callback);
    }

    private <T> void submitQuery(Function<? super QueryView, T> query, Consumer<T> callback) {
      executor.submit(
          Pool.READ,
          () -> {
            if (runs == null) {
              throw new IllegalStateException("a closed snapshot was read");
            }
            runQuery(runs, query, callback);
          });
    }

    @Override
    public void close() {
      executor.submit(
          Pool.READ,
          () -> {
            if (runs != null) {
              runs.forEach(Run::release);
              runs = null;
            }
          });
    }

    private List<KeyValue> scanNextChunk(QueryView view, int maxBytes) {
      List<KeyValue> chunk = view.scan(nextKey, null, maxBytes);
      if (!chunk.isEmpty()) {
        nextKey = Arrays.copyOf(chunk.getLast().key(), chunk.getLast().key().length + 1);
      }
      return chunk;
    }
  }

  /** An install is a new run that replaces all others. */
  private final class Sink implements SnapshotSink {
    private final RunWriter writer = new RunWriter(files, 0);
    private final WireWriter encodedRow = new WireWriter();
    private final Row row = new Row();
    private byte @Nullable [] lastKey;
    private long stagedBytes;
    private boolean isFinished;

    /** Ends a chunk's wait for space, which would block the abort and all else of the group. */
    private volatile boolean isAborted;

    @Override
    public void writeChunk(List<KeyValue> chunk, Runnable onWritten) {
      checkNotFinished();
      List<KeyValue> ownedChunk = List.copyOf(chunk);
      stagedBytes +=
          chunk.stream().mapToLong(it -> (long) it.key().length + it.value().length).sum();
      long runBytes = stagedBytes;
      executor.submitWhenReady(
          Pool.WRITE,
          () -> isAborted || group.canStageSnapshot(this, runBytes),
          () -> {
            if (isAborted || group.isAbandoned()) {
              return;
            }
            for (KeyValue next : ownedChunk) {
              addRow(next.key(), next.value());
            }
            loop.execute(onWritten);
          });
    }

    @Override
    public void commit(Runnable onDurable) {
      checkNotFinished();
      isFinished = true;
      executor.submit(Pool.WRITE, () -> install(onDurable));
    }

    private void install(Runnable onDurable) throws IOException {
      try (writer) {
        group.install(writer.finish());
      }
      files.getStagedSnapshots().remove(this, /* isInstalled= */ true);
      committer.addCallback(() -> loop.execute(onDurable));
      committer.requestCommit();
    }

    /** Has no effect after {@link #commit}. */
    @Override
    public void abort() {
      if (!isFinished) {
        isAborted = true;
      }
      isFinished = true;
      executor.submit(
          Pool.READ,
          () -> {
            group.onInstallEnded();
            writer.close();
            files.getStagedSnapshots().remove(this, /* isInstalled= */ false);
          });
    }

    private void addRow(byte[] key, byte[] value) throws IOException {
      if (lastKey != null && Arrays.compareUnsigned(lastKey, key) >= 0) {
        throw new IllegalArgumentException("the keys of a snapshot are not in ascending order");
      }
      lastKey = key;
      encodedRow.truncate(0);
      Row.encode(encodedRow, key, value, 0, value.length);
      writer.add(row.wrap(encodedRow.getArray(), 0, encodedRow.getSize()));
    }

    private void checkNotFinished() {
      if (isFinished) {
        throw new IllegalStateException("the snapshot install was already committed or aborted");
      }
    }
  }
}
