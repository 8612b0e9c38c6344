package dev.pawl.storage.local;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import dev.pawl.protocol.wire.Bytes;
import dev.pawl.protocol.wire.MalformedDataException;
import dev.pawl.protocol.wire.WireReader;
import dev.pawl.protocol.wire.WireWriter;
import dev.pawl.storage.disk.MarkerMemory;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.DirectoryStream;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's {@link MarkerMemory}: a locked file of one page in a tmpfs, in a directory that only its
 * user can access. It is named by the node's data directory and address.
 *
 * <pre>
 * the kernel's boot id | mount namespace | data directory | endpoint | content   (each with its length)
 * </pre>
 */
public final class MarkerFile implements MarkerMemory {
  private static final Path DEFAULT_RUNTIME_DIRECTORY = Path.of("/dev/shm");
  private static final Logger LOGGER = LoggerFactory.getLogger(MarkerFile.class);
  private static final Path BOOT_ID_FILE = Path.of("/proc/sys/kernel/random/boot_id");
  private static final Path UPTIME_FILE = Path.of("/proc/uptime");
  private static final Path PROCESS_DIRECTORY = Path.of("/proc/self");
  private static final Set<PosixFilePermission> OWNER_ONLY =
      PosixFilePermissions.fromString("rwx------");

  /** A data directory that another mount namespace has may exist, although this one lacks it. */
  private static final Duration MIN_FOREIGN_ORPHAN_AGE = Duration.ofMinutes(10);

  /**
   * The fields of a marker file.
   *
   * @param endpoint the node's network namespace and address
   */
  private record Stored(
      String bootId,
      String mountNamespace,
      String dataDirectory,
      String endpoint,
      ByteBuffer content) {
    static @Nullable Stored decode(byte[] bytes) {
      WireReader reader = new WireReader(bytes);
      try {
        return new Stored(
            reader.readString(),
            reader.readString(),
            reader.readString(),
            reader.readString(),
            ByteBuffer.wrap(reader.readSized()));
      } catch (MalformedDataException _) {
        return null;
      }
    }
  }

  /** Unlike a channel, it stays open when a thread is interrupted. */
  private final RandomAccessFile file;

  /** Stays open, so that a process that has run out of descriptors still renews its marker. */
  private final RandomAccessFile uptimeFile;

  private final Path path;
  private final String endpoint;
  private final byte[] header;
  private final byte[] earlierContent;

  private MarkerFile(RandomAccessFile file, Path path, Path dataDirectory, String address)
      throws IOException {
    this.file = file;
    this.path = path;
    endpoint = readNamespace("net") + " " + address;
    String bootId = Files.readString(BOOT_ID_FILE);
    earlierContent = readContent(file, bootId);
    header =
        new WireWriter()
            .writeString(bootId)
            .writeString(readNamespace("mnt"))
            .writeString(dataDirectory.toString())
            .writeString(endpoint)
            .toByteArray();
    // Allocates the page, so that no later write needs space.
    writeContent(earlierContent);
    uptimeFile = new RandomAccessFile(UPTIME_FILE.toFile(), "r");
  }

  /**
   * Locks the marker of a node, and deletes the markers whose data directories are gone.
   *
   * @param runtimeDirectory null for the default, without which the node runs with no marker
   * @throws IOException if {@code runtimeDirectory} is given, and is no writable tmpfs
   */
  public static MarkerMemory open(
      @Nullable Path runtimeDirectory, Path dataDirectory, String address) throws IOException {
    Path parent = resolveDefault(runtimeDirectory);
    try {
      Path directory = createUserDirectory(parent);
      deleteOrphans(directory);
      Path realDataDirectory = Files.createDirectories(dataDirectory).toRealPath();
      String name =
          UUID.nameUUIDFromBytes((realDataDirectory + "\0" + address).getBytes(UTF_8)).toString();
      return lockFile(directory.resolve(name), realDataDirectory, address);
    } catch (IOException e) {
      if (runtimeDirectory != null) {
        throw new IOException("runtime-directory " + parent + " is unusable: " + e, e);
      }
      LOGGER.warn(
          "The node has no restart marker, so it recovers after each restart as after a reboot; set"
              + " runtime-directory to a tmpfs: "
              + e);
      return MarkerMemory.NONE;
    }
  }

  /** Deletes the markers of the stopped nodes whose data is in or below {@code directory}. */
  public static void deleteMarkers(@Nullable Path runtimeDirectory, Path directory)
      throws IOException {
    if (!Files.exists(PROCESS_DIRECTORY)) {
      return;
    }
    Path markerDirectory = getUserDirectory(resolveDefault(runtimeDirectory));
    if (Files.isDirectory(markerDirectory, NOFOLLOW_LINKS)) {
      deleteUnlocked(
          markerDirectory,
          path -> {
            Stored marker = findMarker(path);
            return marker != null && Path.of(marker.dataDirectory()).startsWith(directory);
          });
    }
  }

  @Override
  public byte[] read() {
    return earlierContent.clone();
  }

  @Override
  public void write(byte[] content) {
    try {
      writeContent(content);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot write the restart marker", e);
    }
  }

  /** The file's first field is {@code CLOCK_BOOTTIME}, in seconds. */
  @Override
  public synchronized long readUptimeMillis() {
    byte[] buffer = new byte[64];
    try {
      uptimeFile.seek(0);
      String text = new String(buffer, 0, uptimeFile.read(buffer), UTF_8);
      return Math.round(Double.parseDouble(text.substring(0, text.indexOf(' '))) * 1_000);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read " + UPTIME_FILE, e);
    }
  }

  /** A marker with this endpoint is this node's too: the node may have started on an empty disk. */
  @Override
  public void deleteOtherMarkers(Predicate<byte[]> isOfSameDisk) throws IOException {
    deleteUnlocked(
        Objects.requireNonNull(path.getParent()),
        otherPath -> {
          // Closing any descriptor of this process's own marker would release its lock.
          Stored other = otherPath.equals(path) ? null : findMarker(otherPath);
          return other != null
              && (other.endpoint().equals(endpoint) || isOfSameDisk.test(other.content().array()));
        });
  }

  @Override
  public void close() {
    try (uptimeFile) {
      file.close();
    } catch (IOException e) {
      LOGGER.warn("Cannot close the restart marker", e);
    }
  }

  /** No signal divides a write within one page. */
  private void writeContent(byte[] content) throws IOException {
    file.seek(0);
    file.write(
        new WireWriter().writeRaw(header, 0, header.length).writeSized(content).toByteArray());
  }

  private static MarkerFile lockFile(Path path, Path dataDirectory, String address)
      throws IOException {
    RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw");
    try {
      if (!tryLock(file)) {
        throw new IOException("another process has locked " + path);
      }
      return new MarkerFile(file, path, dataDirectory, address);
    } catch (IOException e) {
      file.close();
      throw e;
    }
  }

  private static boolean tryLock(RandomAccessFile file) throws IOException {
    try {
      return file.getChannel().tryLock() != null;
    } catch (OverlappingFileLockException _) {
      return false;
    }
  }

  private static byte[] readContent(RandomAccessFile file, String bootId) throws IOException {
    byte[] bytes = new byte[Math.toIntExact(file.length())];
    file.readFully(bytes);
    Stored marker = Stored.decode(bytes);
    return marker != null && marker.bootId().equals(bootId)
        ? marker.content().array()
        : Bytes.EMPTY;
  }

  private static Path resolveDefault(@Nullable Path runtimeDirectory) {
    return runtimeDirectory == null ? DEFAULT_RUNTIME_DIRECTORY : runtimeDirectory;
  }

  private static Path getUserDirectory(Path runtimeDirectory) throws IOException {
    return runtimeDirectory.resolve("pawl-" + readUserId());
  }

  private static int readUserId() throws IOException {
    return (int) Files.getAttribute(PROCESS_DIRECTORY, "unix:uid");
  }

  /** Any user can create files in /dev/shm, and a forged marker could prove an old disk. */
  private static Path createUserDirectory(Path runtimeDirectory) throws IOException {
    String type = Files.getFileStore(runtimeDirectory).type();
    if (!type.equals("tmpfs")) {
      throw new IOException(runtimeDirectory + " is on " + type + ", expected tmpfs");
    }
    Path directory = getUserDirectory(runtimeDirectory);
    try {
      Files.createDirectory(directory, PosixFilePermissions.asFileAttribute(OWNER_ONLY));
    } catch (FileAlreadyExistsException _) {
      // Its owner is checked below.
    }
    if (!Files.isDirectory(directory, NOFOLLOW_LINKS)
        || (int) Files.getAttribute(directory, "unix:uid", NOFOLLOW_LINKS) != readUserId()) {
      throw new IOException(directory + " is not a directory of user " + readUserId());
    }
    // Kubernetes opens a volume's directories to the pod's group.
    Files.setPosixFilePermissions(directory, OWNER_ONLY);
    return directory;
  }

  private static void deleteOrphans(Path directory) throws IOException {
    String mountNamespace = readNamespace("mnt");
    long maxModifiedMillis = System.currentTimeMillis() - MIN_FOREIGN_ORPHAN_AGE.toMillis();
    deleteUnlocked(
        directory,
        path -> {
          Stored marker = findMarker(path);
          return (marker == null || Files.notExists(Path.of(marker.dataDirectory())))
              && (path.toFile().lastModified() < maxModifiedMillis
                  || (marker != null && marker.mountNamespace().equals(mountNamespace)));
        });
  }

  private static void deleteUnlocked(Path directory, Predicate<Path> isObsolete)
      throws IOException {
    try (DirectoryStream<Path> paths = Files.newDirectoryStream(directory, isObsolete::test)) {
      for (Path path : paths) {
        try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
          if (tryLock(file)) {
            Files.deleteIfExists(path);
          }
        }
      }
    }
  }

  /** Returns null if the file is new, or another process has just deleted it. */
  private static @Nullable Stored findMarker(Path path) {
    try {
      return Stored.decode(Files.readAllBytes(path));
    } catch (IOException _) {
      return null;
    }
  }

  private static String readNamespace(String type) throws IOException {
    return Files.readSymbolicLink(PROCESS_DIRECTORY.resolve("ns/" + type)).toString();
  }
}
