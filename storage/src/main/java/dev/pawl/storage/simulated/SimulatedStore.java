package dev.pawl.storage.simulated;

import dev.pawl.storage.KeyValue;
import dev.pawl.storage.SnapshotStore;
import dev.pawl.storage.WriteBatch;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;

/** A group's key space on a simulated disk. */
final class SimulatedStore implements SnapshotStore {
  private static final long OPERATION_NANOS = 200_000;
  private static final long REQUESTED_FLUSH_NANOS = 5_000_000;
  private static final long BACKGROUND_FLUSH_NANOS = 500_000_000;

  private final Device device;
  private final Executor loop;
  private final IoQueue operations;
  private final StoreImage image;
  private final UnsyncedWrites unsyncedWrites;
  private final Consumer<Consumer<StoreImage>> durableWriter;
  private final List<Runnable> durableCallbacks = new ArrayList<>();

  SimulatedStore(
      Device device,
      Executor loop,
      StoreImage image,
      UnsyncedWrites unsyncedWrites,
      Consumer<Consumer<StoreImage>> durableWriter) {
    this.device = device;
    this.loop = loop;
    this.operations = new IoQueue(device, OPERATION_NANOS);
    this.image = image;
    this.unsyncedWrites = unsyncedWrites;
    this.durableWriter = durableWriter;
  }

  @Override
  public <T> void read(Function<View, T> query, Consumer<T> callback) {
    operations.submit(
        () -> {
          T result = query.apply(image);
          loop.execute(() -> callback.accept(result));
        });
  }

  @Override
  public void write(WriteBatch batch, Runnable onVisible, Runnable onDurable) {
    operations.submit(
        () -> {
          apply(batch::accept, onDurable);
          loop.execute(onVisible);
        });
  }

  @Override
  public void requestSync() {
    operations.submit(() -> device.schedule(REQUESTED_FLUSH_NANOS, this::flush));
  }

  @Override
  public SnapshotSource openSnapshot() {
    StoreImage remainingRows = new StoreImage();
    operations.submit(() -> remainingRows.replaceWith(image));
    return new SnapshotSource() {
      @Override
      public void readChunk(int maxBytes, Consumer<List<KeyValue>> callback) {
        read(view -> remainingRows.removeFirstRows(maxBytes), callback);
      }

      @Override
      public void close() {}
    };
  }

  @Override
  public SnapshotSink beginInstall() {
    StoreImage stagedRows = new StoreImage();
    return new SnapshotSink() {
      @Override
      public void writeChunk(List<KeyValue> rows, Runnable onWritten) {
        rows.forEach(row -> stagedRows.put(row.key().clone(), row.value().clone()));
        operations.submit(() -> loop.execute(onWritten));
      }

      @Override
      public void commit(Runnable onDurable) {
        operations.submit(() -> apply(store -> store.replaceWith(stagedRows), onDurable));
        requestSync();
      }

      @Override
      public void abort() {}
    };
  }

  private void apply(Consumer<StoreImage> change, Runnable onDurable) {
    change.accept(image);
    unsyncedWrites.add(() -> durableWriter.accept(change));
    durableCallbacks.add(onDurable);
    if (durableCallbacks.size() == 1) {
      device.schedule(BACKGROUND_FLUSH_NANOS, this::flush);
    }
  }

  private void flush() {
    unsyncedWrites.persist(unsyncedWrites.getWriteCount());
    List<Runnable> callbacks = List.copyOf(durableCallbacks);
    durableCallbacks.clear();
    callbacks.forEach(loop::execute);
  }
}
