package dev.pawl.storage.disk;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The volume that holds a node's directory. Methods block, and any thread may call them.
 *
 * <p>A power loss may keep any subset of the changes that are not synced. {@link FileHandle#sync}
 * covers a file's content and size. {@link #syncDirectory} covers the names in a directory.
 */
public interface FileSystem {
  /** The alignment of the offset and length of a {@link Access#DIRECT} write. */
  int BLOCK_BYTES = 4096;

  /** How a file is opened. */
  enum Access {
    READ,
    WRITE,
    /** Reads and writes that bypass the page cache, where the file system allows it. */
    DIRECT
  }

  record Attributes(boolean isDirectory, long sizeBytes, long modifiedMillis) {}

  /** Locks {@code file}, which it creates if needed, or returns null if it is already locked. */
  @Nullable Closeable tryLock(Path file) throws IOException;

  /** Returns null if {@code path} does not exist. */
  @Nullable Attributes findAttributes(Path path) throws IOException;

  default boolean exists(Path path) throws IOException {
    return findAttributes(path) != null;
  }

  /** Sets the modification time of an existing file. */
  void setModifiedMillis(Path file, long epochMillis) throws IOException;

  /** Returns the names in {@code directory} in ascending order, and none if it does not exist. */
  List<String> listNames(Path directory) throws IOException;

  /** Creates a directory that only its owner can access. */
  void createDirectory(Path directory) throws IOException;

  /** Creates an empty file, or throws {@link NoSpaceException} if its inode does not fit. */
  void createFile(Path file) throws IOException;

  /** Allocates a file's blocks in [{@code offset}, {@code end}), and returns whether they fit. */
  boolean tryAllocate(Path file, long offset, long end) throws IOException;

  /** Opens an existing file, or throws {@link java.nio.file.NoSuchFileException}. */
  FileHandle open(Path file, Access access) throws IOException;

  /** Renames a file or directory atomically. It replaces a file at {@code target}. */
  void rename(Path source, Path target) throws IOException;

  /** Deletes a file or an empty directory, if it exists. */
  void delete(Path path) throws IOException;

  void syncDirectory(Path directory) throws IOException;

  long getTotalBytes() throws IOException;

  long getFreeBytes() throws IOException;

  /**
   * Returns the size from which the duration of a synced write is mostly transfer time, so that
   * overlapping such writes raises throughput. It is more than one block.
   */
  int getLargeWriteBytes();

  /** Returns a zeroed little-endian buffer of at least {@code sizeBytes}, for direct writes. */
  ByteBuffer allocateBuffer(int sizeBytes);
}
