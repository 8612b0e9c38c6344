package dev.pawl.storage.node;

import dev.pawl.storage.GroupLog;
import dev.pawl.storage.disk.DamagedDataException;
import dev.pawl.storage.disk.FileOperations;
import dev.pawl.storage.disk.FileOwner;
import dev.pawl.storage.disk.FileSystem;
import dev.pawl.storage.disk.OwnerCheck;
import dev.pawl.storage.disk.StorageContext;
import dev.pawl.storage.disk.UnsupportedFormatException;
import dev.pawl.storage.disk.Volume;
import dev.pawl.storage.state.StateStore;
import dev.pawl.storage.wal.Wal;
import java.io.Closeable;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Objects;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The locked directory of a node's storage.
 *
 * <pre>
 * storage.lock      held while the storage is open
 * storage.owner     the node and cluster of data/, which shows if all of data/ was replaced
 * storage.reserve   space that lets the node start on a full disk
 * data/format-2     an empty file whose name has the format version of all of data/
 * data/wal/         WAL segments
 * data/state/       the state store's runs and manifest
 * data/blobs/       binaries and configurations, named by their SHA-256
 * damaged-N/        see {@link Quarantine}
 * </pre>
 */
final class NodeDirectory implements Closeable {
  private static final int FORMAT_VERSION = 2;
  private static final String FORMAT_PREFIX = "format-";
  private static final String FORMAT_MARKER = FORMAT_PREFIX + FORMAT_VERSION;
  private static final String FORMAT_1_MARKER = FORMAT_PREFIX + 1;

  /** Older releases ignore {@link GroupLog#hasLostCommits}, and refuse data with this marker. */
  private static final String LOST_COMMITS_MARKER = FORMAT_MARKER + "-lost-commits";

  /** Format 1 recorded in this file that a running node had found damage. */
  private static final String FORMAT_1_DAMAGE_MARKER = "DAMAGED";

  private static final long RESERVE_BYTES = 32 << 20;
  private static final String WAL_NAME = "wal";
  private static final String STATE_NAME = "state";

  private final FileSystem files;
  private final Path path;
  private final Path dataPath;
  private final Path ownerPath;
  private final Closeable lock;

  /** Locks the existing directory {@code path}. */
  NodeDirectory(FileSystem files, Path path) throws IOException {
    Closeable acquiredLock = files.tryLock(path.resolve("storage.lock"));
    if (acquiredLock == null) {
      throw new IOException("the directory " + path + " is in use by another node");
    }
    this.files = files;
    this.path = path;
    dataPath = path.resolve("data");
    ownerPath = path.resolve("storage.owner");
    lock = acquiredLock;
  }

  Path getDataPath() {
    return dataPath;
  }

  Path getWalPath() {
    return dataPath.resolve(WAL_NAME);
  }

  Path getBlobPath() {
    return dataPath.resolve("blobs");
  }

  Path getStatePath() {
    return dataPath.resolve(STATE_NAME);
  }

  /** Gives the reserve file's space to this start if the volume is full, or else restores it. */
  void adjustReserve(Volume volume) throws IOException {
    Path reservePath = path.resolve("storage.reserve");
    if (!volume.hasFreeSpace()) {
      files.delete(reservePath);
    } else if (volume.getLogDeficitBytes() < -RESERVE_BYTES) {
      FileSystem.Attributes reserve = files.findAttributes(reservePath);
      if (reserve == null || reserve.sizeBytes() < RESERVE_BYTES) {
        files.delete(reservePath);
        var _ = FileOperations.tryCreateFile(files, reservePath, RESERVE_BYTES);
      }
    }
  }

  /** Atomically creates an empty WAL and store that only their owner can read, if there is none. */
  void createDataIfAbsent(RandomGenerator random, StorageContext context) throws IOException {
    if (!files.exists(dataPath)) {
      FileOwner owner = FileOwner.ofDirectory(random.nextLong());
      Path stagingPath = path.resolve("data.new");
      FileOperations.deleteRecursively(files, stagingPath);
      files.delete(ownerPath);
      files.createDirectory(stagingPath);
      files.createFile(stagingPath.resolve(FORMAT_MARKER));
      StateStore.create(stagingPath.resolve(STATE_NAME), owner, files);
      Wal.create(stagingPath.resolve(WAL_NAME), owner, context);
      files.syncDirectory(stagingPath);
      files.syncDirectory(Objects.requireNonNullElse(path.getParent(), path));
      files.rename(stagingPath, dataPath);
    }
    // A killed process may have left the rename unsynced.
    files.syncDirectory(path);
  }

  /** Must precede every other read, to which the files of a newer format would look damaged. */
  void checkFormatVersion() throws IOException {
    for (String name : files.listNames(dataPath)) {
      if (name.startsWith(FORMAT_PREFIX)
          && !name.equals(FORMAT_MARKER)
          && !name.equals(LOST_COMMITS_MARKER)
          && !name.equals(FORMAT_1_MARKER)) {
        String version = name.substring(FORMAT_PREFIX.length());
        throw new UnsupportedFormatException(dataPath, version, FORMAT_VERSION);
      }
    }
  }

  /**
   * Must precede recovery, to which the files of another node would look damaged.
   *
   * @return whether the state store has format 1, and so names no owner
   */
  boolean checkOwners() throws IOException {
    OwnerCheck check = new OwnerCheck();
    Wal.checkOwners(getWalPath(), files, check);
    boolean isStoreFormat1 = StateStore.checkOwners(getStatePath(), files, check);
    FileOwner recordedOwner = findRecordedOwner();
    if (recordedOwner != null) {
      check.checkSameNode(ownerPath, recordedOwner);
    }
    return isStoreFormat1;
  }

  void checkNotMarkedDamaged() throws IOException {
    Path marker = dataPath.resolve(FORMAT_1_DAMAGE_MARKER);
    if (files.exists(marker)) {
      byte[] reason = FileOperations.readFile(files, marker, FileSystem.BLOCK_BYTES);
      throw new DamagedDataException(
          "the previous run found damage: " + new String(reason, StandardCharsets.UTF_8));
    }
  }

  /** Must precede every write, so that an older release refuses layouts that it cannot read. */
  void raiseFormatVersion() throws IOException {
    if (!files.exists(dataPath.resolve(FORMAT_MARKER))) {
      files.createFile(dataPath.resolve(FORMAT_MARKER));
    }
    files.syncDirectory(dataPath);
    files.delete(dataPath.resolve(FORMAT_1_MARKER));
  }

  /** Durably creates or deletes {@link #LOST_COMMITS_MARKER}. */
  void setLostCommitsMarker(boolean hasLostCommits) throws IOException {
    Path marker = dataPath.resolve(LOST_COMMITS_MARKER);
    if (files.exists(marker) == hasLostCommits) {
      return;
    }
    if (hasLostCommits) {
      files.createFile(marker);
    } else {
      files.delete(marker);
    }
    files.syncDirectory(dataPath);
  }

  /** The file only adds a check, so if it is lost or does not fit, the next start writes it. */
  void recordOwner(FileOwner owner) throws IOException {
    if (!owner.equals(findRecordedOwner())) {
      var _ = FileOperations.tryWriteFile(files, ownerPath, owner.encodeLabel());
    }
  }

  @Override
  public void close() throws IOException {
    lock.close();
  }

  private @Nullable FileOwner findRecordedOwner() throws IOException {
    try {
      return FileOwner.findInLabel(
          FileOperations.readFile(files, ownerPath, FileOwner.LABEL_BYTES));
    } catch (DamagedDataException missingOrUnreadable) {
      return null;
    }
  }
}
