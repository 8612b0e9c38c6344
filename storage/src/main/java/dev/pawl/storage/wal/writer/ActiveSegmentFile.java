package dev.pawl.storage.wal.writer;

import dev.pawl.storage.disk.DamagedDataException;
import dev.pawl.storage.disk.FileHandle;
import dev.pawl.storage.wal.segments.WalDirectory;
import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.function.Consumer;

/**
 * Write access to the active segment, which is created again if it is missing. The new file has no
 * header, so recovery cannot take it for a segment without frames. Thread-safe.
 */
record ActiveSegmentFile(WalDirectory directory, Consumer<DamagedDataException> onDamage) {
  FileHandle openFile(Path path) throws IOException {
    try {
      return directory.openFile(path);
    } catch (DamagedDataException missing) {
      createIfMissing(path);
      return directory.openFile(path);
    }
  }

  /** See {@link dev.pawl.storage.disk.FileSystem#tryAllocate}. */
  boolean tryAllocate(Path path, long offset, long end) throws IOException {
    try {
      return directory.files().tryAllocate(path, offset, end);
    } catch (NoSuchFileException missing) {
      createIfMissing(path);
      return directory.files().tryAllocate(path, offset, end);
    }
  }

  private void createIfMissing(Path path) throws IOException {
    try {
      directory.files().createFile(path);
    } catch (FileAlreadyExistsException created) {
      // The write of another frame has created it.
    }
    directory.sync();
    onDamage.accept(new DamagedDataException(path + " is missing"));
  }
}
