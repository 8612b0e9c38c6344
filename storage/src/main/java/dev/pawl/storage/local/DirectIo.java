package dev.pawl.storage.local;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.pawl.storage.disk.FileSystem;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.util.Objects;

/** File access with O_DIRECT, which bypasses the page cache. */
final class DirectIo {
  private static final OpenOption DIRECT = findDirectOption();

  private DirectIo() {}

  static FileChannel open(Path path) throws IOException {
    return FileChannel.open(path, READ, WRITE, DIRECT);
  }

  /** Returns whether the file system of the existing file {@code path} accepts O_DIRECT. */
  static boolean isSupported(Path path) throws IOException {
    if (FileSystem.BLOCK_BYTES % Files.getFileStore(path).getBlockSize() != 0) {
      return false;
    }
    try {
      open(path).close();
      return true;
    } catch (NoSuchFileException missing) {
      throw missing;
    } catch (FileSystemException | UnsupportedOperationException unsupported) {
      return false;
    }
  }

  /** A reference to this exported JDK class causes a javac warning that cannot be suppressed. */
  private static OpenOption findDirectOption() {
    try {
      Class<?> options = Class.forName("com.sun.nio.file.ExtendedOpenOption");
      return (OpenOption) Objects.requireNonNull(options.getField("DIRECT").get(null));
    } catch (ReflectiveOperationException error) {
      throw new LinkageError("the JDK lacks the module jdk.unsupported", error);
    }
  }
}
