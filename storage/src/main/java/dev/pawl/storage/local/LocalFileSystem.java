package dev.pawl.storage.local;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.pawl.storage.disk.FileHandle;
import dev.pawl.storage.disk.FileSystem;
import dev.pawl.storage.disk.NoSpaceException;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileStore;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The operating system's files. */
public class LocalFileSystem implements FileSystem {
  /** Closing any descriptor of a file drops the process's lock, so none is opened twice. */
  private static final Set<Path> LOCKED_PATHS = ConcurrentHashMap.newKeySet();

  private static final long MIN_FREE_BYTES = 1 << 20;

  private final FileStore store;
  private final Map<Path, Boolean> directSupportByDirectory = new ConcurrentHashMap<>();

  /** Reports the space of the volume that holds {@code directory}, which must exist. */
  public LocalFileSystem(Path directory) throws IOException {
    store = Files.getFileStore(directory);
  }

  @Override
  public @Nullable Closeable tryLock(Path file) throws IOException {
    if (!LOCKED_PATHS.add(file)) {
      return null;
    }
    try {
      FileChannel channel = FileChannel.open(file, CREATE, WRITE);
      Closeable unlock =
          () -> {
            channel.close();
            LOCKED_PATHS.remove(file);
          };
      if (channel.tryLock() != null) {
        return unlock;
      }
      unlock.close();
      return null;
    } catch (IOException error) {
      LOCKED_PATHS.remove(file);
      throw error;
    }
  }

  @Override
  public @Nullable Attributes findAttributes(Path path) throws IOException {
    try {
      BasicFileAttributes attributes =
          Files.readAttributes(path, BasicFileAttributes.class, LinkOption.NOFOLLOW_LINKS);
      return new Attributes(
          attributes.isDirectory(), attributes.size(), attributes.lastModifiedTime().toMillis());
    } catch (NoSuchFileException missing) {
      return null;
    }
  }

  @Override
  public void setModifiedMillis(Path file, long epochMillis) throws IOException {
    Files.setLastModifiedTime(file, FileTime.fromMillis(epochMillis));
  }

  @Override
  public List<String> listNames(Path directory) throws IOException {
    try (Stream<Path> paths = Files.list(directory)) {
      return paths.map(path -> String.valueOf(path.getFileName())).sorted().toList();
    } catch (NoSuchFileException missing) {
      return List.of();
    }
  }

  @Override
  public void createDirectory(Path directory) throws IOException {
    try {
      Files.createDirectory(
          directory,
          PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
    } catch (FileSystemException error) {
      throw translateCreationError(directory, error);
    }
  }

  @Override
  public void createFile(Path file) throws IOException {
    try {
      Files.createFile(file);
    } catch (FileSystemException error) {
      throw translateCreationError(file, error);
    }
  }

  /** The JDK reports ENOSPC only as a text, which the locale may translate. */
  private IOException translateCreationError(Path path, FileSystemException error)
      throws IOException {
    return "No space left on device".equals(error.getReason()) || getFreeBytes() < MIN_FREE_BYTES
        ? new NoSpaceException(path)
        : error;
  }

  @Override
  public boolean tryAllocate(Path file, long offset, long end) throws IOException {
    return Preallocation.extendFile(file, offset, end);
  }

  @Override
  public FileHandle open(Path file, Access access) throws IOException {
    if (access == Access.DIRECT && isDirectSupported(file)) {
      return new LocalFile(DirectIo.open(file), true);
    }
    return new LocalFile(
        access == Access.READ
            ? FileChannel.open(file)
            : FileChannel.open(file, StandardOpenOption.READ, WRITE),
        false);
  }

  @Override
  public void rename(Path source, Path target) throws IOException {
    Files.move(source, target, StandardCopyOption.ATOMIC_MOVE);
  }

  @Override
  public void delete(Path path) throws IOException {
    Files.deleteIfExists(path);
  }

  @Override
  public void syncDirectory(Path directory) throws IOException {
    try (FileChannel channel = FileChannel.open(directory)) {
      channel.force(true);
    }
  }

  @Override
  public long getTotalBytes() throws IOException {
    return store.getTotalSpace();
  }

  @Override
  public long getFreeBytes() throws IOException {
    return store.getUsableSpace();
  }

  @Override
  public int getLargeWriteBytes() {
    return 512 << 10;
  }

  @Override
  public ByteBuffer allocateBuffer(int sizeBytes) {
    return WriteBuffers.allocate(sizeBytes);
  }

  private boolean isDirectSupported(Path file) throws IOException {
    Path directory = file.resolveSibling(".");
    Boolean isSupported = directSupportByDirectory.get(directory);
    if (isSupported == null) {
      isSupported = DirectIo.isSupported(file);
      directSupportByDirectory.put(directory, isSupported);
    }
    return isSupported;
  }
}
