package dev.pawl.storage;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.pawl.storage.disk.DamagedDataException;
import dev.pawl.storage.disk.FileOperations;
import dev.pawl.storage.disk.Preallocation;
import dev.pawl.storage.disk.UnsupportedFormatException;
import dev.pawl.storage.disk.Volume;
import dev.pawl.storage.state.StateStore;
import dev.pawl.storage.wal.Wal;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/**
 * The locked directory of a node's storage.
 *
 * <pre>
 * storage.lock      held while the storage is open
 * storage.reserve   space that lets the node start on a full disk
 * data/format-2     an empty file whose name has the format version of all of data/
 * data/wal/         WAL segments
 * data/state/       the state store's runs and manifest
 * data/DAMAGED      written when a running node finds damage
 * damaged-N/        an earlier data/, kept until the node has recovered
 * </pre>
 */
final class NodeDirectory implements Closeable {
  private static final int FORMAT_VERSION = 2;
  private static final int OLDEST_FORMAT_VERSION = 1;
  private static final String FORMAT_PREFIX = "format-";
  private static final long RESERVE_BYTES = 32 << 20;
  private static final String QUARANTINE_PREFIX = "damaged-";
  private static final String WAL_NAME = "wal";
  private static final String STATE_NAME = "state";

  /** Closing any descriptor of a file drops the process's lock, so none is opened twice. */
  private static final Set<Path> LOCKED_PATHS = ConcurrentHashMap.newKeySet();

  private final Path path;
  private final Path dataPath;
  private final Path damageMarker;
  private final Path reservePath;
  private final FileChannel lockFile;

  private NodeDirectory(Path path, FileChannel lockFile) {
    this.path = path;
    this.dataPath = path.resolve("data");
    this.damageMarker = dataPath.resolve("DAMAGED");
    this.reservePath = path.resolve("storage.reserve");
    this.lockFile = lockFile;
  }

  static NodeDirectory lock(Path directory) throws IOException {
    Path path = Files.createDirectories(directory).toRealPath();
    if (LOCKED_PATHS.add(path)) {
      try {
        FileChannel lockFile = FileChannel.open(path.resolve("storage.lock"), CREATE, WRITE);
        if (lockFile.tryLock() != null) {
          return new NodeDirectory(path, lockFile);
        }
        lockFile.close();
      } catch (IOException error) {
        LOCKED_PATHS.remove(path);
        throw error;
      }
      LOCKED_PATHS.remove(path);
    }
    throw new IOException("the directory " + path + " is in use by another node");
  }

  Path getPath() {
    return path;
  }

  Path getWalPath() {
    return dataPath.resolve(WAL_NAME);
  }

  Path getStatePath() {
    return dataPath.resolve(STATE_NAME);
  }

  /** Gives the reserve file's space to this start if the volume is full, or else restores it. */
  void adjustReserve(Volume volume) throws IOException {
    if (!volume.hasFreeSpace()) {
      if (Files.deleteIfExists(reservePath)) {
        FileOperations.syncParentDirectory(reservePath);
      }
    } else if (volume.getLogDeficitBytes() < -RESERVE_BYTES && !Files.exists(reservePath)) {
      Preallocation.allocateFile(reservePath, RESERVE_BYTES);
    }
  }

  /** Atomically creates an empty WAL and store that only their owner can read, if there is none. */
  void createDataIfAbsent() throws IOException {
    if (Files.exists(dataPath)) {
      return;
    }
    Path stagingPath = path.resolve("data.new");
    FileOperations.deleteRecursively(stagingPath);
    Files.createDirectory(
        stagingPath,
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
    Files.createFile(stagingPath.resolve(FORMAT_PREFIX + FORMAT_VERSION));
    StateStore.create(stagingPath.resolve(STATE_NAME));
    Path walPath = stagingPath.resolve(WAL_NAME);
    Wal.create(walPath);
    FileOperations.syncParentDirectory(walPath);
    FileOperations.renameDurably(stagingPath, dataPath);
    FileOperations.syncParentDirectory(path);
  }

  /** Must precede every other read, to which the files of a newer format would look damaged. */
  void checkFormatVersion() throws IOException {
    try (DirectoryStream<Path> markers = Files.newDirectoryStream(dataPath, FORMAT_PREFIX + "*")) {
      for (Path marker : markers) {
        String version = dataPath.relativize(marker).toString().substring(FORMAT_PREFIX.length());
        if (!version.equals(Integer.toString(FORMAT_VERSION))
            && !version.equals(Integer.toString(OLDEST_FORMAT_VERSION))) {
          throw new UnsupportedFormatException(dataPath, version, FORMAT_VERSION);
        }
      }
    }
  }

  /** Must precede every write, so that an older release refuses layouts that it cannot read. */
  void raiseFormatVersion() throws IOException {
    Path marker = dataPath.resolve(FORMAT_PREFIX + FORMAT_VERSION);
    if (!Files.exists(marker)) {
      Files.createFile(marker);
    }
    FileOperations.syncParentDirectory(marker);
    Files.deleteIfExists(dataPath.resolve(FORMAT_PREFIX + OLDEST_FORMAT_VERSION));
  }

  void checkNotMarkedDamaged() throws IOException {
    if (Files.exists(damageMarker)) {
      String reason = new String(Files.readAllBytes(damageMarker), StandardCharsets.UTF_8);
      throw new DamagedDataException("the previous run found damage: " + reason);
    }
  }

  void markDamaged(DamagedDataException damage) throws IOException {
    Files.writeString(damageMarker, String.valueOf(damage.getMessage()));
    FileOperations.syncParentDirectory(damageMarker);
  }

  /** Moves the data aside, and returns its new path. */
  Path quarantineData() throws IOException {
    Path target;
    int number = 1;
    do {
      target = path.resolve(QUARANTINE_PREFIX + number++);
    } while (Files.exists(target));
    FileOperations.renameDurably(dataPath, target);
    return target;
  }

  List<Path> listQuarantines() throws IOException {
    try (Stream<Path> files = Files.list(path)) {
      return files
          .filter(file -> path.relativize(file).toString().matches(QUARANTINE_PREFIX + "\\d+"))
          .toList();
    }
  }

  @Override
  public void close() throws IOException {
    lockFile.close();
    LOCKED_PATHS.remove(path);
  }
}
