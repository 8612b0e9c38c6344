package dev.pawl.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.storage.disk.FileHandle;
import dev.pawl.storage.disk.Platform;
import dev.pawl.storage.local.LocalFileSystem;
import dev.pawl.storage.local.LocalPlatform;
import dev.pawl.storage.node.NodeStorage;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** A {@link NodeStorage} on real files, with a mock volume size and an injectable fsync. */
public final class DiskNode extends TestNode {
  static final long VOLUME_BYTES = 1L << 30;
  public static final StorageConfig SMALL_CONFIG = StorageConfig.DEFAULT.withLogBytes(1 << 20);

  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  /** Stands in for {@link FileHandle#sync}. */
  interface Syncer {
    void sync(FileHandle file) throws IOException;
  }

  final List<Throwable> fatalErrors = new CopyOnWriteArrayList<>();
  volatile long freeBytes = VOLUME_BYTES;
  volatile boolean isAllocationRefused;
  final AtomicInteger refusedAllocationCount = new AtomicInteger();
  volatile Syncer syncer = FileHandle::sync;
  volatile Syncer preparerSyncer = FileHandle::sync;

  private final Path directory;
  private final StorageConfig config;
  private final BlockingQueue<Runnable> callbacks = new LinkedBlockingQueue<>();
  private NodeStorage nodeStorage;
  private Storage storage;

  public DiskNode(Path directory, StorageConfig config) {
    this.directory = directory;
    this.config = config;
    open();
  }

  void open() {
    callbacks.clear();
    fatalErrors.clear();
    try {
      Platform platform = LocalPlatform.create(new FaultyFileSystem());
      nodeStorage =
          NodeStorage.open(platform, directory, config, Format1Check.NONE, fatalErrors::add);
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
    storage = nodeStorage.createLoopStorage(callbacks::add);
    deleteGroupsOnDamage();
  }

  NodeStorage getNodeStorage() {
    return nodeStorage;
  }

  /** Returns the files of {@code data/subdirectory} whose names contain {@code text}, sorted. */
  List<Path> listFiles(String subdirectory, String text) {
    try (Stream<Path> files = Files.list(directory.resolve("data").resolve(subdirectory))) {
      return files.filter(file -> file.getFileName().toString().contains(text)).sorted().toList();
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
  }

  long getFileBytes(String subdirectory, String text) {
    return listFiles(subdirectory, text).stream().mapToLong(file -> file.toFile().length()).sum();
  }

  Throwable awaitFatalError() {
    runCallbacksUntil(() -> !fatalErrors.isEmpty());
    return fatalErrors.getFirst();
  }

  @Override
  public Storage getStorage() {
    return storage;
  }

  @Override
  public void waitUntil(BooleanSupplier condition) {
    runCallbacksUntil(() -> !fatalErrors.isEmpty() || condition.getAsBoolean());
    assertThat(fatalErrors).isEmpty();
  }

  @Override
  public void restart() {
    close();
    open();
  }

  @Override
  public void close() {
    try {
      nodeStorage.close();
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
  }

  /** Closes the storage, and runs the callbacks that it had queued by then. */
  void closeAndRunCallbacks() {
    close();
    runCallbacksUntil(callbacks::isEmpty);
  }

  void runCallbacksUntil(BooleanSupplier condition) {
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    while (!condition.getAsBoolean()) {
      assertThat(deadlineNanos - System.nanoTime()).as("nanoseconds until timeout").isPositive();
      try {
        Runnable callback = callbacks.poll(5, TimeUnit.MILLISECONDS);
        if (callback != null) {
          callback.run();
        }
      } catch (InterruptedException error) {
        throw new AssertionError(error);
      }
    }
  }

  private final class FaultyFileSystem extends LocalFileSystem {
    FaultyFileSystem() throws IOException {
      super(directory);
    }

    @Override
    public long getTotalBytes() {
      return VOLUME_BYTES;
    }

    @Override
    public long getFreeBytes() {
      return freeBytes;
    }

    @Override
    public boolean tryAllocate(Path file, long offset, long end) throws IOException {
      if (isAllocationRefused) {
        refusedAllocationCount.incrementAndGet();
        return false;
      }
      return super.tryAllocate(file, offset, end);
    }

    @Override
    public FileHandle open(Path file, Access access) throws IOException {
      FileHandle handle = super.open(file, access);
      // The preparer syncs at any time, and would take a fault that is meant for a commit.
      boolean isPreparer = Thread.currentThread().getName().contains("-preparer-");
      return new FaultyFile(handle, () -> isPreparer ? preparerSyncer : syncer);
    }
  }

  private record FaultyFile(FileHandle file, Supplier<Syncer> syncer) implements FileHandle {
    @Override
    public void sync() throws IOException {
      syncer.get().sync(file);
    }

    @Override
    public long getSizeBytes() throws IOException {
      return file.getSizeBytes();
    }

    @Override
    public int read(long offset, byte[] target, int length) throws IOException {
      return file.read(offset, target, length);
    }

    @Override
    public void prefetch(long offset, int length) throws IOException {
      file.prefetch(offset, length);
    }

    @Override
    public void write(ByteBuffer bytes, long offset) throws IOException {
      file.write(bytes, offset);
    }

    @Override
    public void truncate(long sizeBytes) throws IOException {
      file.truncate(sizeBytes);
    }

    @Override
    public void close() throws IOException {
      file.close();
    }
  }
}
