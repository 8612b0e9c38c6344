package dev.pawl.storage.wal.reader;

import static java.util.Objects.requireNonNull;

import dev.pawl.protocol.wire.Bytes;
import dev.pawl.protocol.wire.WireReader;
import dev.pawl.protocol.wire.WireWriter;
import dev.pawl.storage.disk.DamagedDataException;
import dev.pawl.storage.disk.FileHandle;
import dev.pawl.storage.disk.FileOperations;
import dev.pawl.storage.disk.FileSystem;
import dev.pawl.storage.disk.NoSpaceException;
import dev.pawl.storage.disk.Scrubber;
import dev.pawl.storage.wal.segments.SegmentFormat;
import dev.pawl.storage.wal.segments.WalDirectory;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The files of {@link HistoryExtracts}. Only the reclaimer changes them, and any thread reads them.
 *
 * <pre>
 * name     id, write time
 * content  {@link ExtractSection}s | CRC32C of them, XOR both halves of the WAL's id and the id
 * </pre>
 */
public final class ExtractFiles {
  private static final Pattern FILE_NAME = Pattern.compile("(\\d{1,19})-(-?\\d{1,18})\\.extract");
  private static final String PARTIAL_NAME = "extract.partial";

  /**
   * The extracts of one segment.
   *
   * @param id the WAL position at which its entries end
   * @param writeMillis that of the segment
   */
  public record ExtractFile(long id, long writeMillis, long sizeBytes) {
    public long getSegmentNumber() {
      return SegmentFormat.getSegmentNumber(id);
    }
  }

  private final WalDirectory directory;
  private final FileSystem files;
  private final long walId;
  private final ConcurrentNavigableMap<Long, ExtractFile> filesById = new ConcurrentSkipListMap<>();
  private final AtomicLong sizeBytes = new AtomicLong();

  ExtractFiles(WalDirectory directory, long walId) {
    this.directory = directory;
    this.walId = walId;
    files = directory.files();
  }

  void loadFiles() throws IOException {
    for (String name : files.listNames(directory.path())) {
      Matcher matcher = FILE_NAME.matcher(name);
      Path path = directory.path().resolve(name);
      FileSystem.Attributes attributes = matcher.matches() ? files.findAttributes(path) : null;
      if (attributes != null) {
        long id = Long.parseLong(name, matcher.start(1), matcher.end(1), 10);
        long writeMillis = Long.parseLong(name, matcher.start(2), matcher.end(2), 10);
        listFile(id, writeMillis, attributes.sizeBytes());
      } else if (name.equals(PARTIAL_NAME)) {
        files.delete(path);
      }
    }
  }

  /** Returns a copy, oldest first. */
  List<ExtractFile> getFiles() {
    return List.copyOf(filesById.values());
  }

  ExtractFile getFile(long id) {
    return requireNonNull(filesById.get(id));
  }

  @Nullable ExtractFile findFile(long id) {
    return filesById.get(id);
  }

  /** Counts whole blocks. */
  long getSizeBytes() {
    return sizeBytes.get();
  }

  /** Charges {@code scrubber} for a read of the file, if that is listed. */
  void scrubFile(long id, Scrubber scrubber) throws IOException {
    ExtractFile file = filesById.get(id);
    try {
      if (file != null) {
        scrubber.readBytes(getPath(id, file.writeMillis), 0, (int) file.sizeBytes);
      }
    } catch (DamagedDataException _) {
      // The file may have expired meanwhile, which only a read of its sections can tell.
    }
  }

  /** Returns no section if the file is not listed. */
  List<ExtractSection> readSections(long id) throws IOException {
    ExtractFile file = filesById.get(id);
    WireReader reader = file == null ? null : readContent(getPath(id, file.writeMillis), id);
    if (file != null && reader == null && filesById.containsKey(id)) {
      throw new DamagedDataException(getPath(id, file.writeMillis) + " is missing");
    }
    List<ExtractSection> sections = new ArrayList<>();
    while (reader != null && reader.hasRemaining()) {
      sections.add(ExtractSection.decode(reader));
    }
    return sections;
  }

  /** Adds or replaces a file, and returns whether it fits on the volume. */
  boolean tryWriteSections(long id, long writeMillis, List<ExtractSection> sections)
      throws IOException {
    WireWriter writer = new WireWriter();
    sections.forEach(section -> section.encode(writer));
    boolean isWritten = tryWriteContent(getPath(id, writeMillis), id, writer);
    if (isWritten) {
      listFile(id, writeMillis, writer.getSize());
    }
    return isWritten;
  }

  void deleteFile(ExtractFile file) throws IOException {
    filesById.remove(file.id);
    sizeBytes.addAndGet(-file.sizeBytes);
    files.delete(getPath(file.id, file.writeMillis));
  }

  /** Returns the verified content, or null if {@code path} does not exist. */
  @Nullable WireReader readContent(Path path, long id) throws IOException {
    byte[] bytes;
    try (FileHandle handle = files.open(path, FileSystem.Access.READ)) {
      bytes = handle.readBytes(0, Integer.MAX_VALUE);
    } catch (NoSuchFileException _) {
      return null;
    }
    int end = bytes.length - Integer.BYTES;
    if (end < 0 || Bytes.getInt(bytes, end) != computeChecksum(bytes, end, id)) {
      throw new DamagedDataException(path + " has a wrong checksum");
    }
    return new WireReader(bytes, 0, end);
  }

  /** Replaces {@code path} atomically. That is durable after a sync of the directory. */
  boolean tryWriteContent(Path path, long id, WireWriter content) throws IOException {
    content.writeInt(computeChecksum(content.getArray(), content.getSize(), id));
    Path partialPath = directory.path().resolve(PARTIAL_NAME);
    try {
      if (!FileOperations.tryWriteFile(files, partialPath, content.toByteArray())) {
        return false;
      }
      files.rename(partialPath, path);
      return true;
    } catch (NoSpaceException _) {
      files.delete(partialPath);
      return false;
    }
  }

  private int computeChecksum(byte[] bytes, int end, long id) {
    return SegmentFormat.computeChecksum(bytes, 0, end) ^ Long.hashCode(walId ^ id);
  }

  private void listFile(long id, long writeMillis, long contentBytes) {
    ExtractFile file =
        new ExtractFile(id, writeMillis, SegmentFormat.roundUpToBlock((int) contentBytes));
    ExtractFile replaced = filesById.put(id, file);
    sizeBytes.addAndGet(file.sizeBytes - (replaced == null ? 0 : replaced.sizeBytes));
  }

  private Path getPath(long id, long writeMillis) {
    return directory.path().resolve(id + "-" + writeMillis + ".extract");
  }
}
