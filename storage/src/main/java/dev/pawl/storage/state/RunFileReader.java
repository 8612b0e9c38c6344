package dev.pawl.storage.state;

import dev.pawl.storage.disk.DamagedDataException;
import dev.pawl.storage.disk.FileHandle;
import dev.pawl.storage.disk.FileOperations;
import dev.pawl.storage.disk.FileSystem;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * Reads a run's file through the page cache. It opens the file at the first read, so descriptors
 * are bounded by the count of threads and not by that of runs.
 */
final class RunFileReader implements Closeable {
  private final FileSystem files;
  private final Path path;
  private final int dataOffset;
  private @Nullable FileHandle file;

  RunFileReader(FileSystem files, Path path, int dataOffset) {
    this.files = files;
    this.path = path;
    this.dataOffset = dataOffset;
  }

  /** Fills the first {@code length} bytes of {@code target}. The first block has offset 0. */
  void read(long offset, byte[] target, int length) throws IOException {
    if (file == null) {
      file = FileOperations.openStored(files, path, FileSystem.Access.READ);
    }
    if (file.read(dataOffset + offset, target, length) < length) {
      throw new DamagedDataException(path + " is truncated before offset " + (offset + length));
    }
  }

  @Override
  public void close() throws IOException {
    if (file != null) {
      file.close();
    }
  }
}
