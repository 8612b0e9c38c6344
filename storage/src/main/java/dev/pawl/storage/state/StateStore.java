package dev.pawl.storage.state;

import dev.pawl.protocol.Bytes;
import dev.pawl.storage.KeyRange;
import dev.pawl.storage.KeyValue;
import dev.pawl.storage.SnapshotStore;
import dev.pawl.storage.disk.BackgroundTasks;
import dev.pawl.storage.disk.DamagedDataException;
import dev.pawl.storage.disk.UnsupportedFormatException;
import dev.pawl.storage.disk.Volume;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.RocksDB;

/** The key spaces of all of a node's groups, in one RocksDB. Thread-safe. */
public final class StateStore implements AutoCloseable {
  private static final int FORMAT_VERSION = 1;
  private static final byte[] VERSION_KEY = Bytes.EMPTY;
  private static final int WORKER_COUNT = 4;

  private final ExecutorService workers = BackgroundTasks.createPool("store-worker", WORKER_COUNT);
  private final Map<Integer, GroupRows> groups = new ConcurrentHashMap<>();
  private final AtomicInteger lastKeyspaceId = new AtomicInteger();
  private final List<Integer> recoveredGroupIds = new ArrayList<>();
  private final Database database;
  private final BackgroundTasks tasks;
  private final Flusher flusher;

  /**
   * Recovers the store in {@code path}.
   *
   * @param minSequence a value that {@link #getDurableSequence} returned in an earlier run
   * @param minGenerations the groups' generations in the WAL; rows of older ones are deleted
   */
  public StateStore(
      Path path,
      long memoryBytes,
      long minSequence,
      Map<Integer, Integer> minGenerations,
      Volume volume,
      BackgroundTasks tasks)
      throws IOException {
    this.database = new Database(path, memoryBytes, false);
    this.tasks = tasks;
    this.flusher = new Flusher(database, volume, tasks);
    try {
      checkVersion(path);
      if (database.getSequence() < minSequence) {
        throw new DamagedDataException(
            "the state store in %s ends at sequence %d, but %d was durable"
                .formatted(path, database.getSequence(), minSequence));
      }
      recoverGroups(minGenerations);
    } catch (IOException error) {
      database.close();
      throw error;
    }
    flusher.start();
  }

  /**
   * Loads RocksDB, extracting it under a fixed name in {@code directory}. The default, a new
   * temporary file for each process, leaks that file whenever a process is killed.
   */
  public static void loadNativeLibrary(Path directory) throws IOException {
    NativeLibraryLoader.getInstance().loadLibrary(directory.toAbsolutePath().toString());
    RocksDB.loadLibrary();
  }

  /** Creates the directory {@code path} with an empty store. */
  public static void create(Path path, long memoryBytes) throws IOException {
    try (Database database = new Database(path, memoryBytes, true)) {
      BatchEncoder batch = new BatchEncoder(0);
      byte[] version = ByteBuffer.allocate(Integer.BYTES).putInt(FORMAT_VERSION).array();
      batch.put(Keyspace.METADATA, VERSION_KEY, version);
      database.write(batch);
      database.flush();
    }
  }

  /** Returns the groups that had rows when the store opened. */
  public List<Integer> getRecoveredGroupIds() {
    return recoveredGroupIds;
  }

  public Map<Integer, Integer> getGenerations() {
    Map<Integer, Integer> generations = new HashMap<>();
    groups.forEach((groupId, rows) -> generations.put(groupId, rows.getGeneration()));
    return generations;
  }

  public SnapshotStore openStore(int groupId, Executor loop) {
    return new GroupStore(this, database, getRows(groupId), loop);
  }

  public void deleteStore(int groupId, int newGeneration) {
    GroupRows oldRows = getRows(groupId);
    GroupMetadata metadata = new GroupMetadata(groupId, newGeneration, allocateKeyspace());
    submit(oldRows, () -> oldRows.delete(metadata));
    groups.put(groupId, new GroupRows(this, database, oldRows.getExecutor(), metadata));
  }

  /** Returns a sequence number that the store will have reached after any crash. */
  public long getDurableSequence() {
    return flusher.getDurableSequence();
  }

  public long getWrittenBytes() {
    return database.getWrittenBytes();
  }

  public long getSizeBytes() throws IOException {
    return database.getFileBytes();
  }

  /** Stops without a flush: as after a crash, the log replays what was not durable. */
  @Override
  public void close() {
    workers.close();
    flusher.close();
    database.close();
  }

  void submit(GroupRows rows, BackgroundTasks.Task task) {
    rows.getExecutor().execute(() -> tasks.run(task));
  }

  Keyspace allocateKeyspace() {
    return new Keyspace(lastKeyspaceId.incrementAndGet());
  }

  void write(BatchEncoder batch, Runnable onVisible, Runnable onDurable) throws IOException {
    database.write(batch);
    onVisible.run();
    flusher.onWritten(batch.getDeletedRanges(), onDurable);
  }

  /** Deletes a keyspace and stores {@code metadata} in one batch, which is flushed soon. */
  void dropKeyspace(Keyspace keyspace, @Nullable GroupMetadata metadata, Runnable onDurable)
      throws IOException {
    BatchEncoder batch = new BatchEncoder(0);
    batch.deleteStoredRange(keyspace.getStoredRange());
    if (metadata != null) {
      metadata.addTo(batch);
    }
    write(batch, () -> {}, onDurable);
    requestFlush();
  }

  void requestFlush() {
    flusher.requestFlush();
  }

  private void checkVersion(Path path) throws IOException {
    byte[] value = database.get(Keyspace.METADATA.addPrefix(VERSION_KEY));
    if (value == null) {
      throw new DamagedDataException("the state store in " + path + " has no format version");
    }
    int version = ByteBuffer.wrap(value).getInt();
    if (version != FORMAT_VERSION) {
      throw new UnsupportedFormatException(path, version, FORMAT_VERSION);
    }
  }

  private void recoverGroups(Map<Integer, Integer> minGenerations) throws IOException {
    KeyRange groupKeys =
        Keyspace.METADATA.getStoredRange().startAfter(Keyspace.METADATA.addPrefix(VERSION_KEY));
    List<Keyspace> keyspaces = database.listKeyspaces();
    Set<Keyspace> unreferencedKeyspaces = new HashSet<>(keyspaces);
    unreferencedKeyspaces.remove(Keyspace.METADATA);
    lastKeyspaceId.set(keyspaces.getLast().id());
    for (KeyValue row : database.scan(groupKeys, Integer.MAX_VALUE, null)) {
      GroupMetadata metadata = GroupMetadata.decode(row.key(), row.value());
      lastKeyspaceId.accumulateAndGet(metadata.keyspace().id(), Math::max);
      if (metadata.generation() >= minGenerations.getOrDefault(metadata.groupId(), 0)) {
        groups.put(metadata.groupId(), createRows(metadata));
        if (unreferencedKeyspaces.remove(metadata.keyspace())) {
          recoveredGroupIds.add(metadata.groupId());
        }
      }
    }
    minGenerations.forEach(this::getOrCreateRows);
    for (Keyspace keyspace : unreferencedKeyspaces) {
      dropKeyspace(keyspace, null, () -> {});
    }
  }

  private GroupRows getRows(int groupId) {
    return getOrCreateRows(groupId, 0);
  }

  private GroupRows getOrCreateRows(int groupId, int generation) {
    return groups.computeIfAbsent(
        groupId, id -> createRows(new GroupMetadata(id, generation, allocateKeyspace())));
  }

  private GroupRows createRows(GroupMetadata metadata) {
    return new GroupRows(this, database, new SerialExecutor(this::executeUnlessClosed), metadata);
  }

  private void executeUnlessClosed(Runnable task) {
    try {
      workers.execute(task);
    } catch (RejectedExecutionException closed) {
      // The store is closing, and drops queued operations as a crash would.
    }
  }
}
