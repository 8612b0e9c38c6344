package dev.pawl.storage.blob;

import static java.util.Objects.requireNonNull;

import dev.pawl.protocol.wire.Sha256;
import dev.pawl.storage.disk.DamagedDataException;
import dev.pawl.storage.disk.FileHandle;
import dev.pawl.storage.disk.FileOperations;
import dev.pawl.storage.disk.FileSystem;
import dev.pawl.storage.disk.NoSpaceException;
import dev.pawl.storage.disk.Scrubber;
import dev.pawl.storage.disk.StorageContext;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.regex.Pattern;

/**
 * The directory of blobs. Methods block. A file gets its hash as its name only once all of its
 * content is fsynced.
 */
final class BlobFiles {
  private static final Pattern BLOB_NAME = Pattern.compile("[0-9a-f]{64}");
  private static final String PARTIAL_SUFFIX = ".partial";

  /** Reads {@code length} bytes of a file, or fewer if it ends. */
  interface RangeReader {
    byte[] readBytes(Path path, long offset, int length) throws IOException;
  }

  private final Path directory;
  private final StorageContext context;
  private final FileSystem files;

  BlobFiles(Path directory, StorageContext context) {
    this.directory = directory;
    this.context = context;
    files = context.files();
  }

  static boolean isValidHash(String text) {
    return BLOB_NAME.matcher(text).matches();
  }

  /** Deletes unfinished writes, and makes durable the renames of a killed process. */
  void recover() throws IOException {
    if (!files.exists(directory)) {
      files.createDirectory(directory);
    }
    for (String name : files.listNames(directory)) {
      if (name.endsWith(PARTIAL_SUFFIX)) {
        files.delete(directory.resolve(name));
      }
    }
    files.syncDirectory(directory);
    files.syncDirectory(requireNonNull(directory.getParent()));
  }

  List<String> listHashes() throws IOException {
    return files.listNames(directory).stream().filter(BlobFiles::isValidHash).toList();
  }

  BlobStore.Chunk readChunk(String sha256, long offset, int maxBytes) throws IOException {
    try (FileHandle file =
        FileOperations.openStored(files, directory.resolve(sha256), FileSystem.Access.READ)) {
      return new BlobStore.Chunk(file.readBytes(offset, maxBytes), file.getSizeBytes());
    }
  }

  /** Throws {@link DamagedDataException} unless the file exists and has its hash. */
  void verify(String sha256) throws IOException {
    verify(sha256, (_, offset, length) -> readChunk(sha256, offset, length).bytes(), () -> true);
  }

  /** Like the other {@code verify}, but returns once {@code shouldContinue} is false. */
  void verify(String sha256, RangeReader reader, BooleanSupplier shouldContinue)
      throws IOException {
    Path path = directory.resolve(sha256);
    MessageDigest digest = Sha256.createDigest();
    for (long offset = 0; shouldContinue.getAsBoolean(); offset += Scrubber.READ_BYTES) {
      byte[] bytes = reader.readBytes(path, offset, Scrubber.READ_BYTES);
      digest.update(bytes);
      if (bytes.length < Scrubber.READ_BYTES) {
        if (!Sha256.finishHex(digest).equals(sha256)) {
          throw new DamagedDataException(path + " has another SHA-256 than its name");
        }
        return;
      }
    }
  }

  /** Returns whether the file fits. Blobs leave the space that the WAL and deletions need. */
  boolean tryCreatePartial(long writeId, long sizeBytes) throws IOException {
    context.volume().refresh();
    return !context.volume().isSpaceExhausted()
        && sizeBytes <= context.volume().getBulkWriteBytes()
        && FileOperations.tryCreateFile(files, getPartialPath(writeId), Math.max(sizeBytes, 1));
  }

  /** Syncs each chunk, so that a large blob does not delay the WAL's fsyncs with one long one. */
  void writeChunk(long writeId, long offset, byte[] chunk) throws IOException {
    try (FileHandle file = files.open(getPartialPath(writeId), FileSystem.Access.WRITE)) {
      if (offset + chunk.length == 0) {
        file.truncate(0);
      } else {
        file.write(ByteBuffer.wrap(chunk), offset);
      }
      file.sync();
    }
  }

  /** Throws {@link NoSpaceException} if the directory cannot grow. */
  void commitPartial(long writeId, String sha256) throws IOException {
    files.rename(getPartialPath(writeId), directory.resolve(sha256));
    files.syncDirectory(directory);
  }

  void deletePartial(long writeId) throws IOException {
    files.delete(getPartialPath(writeId));
  }

  /** It needs no fsync: a file that a power loss brings back is found and deleted again. */
  void delete(String sha256) throws IOException {
    files.delete(directory.resolve(sha256));
  }

  private Path getPartialPath(long writeId) {
    return directory.resolve(writeId + PARTIAL_SUFFIX);
  }
}
