package dev.pawl.storage;

import dev.pawl.storage.disk.BackgroundTasks;
import dev.pawl.storage.disk.DamagedDataException;
import dev.pawl.storage.disk.FileOperations;
import dev.pawl.storage.disk.FileSyncer;
import dev.pawl.storage.disk.Preallocation;
import dev.pawl.storage.disk.Volume;
import dev.pawl.storage.state.StateStore;
import dev.pawl.storage.wal.Wal;
import dev.pawl.storage.wal.WalMetrics;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's WAL and state store on disk. Thread-safe. */
public final class NodeStorage implements Closeable {
  private static final Logger LOGGER = LoggerFactory.getLogger(NodeStorage.class);

  private final NodeDirectory directory;
  private final Volume volume;
  private final @Nullable Path quarantineDirectory;
  private final Wal wal;
  private final StateStore store;
  private final Set<Integer> recoveredGroupIds;
  private boolean closed;

  private NodeStorage(
      NodeDirectory directory,
      StorageConfig config,
      Volume volume,
      FileSyncer syncer,
      BackgroundTasks tasks,
      @Nullable Path quarantineDirectory)
      throws IOException {
    this.directory = directory;
    this.volume = volume;
    this.quarantineDirectory = quarantineDirectory;
    directory.createDataIfAbsent();
    directory.checkFormatVersion();
    directory.checkNotMarkedDamaged();
    wal = new Wal(directory.getWalPath(), config, volume, syncer, tasks);
    try {
      store =
          new StateStore(
              directory.getStatePath(),
              wal.getRequiredStoreSequence(),
              wal.getGenerations(),
              volume,
              syncer,
              tasks);
    } catch (IOException error) {
      wal.close();
      throw error;
    }
    directory.raiseFormatVersion();
    store.getGenerations().forEach(wal::raiseGeneration);
    Set<Integer> groupIds = new TreeSet<>(wal.getGroupIds());
    groupIds.addAll(store.getRecoveredGroupIds());
    recoveredGroupIds = Collections.unmodifiableSet(groupIds);
    wal.start(store::getDurableSequence);
  }

  /**
   * Locks and recovers {@code directory}, creating it if needed. Damaged data is moved to {@link
   * #getQuarantineDirectory}, and the storage then opens empty.
   *
   * @param onFatalError called at most once, on a storage thread, after a failed write or fsync or
   *     on damage; it must stop the node, and must not call {@link #close} on that thread
   * @throws IOException if the directory is in use, has an unknown format version or is unusable
   */
  public static NodeStorage open(
      Path directory, StorageConfig config, Consumer<Throwable> onFatalError) throws IOException {
    FileStore fileStore = Files.getFileStore(Files.createDirectories(directory));
    Volume volume =
        new Volume(
            fileStore.getTotalSpace(), fileStore::getUsableSpace, Preallocation::allocateFile);
    return open(directory, config, onFatalError, volume, FileSyncer.FDATASYNC);
  }

  static NodeStorage open(
      Path path,
      StorageConfig config,
      Consumer<Throwable> onFatalError,
      Volume volume,
      FileSyncer syncer)
      throws IOException {
    StorageConfig resolvedConfig = config.resolveSizes(volume.getTotalBytes());
    NodeDirectory directory = NodeDirectory.lock(path);
    BackgroundTasks tasks =
        new BackgroundTasks(error -> onFatalError.accept(describeFailure(directory, error)));
    try {
      directory.adjustReserve(volume);
      try {
        return new NodeStorage(directory, resolvedConfig, volume, syncer, tasks, null);
      } catch (DamagedDataException damage) {
        Path quarantine = directory.quarantineData();
        LOGGER.error(
            "Moved damaged data to {}; starting empty, to rebuild replicas from peers. Cause: {}",
            quarantine,
            damage.getMessage());
        return new NodeStorage(directory, resolvedConfig, volume, syncer, tasks, quarantine);
      }
    } catch (IOException | RuntimeException error) {
      directory.close();
      throw error;
    }
  }

  /** Returns the storage of one loop. {@code loop} must run tasks in order, and never inline. */
  public Storage createLoopStorage(Executor loop) {
    Executor callbacks =
        task -> {
          try {
            loop.execute(task);
          } catch (RejectedExecutionException stopped) {
            // The loop has shut down, so nothing waits for the callback.
          }
        };
    return new LoopStorage(
        callbacks, wal.createLoopWal(callbacks), store, volume, recoveredGroupIds);
  }

  /** Returns where this open moved damaged data, if it found any. */
  public Optional<Path> getQuarantineDirectory() {
    return Optional.ofNullable(quarantineDirectory);
  }

  /** Deletes all damaged data that was moved aside. Call it once peers have replaced that data. */
  public void deleteQuarantinedData() {
    try {
      for (Path quarantine : directory.listQuarantines()) {
        FileOperations.deleteRecursively(quarantine);
        LOGGER.info("Deleted {}, since every replica has been rebuilt", quarantine);
      }
    } catch (IOException error) {
      LOGGER.warn("Cannot delete the damaged data in {}", directory.getPath(), error);
    }
  }

  /** Samples the metrics. It never blocks. */
  public StorageMetrics getMetrics() {
    WalMetrics walMetrics = wal.getMetrics();
    return new StorageMetrics(
        walMetrics.getCommitCount(),
        walMetrics.getCommitNanos(),
        walMetrics.getPendingNanos(),
        walMetrics.getWrittenBytes(),
        wal.getSizeBytes(),
        store.getWrittenBytes(),
        store.getSizeBytes(),
        volume.getFreeBytes());
  }

  /** Completes the syncs requested so far, stops all threads and unlocks the directory. */
  @Override
  public void close() throws IOException {
    synchronized (this) {
      if (closed) {
        return;
      }
      closed = true;
    }
    try (directory;
        store) {
      wal.close();
    }
  }

  private static IOException describeFailure(NodeDirectory directory, Throwable error) {
    if (!(error instanceof DamagedDataException damage)) {
      return new IOException("storage in " + directory.getPath() + " failed: " + error, error);
    }
    try {
      directory.markDamaged(damage);
    } catch (IOException markerError) {
      damage.addSuppressed(markerError);
    }
    return new DamagedDataException(
        "restart the node to move its damaged data aside and rebuild it from peers", damage);
  }
}
