package dev.pawl.storage.node;

import dev.pawl.storage.Format1Check;
import dev.pawl.storage.HistorySplitter;
import dev.pawl.storage.Storage;
import dev.pawl.storage.StorageConfig;
import dev.pawl.storage.StorageMetrics;
import dev.pawl.storage.blob.BlobStore;
import dev.pawl.storage.disk.DamagedDataException;
import dev.pawl.storage.disk.FileOwner;
import dev.pawl.storage.disk.ForeignDataException;
import dev.pawl.storage.disk.IntakeRateLimit;
import dev.pawl.storage.disk.MarkerMemory;
import dev.pawl.storage.disk.Platform;
import dev.pawl.storage.disk.Quarantine;
import dev.pawl.storage.disk.StorageContext;
import dev.pawl.storage.disk.Threads;
import dev.pawl.storage.state.StateStore;
import dev.pawl.storage.wal.Wal;
import dev.pawl.storage.wal.segments.RestartMarker;
import dev.pawl.storage.wal.segments.WalMetrics;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A node's WAL and state store on disk. Thread-safe. */
public final class NodeStorage implements Closeable {
  private final NodeDirectory directory;
  private final Quarantine quarantine;
  private final Duration quarantineAge;
  private final StorageContext context;
  private final Threads.Pool directoryThread;
  private final IntakeRateLimit intakeRateLimit;
  private final Wal wal;
  private final StateStore store;
  private final MarkerMemory markerMemory;
  private final Set<Integer> recoveredGroupIds;

  /** The directories of damaged data that existed when this storage had opened. */
  private final List<Path> recoveredQuarantines;

  private volatile @Nullable BlobStore blobs;
  private boolean closed;

  private NodeStorage(
      NodeDirectory directory,
      Quarantine quarantine,
      StorageConfig config,
      Format1Check format1Check,
      Platform platform,
      StorageContext context)
      throws IOException {
    this.directory = directory;
    this.quarantine = quarantine;
    this.context = context;
    intakeRateLimit = new IntakeRateLimit(context.volume());
    quarantineAge = config.historyAge().plus(config.purgeDelay().dividedBy(2));
    directoryThread = context.threads().createPool("storage-directory", 1);
    directory.checkFormatVersion();
    boolean isStoreFormat1 = directory.checkOwners();
    directory.checkNotMarkedDamaged();
    markerMemory = platform.markerMemory();
    wal = new Wal(directory.getWalPath(), config, markerMemory, platform.random(), context);
    // The store is migrated before the WAL, so this one was put here later.
    if (isStoreFormat1 && !wal.isFormat1()) {
      throw new ForeignDataException(
          "%s has format 1, so it does not belong with %s of %s"
              .formatted(
                  directory.getStatePath(), directory.getWalPath(), wal.getRecoveredOwner()));
    }
    store =
        new StateStore(
            directory.getStatePath(),
            wal.getRecoveredOwner(),
            wal.getRequiredStoreSequence(),
            wal.getGenerations(),
            quarantine,
            wal::onErasure,
            config,
            context);
    if (isStoreFormat1) {
      format1Check.checkSameOwner(new RecoveredGroups());
    }
    try {
      directory.raiseFormatVersion();
      directory.setLostCommitsMarker(wal.hasLostCommits());
      if (wal.hasLostCommits()) {
        wal.setLossListener(() -> directory.setLostCommitsMarker(false));
      }
      wal.finishRecovery(quarantine);
      store.start();
      recoveredQuarantines = quarantine.listDirectories();
    } catch (IOException error) {
      store.close();
      wal.close();
      throw error;
    }
    store.getGenerations().forEach(wal::raiseGeneration);
    Set<Integer> groupIds = new TreeSet<>(wal.getGroupIds());
    groupIds.addAll(store.getRecoveredGroupIds());
    recoveredGroupIds = Collections.unmodifiableSet(groupIds);
    wal.start(store::getDurableSequence);
  }

  /**
   * Locks and recovers the existing directory {@code path}. A damaged group opens empty. So do all
   * groups, if the damage is in both copies of the manifest, or leaves the WAL no checkpoint.
   *
   * @param onFatalError called at most once, on a storage thread, after a failed I/O; it must stop
   *     the node, and must not call {@link #close} on that thread
   * @throws IOException if the directory is in use, has an unknown format version, has files of
   *     several owners or is unusable
   */
  public static NodeStorage open(
      Platform platform,
      Path path,
      StorageConfig config,
      Format1Check format1Check,
      Consumer<Throwable> onFatalError)
      throws IOException {
    StorageContext context =
        StorageContext.create(
            platform,
            error ->
                onFatalError.accept(
                    new IOException("storage in " + path + " failed: " + error, error)));
    if (context.volume().getTotalBytes() == 0) {
      throw new IOException(
          "the file system of "
              + path
              + " reports a size of 0 bytes, so its free space is unknown; put the node's directory on one that reports its size, such as ext4, XFS or a tmpfs with a size limit");
    }
    StorageConfig sizes = config.resolveSizes(context.volume().getTotalBytes());
    Quarantine quarantine = new Quarantine(platform.files(), path);
    NodeDirectory directory = new NodeDirectory(context.files(), path);
    try {
      directory.adjustReserve(context.volume());
      directory.createDataIfAbsent(platform.random(), context);
      try {
        return new NodeStorage(directory, quarantine, sizes, format1Check, platform, context);
      } catch (DamagedDataException damage) {
        Path target = quarantine.moveDirectory(directory.getDataPath());
        String response =
            "Moved damaged data to "
                + target
                + "; all groups start empty, to be rebuilt from peers";
        context.damageCounter().record(damage, response);
        directory.createDataIfAbsent(platform.random(), context);
        return new NodeStorage(directory, quarantine, sizes, format1Check, platform, context);
      }
    } catch (IOException | RuntimeException error) {
      platform.markerMemory().close();
      directory.close();
      throw error;
    }
  }

  /** Returns the storage of one loop. {@code loop} must run tasks in order, and never inline. */
  public Storage createLoopStorage(Executor loop) {
    return new LoopStorage(createCallbackExecutor(loop), this, wal, store);
  }

  /** Opens the node's blobs, once, for a {@code loop} like that of {@link #createLoopStorage}. */
  public BlobStore openBlobStore(Executor loop) {
    try {
      BlobStore opened =
          new BlobStore(directory.getBlobPath(), context, createCallbackExecutor(loop));
      blobs = opened;
      return opened;
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
  }

  private static Executor createCallbackExecutor(Executor loop) {
    return task -> {
      try {
        loop.execute(task);
      } catch (RejectedExecutionException stopped) {
        // The loop has shut down, so nothing waits for the callback.
      }
    };
  }

  /** Returns whether damaged data was in the quarantine when this storage had opened. */
  public boolean hasQuarantinedData() {
    return !recoveredQuarantines.isEmpty();
  }

  /**
   * Deletes the damaged data that was in the quarantine when this storage had opened. Call it once
   * peers have replaced that data. It blocks.
   */
  public void deleteQuarantinedData() {
    recoveredQuarantines.forEach(quarantine::deleteDirectory);
  }

  /** Returns whether the quarantine has nothing now. It never blocks. */
  public boolean isQuarantineEmpty() {
    return quarantine.isEmpty();
  }

  /**
   * Lets the damaged data that an accepted loss or a move has left behind expire like history. Call
   * it every few seconds while all of the node's replicas are normal. It never blocks.
   */
  public void expireQuarantinedData() {
    if (wal.getExpiryClock().isTimeConfirmed()) {
      long nowMillis = wal.getExpiryClock().getEpochMillis();
      directoryThread.execute(() -> quarantine.expireDirectories(nowMillis, quarantineAge));
    }
  }

  /** Samples the metrics. It never blocks. */
  public StorageMetrics getMetrics() {
    WalMetrics walMetrics = wal.getMetrics();
    BlobStore blobStore = blobs;
    return new StorageMetrics(
        walMetrics.getCommitCount(),
        walMetrics.getCommitNanos(),
        walMetrics.getPendingNanos(),
        walMetrics.getWrittenBytes(),
        wal.getSizeBytes(),
        store.getWrittenBytes(),
        store.getSizeBytes(),
        context.volume().getFreeBytes(),
        wal.getScrubbedBytes()
            + store.getScrubbedBytes()
            + (blobStore == null ? 0 : blobStore.getScrubbedBytes()),
        context.damageCounter().getCount(),
        walMetrics.getCommitCountsByDuration());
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
    try (markerMemory;
        directory;
        store;
        directoryThread;
        BlobStore _ = blobs) {
      wal.close();
    }
  }

  /** Returns the heap that the indexes of the store's runs take. */
  public long getIndexBytes() {
    return store.getIndexBytes();
  }

  Set<Integer> getRecoveredGroupIds() {
    return recoveredGroupIds;
  }

  RestartMarker getRestartMarker() {
    return wal.getRestartMarker();
  }

  IntakeRateLimit getIntakeRateLimit() {
    return intakeRateLimit;
  }

  void setHistorySplitter(HistorySplitter splitter) {
    wal.setHistorySplitter(splitter);
  }

  void reportClockDisagreement() {
    wal.getExpiryClock().reportDisagreement();
  }

  void reportLeaderTime(long leaderMillis) {
    wal.getExpiryClock().reportLeaderTime(leaderMillis);
  }

  boolean isSpaceExhausted() {
    return context.volume().isSpaceExhausted();
  }

  long getTenantLimitBytes() {
    return context.volume().getTenantLimitBytes();
  }

  /** See {@link Storage#hasFreeSpace}. */
  public boolean hasFreeSpace() {
    return context.volume().hasFreeSpace();
  }

  void setOwner(long clusterId, int nodeId) {
    FileOwner owner = new FileOwner(wal.getRecoveredOwner().directoryId(), clusterId, nodeId);
    wal.setOwner(owner);
    store.setOwner(owner);
    directoryThread.execute(() -> context.tasks().run(() -> directory.recordOwner(owner)));
  }

  private final class RecoveredGroups implements Format1Check.StoredGroups {
    @Override
    public byte[] getHardState(int groupId) {
      return wal.getHardState(groupId);
    }

    @Override
    public byte @Nullable [] findRow(int groupId, byte[] key) throws IOException {
      return store.findRecoveredRow(groupId, key);
    }
  }
}
