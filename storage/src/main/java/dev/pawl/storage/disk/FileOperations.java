package dev.pawl.storage.disk;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;

/** Sequences of {@link FileSystem} calls. */
public final class FileOperations {
  private FileOperations() {}

  /** Creates a file of {@code sizeBytes}. Returns false, leaving no file, if it does not fit. */
  public static boolean tryCreateFile(FileSystem files, Path path, long sizeBytes)
      throws IOException {
    try {
      files.createFile(path);
    } catch (NoSpaceException full) {
      return false;
    }
    boolean isAllocated = files.tryAllocate(path, 0, sizeBytes);
    if (!isAllocated) {
      files.delete(path);
    }
    return isAllocated;
  }

  /** Replaces a file, not atomically, and syncs its content. Returns whether it fits. */
  public static boolean tryWriteFile(FileSystem files, Path path, byte[] content)
      throws IOException {
    files.delete(path);
    if (!tryCreateFile(files, path, content.length)) {
      return false;
    }
    try (FileHandle file = files.open(path, FileSystem.Access.WRITE)) {
      file.write(ByteBuffer.wrap(content), 0);
      file.sync();
    }
    return true;
  }

  /** Returns whether {@code path} exists and has at least {@code minBytes}. */
  public static boolean hasMinimumSize(FileSystem files, Path path, long minBytes)
      throws IOException {
    FileSystem.Attributes attributes = files.findAttributes(path);
    return attributes != null && attributes.sizeBytes() >= minBytes;
  }

  /** Opens a file that must exist. */
  public static FileHandle openStored(FileSystem files, Path path, FileSystem.Access access)
      throws IOException {
    try {
      return files.open(path, access);
    } catch (NoSuchFileException missing) {
      throw new DamagedDataException(path + " is missing");
    }
  }

  /** Returns up to {@code maxBytes} from the start of a file that must exist. */
  public static byte[] readFile(FileSystem files, Path path, int maxBytes) throws IOException {
    try (FileHandle file = openStored(files, path, FileSystem.Access.READ)) {
      return file.readBytes(0, maxBytes);
    }
  }

  public static void deleteRecursively(FileSystem files, Path path) throws IOException {
    FileSystem.Attributes attributes = files.findAttributes(path);
    if (attributes != null && attributes.isDirectory()) {
      for (String name : files.listNames(path)) {
        deleteRecursively(files, path.resolve(name));
      }
    }
    files.delete(path);
  }
}
