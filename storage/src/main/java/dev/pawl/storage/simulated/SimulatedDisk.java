package dev.pawl.storage.simulated;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.pawl.protocol.wire.Bytes;
import dev.pawl.storage.Format1Check;
import dev.pawl.storage.Storage;
import dev.pawl.storage.StorageConfig;
import dev.pawl.storage.disk.FileSystem;
import dev.pawl.storage.disk.MarkerMemory;
import dev.pawl.storage.disk.Platform;
import dev.pawl.storage.node.NodeStorage;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One node's disk in a single-threaded, deterministic simulation, with the real {@link NodeStorage}
 * on it.
 *
 * <p>A process calls {@link #createLoopStorage} once per loop, and ends with {@link #kill}, {@link
 * #crash}, {@link #wipe} or {@link #restore}. Objects of an ended process write nothing and run no
 * callback. Slowness, a hang and fullness outlast a process.
 */
public final class SimulatedDisk {
  /** The node's directory. */
  public static final Path DIRECTORY = Path.of("/node");

  /** Budgets so small that a test reaches flushes, snapshots and the reuse of segments. */
  public static final StorageConfig SMALL_CONFIG =
      new StorageConfig(Duration.ofDays(1), 4 << 20, 256 << 10);

  private static final long TOTAL_BYTES = 1 << 30;

  /** Below the reserve at which intake stops, and enough for all other writes. */
  private static final long FULL_DISK_FREE_BYTES = 16 << 20;

  private final RandomGenerator random;
  private final Scheduler scheduler;
  private final Device device;
  private FileTree tree = new FileTree(new DirectoryInode());
  private SimulatedThreads threads;
  private @Nullable NodeStorage storage;
  private StorageConfig config = SMALL_CONFIG;
  private byte[] marker = Bytes.EMPTY;
  private long maxUptimeNanos = Long.MAX_VALUE;

  /** What the node's files may take in all. They are far too small to fill the whole volume. */
  private long capacityBytes = TOTAL_BYTES;

  private boolean hasLackedSpace;
  private BiConsumer<Path, @Nullable Path> onRemoval = (_, _) -> {};
  private Consumer<Throwable> onFatalError =
      error -> {
        throw new IllegalStateException(error);
      };

  public SimulatedDisk(RandomGenerator random, Scheduler scheduler) {
    this.random = random;
    this.scheduler = scheduler;
    device = new Device(random, scheduler);
    threads = new SimulatedThreads(random, scheduler);
  }

  /** Sets the budgets of later processes. */
  public void setConfig(StorageConfig config) {
    this.config = config;
  }

  /** See {@link NodeStorage#open}. By default, the error is thrown from the event queue. */
  public void setFatalErrorHandler(Consumer<Throwable> handler) {
    onFatalError = handler;
  }

  /**
   * Later processes call {@code listener} just before they delete or rename a file, with its path
   * and its new path, which is null for a deletion.
   */
  public void setRemovalListener(BiConsumer<Path, @Nullable Path> listener) {
    onRemoval = listener;
  }

  /** Returns the storage of the current process. The first call recovers it, in no time. */
  public NodeStorage getStorage() {
    if (storage == null) {
      Platform platform = createPlatform();
      try {
        if (!platform.files().exists(DIRECTORY)) {
          platform.files().createDirectory(DIRECTORY);
        }
        storage =
            NodeStorage.open(
                platform,
                DIRECTORY,
                config,
                Format1Check.NONE,
                error -> onFatalError.accept(error));
      } catch (IOException error) {
        throw new UncheckedIOException(error);
      }
    }
    return storage;
  }

  /** Returns the storage of one loop. {@code loop} runs callbacks in order, inline or later. */
  public Storage createLoopStorage(Executor loop) {
    SimulatedThreads process = threads;
    return getStorage()
        .createLoopStorage(
            task ->
                loop.execute(
                    () -> {
                      if (!process.isStopped()) {
                        task.run();
                      }
                    }));
  }

  /**
   * Returns the files and threads of the current process. Outside those threads, I/O is instant.
   */
  public Platform createPlatform() {
    FileSystem files =
        new SimulatedFileSystem(
            tree, device, threads, scheduler, TOTAL_BYTES, this::getFreeBytes, onRemoval);
    SimulatedThreads process = threads;
    MarkerMemory markerMemory =
        new MarkerMemory() {
          @Override
          public byte[] read() {
            return marker;
          }

          @Override
          public void write(byte[] content) {
            if (!process.isStopped()) {
              marker = content;
            }
          }

          @Override
          public long readUptimeMillis() {
            return Duration.ofNanos(Math.min(scheduler.getMonotonicNanos(), maxUptimeNanos))
                .toMillis();
          }
        };
    return new Platform(files, threads, scheduler, random, markerMemory);
  }

  /** Ends the process. Its unsynced changes stay readable, and a later power loss may lose them. */
  public void kill() {
    threads.stop();
    threads = new SimulatedThreads(random, scheduler);
    storage = null;
    device.clearFailures();
  }

  /**
   * Cuts the power, which loses the restart marker, and loses, reorders and tears unsynced changes.
   */
  public void crash() {
    kill();
    marker = Bytes.EMPTY;
    tree = tree.cutPower(new PowerLoss(random));
  }

  /** Ends the process and empties the disk. */
  public void wipe() {
    restore(new Copy(new DirectoryInode(), null));
  }

  /** Returns what is durable now. The process continues. */
  public Copy copy() {
    return new Copy(tree.getRoot().copyDurable(), null);
  }

  /**
   * Ends the process, and continues with a copy of the disk on another machine. Returns what stays
   * on the old one: the first {@link #restore} of that also brings back its restart marker.
   */
  public Copy moveToOtherMachine() {
    Copy original = new Copy(tree.getRoot().copyDurable(), marker);
    crash();
    return original;
  }

  /**
   * Ends the process and replaces the disk's content with {@code copy}. The restart marker stays.
   */
  public void restore(Copy copy) {
    kill();
    tree = new FileTree(copy.root.copyDurable());
    if (copy.marker != null) {
      marker = copy.marker;
      copy.marker = null;
    }
  }

  /** Stops the clock by which the restart marker expires. */
  public void freezeUptime() {
    maxUptimeNanos = scheduler.getMonotonicNanos();
  }

  /** Makes the disk slow, by adding {@code extraLatencyNanos} to each later sync; 0 heals it. */
  public void setExtraLatencyNanos(long extraLatencyNanos) {
    device.setExtraLatencyNanos(extraLatencyNanos);
  }

  /** While the disk is hung, no I/O of a storage thread completes. */
  public void setHung(boolean hung) {
    device.setHung(hung);
  }

  /** Fills the disk so far that the storage, once it notices, refuses intake; or frees it. */
  public void setFull(boolean full) {
    setFreeBytes(full ? FULL_DISK_FREE_BYTES : TOTAL_BYTES);
  }

  /** Lets other users of the volume take all but {@code freeBytes} of it. */
  public void setFreeBytes(long freeBytes) {
    capacityBytes = Math.min(TOTAL_BYTES, tree.getRoot().getSizeBytes() + freeBytes);
    hasLackedSpace |= capacityBytes < TOTAL_BYTES;
  }

  /** Returns whether other users have ever taken any of the volume. */
  public boolean hasLackedSpace() {
    return hasLackedSpace;
  }

  public long getFreeBytes() {
    return capacityBytes == TOTAL_BYTES
        ? TOTAL_BYTES
        : Math.max(0, capacityBytes - tree.getRoot().getSizeBytes());
  }

  /** Makes this process's next sync of a file or directory fail. */
  public void failNextSync() {
    device.failNextSync();
  }

  /** Makes the next {@code count} reads of a file fail, unless the power is cut first. */
  public void failNextReads(Path path, int count) {
    getFile(path).failNextReads(count);
  }

  /** Sets which files cannot be created, also in later boots. */
  public void failCreationOf(Predicate<Path> isFailing) {
    device.failCreationOf(isFailing);
  }

  /** Lets this process complete {@code count} more changes and syncs, and fails all later ones. */
  public void failAfterChanges(long count) {
    device.failAfterChanges(count);
  }

  /** Returns the files below {@code directory}, sorted. */
  public List<Path> listFiles(Path directory) {
    List<Path> paths = new ArrayList<>();
    switch (tree.find(directory)) {
      case null -> {}
      case FileInode _ -> paths.add(directory);
      case DirectoryInode inode ->
          inode
              .currentEntries
              .keySet()
              .forEach(name -> paths.addAll(listFiles(directory.resolve(name))));
    }
    return paths;
  }

  /** Returns the node's files that contain the ASCII {@code text}. */
  public List<Path> searchFiles(String text) {
    return listFiles(DIRECTORY).stream()
        .filter(path -> new String(readFile(path), ISO_8859_1).contains(text))
        .toList();
  }

  public byte[] readFile(Path path) {
    FileInode file = getFile(path);
    byte[] bytes = new byte[(int) file.getSizeBytes()];
    file.read(0, bytes, bytes.length);
    return bytes;
  }

  public long getSizeBytes(Path path) {
    return getFile(path).getSizeBytes();
  }

  public long getModifiedMillis(Path path) {
    return getFile(path).getModifiedMillis();
  }

  public boolean hasUnsyncedChanges(Path path) {
    return getFile(path).hasUnsyncedChanges();
  }

  /** Flips a random bit of the byte at {@code offset}, in the page cache and on the device. */
  public void flipBit(Path path, long offset) {
    getFile(path).flipBit(offset * Byte.SIZE + random.nextInt(Byte.SIZE));
  }

  private FileInode getFile(Path path) {
    if (tree.find(path) instanceof FileInode file) {
      return file;
    }
    throw new IllegalArgumentException(path + " is not a file");
  }

  /** A copy of a disk's durable content. */
  public static final class Copy {
    private final DirectoryInode root;
    private byte @Nullable [] marker;

    private Copy(DirectoryInode root, byte @Nullable [] marker) {
      this.root = root;
      this.marker = marker;
    }
  }
}
