package dev.pawl.storage.local;

import dev.pawl.protocol.time.Clock;
import dev.pawl.storage.Format1Check;
import dev.pawl.storage.StorageConfig;
import dev.pawl.storage.disk.FileOperations;
import dev.pawl.storage.disk.FileSystem;
import dev.pawl.storage.disk.MarkerMemory;
import dev.pawl.storage.disk.Platform;
import dev.pawl.storage.node.NodeStorage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.function.Consumer;

/** Opens storage on the operating system's files, threads and clock. */
public final class LocalPlatform {
  private LocalPlatform() {}

  /** Creates {@code directory} if needed, and calls {@link NodeStorage#open}. */
  public static NodeStorage openStorage(
      Path directory,
      StorageConfig config,
      Format1Check format1Check,
      Consumer<Throwable> onFatalError)
      throws IOException {
    return openStorage(
        directory, config, new SystemClock(), MarkerMemory.NONE, format1Check, onFatalError);
  }

  /**
   * Opens a storage whose history and quarantine expire by {@code clock}. It closes {@code
   * markerMemory}.
   */
  public static NodeStorage openStorage(
      Path directory,
      StorageConfig config,
      Clock clock,
      MarkerMemory markerMemory,
      Format1Check format1Check,
      Consumer<Throwable> onFatalError)
      throws IOException {
    Path path = Files.createDirectories(directory).toRealPath();
    return NodeStorage.open(
        create(new LocalFileSystem(path), clock, markerMemory),
        path,
        config,
        format1Check,
        onFatalError);
  }

  public static Platform create(FileSystem files) {
    return create(files, new SystemClock(), MarkerMemory.NONE);
  }

  private static Platform create(FileSystem files, Clock clock, MarkerMemory markerMemory) {
    return new Platform(files, new LocalThreads(), clock, new SecureRandom(), markerMemory);
  }

  /** Deletes a file or a directory tree, if it exists. It follows no symbolic link. */
  public static void deleteRecursively(Path path) throws IOException {
    FileOperations.deleteRecursively(new LocalFileSystem(Path.of("/")), path);
  }

  static final class SystemClock implements Clock {
    @Override
    public long getMonotonicNanos() {
      return System.nanoTime();
    }

    @Override
    public long getEpochMillis() {
      return System.currentTimeMillis();
    }
  }
}
