package dev.pawl.storage.wal.segments;

import static dev.pawl.storage.wal.segments.SegmentFormat.FIRST_FRAME_OFFSET;

import dev.pawl.protocol.wire.Bytes;
import dev.pawl.storage.disk.FileHandle;
import dev.pawl.storage.disk.FileOperations;
import dev.pawl.storage.disk.FileSystem;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.OptionalInt;
import java.util.regex.Pattern;

/** Names and opens the WAL's files. */
public record WalDirectory(FileSystem files, Path path) {
  private static final String SEGMENT_SUFFIX = ".wal";
  private static final String SPARE_SUFFIX = ".spare";
  private static final String LOSS_MARKER_SUFFIX = ".lost-commits";

  public Path getSegmentPath(long number) {
    return path.resolve(String.format(Locale.ROOT, "%010d", number) + SEGMENT_SUFFIX);
  }

  public Path getSparePath(long spareId) {
    return path.resolve(spareId + SPARE_SUFFIX);
  }

  /** Returns the empty file that says that commits after the frames of a segment are lost. */
  Path getLossMarkerPath(long number) {
    return path.resolve(number + LOSS_MARKER_SUFFIX);
  }

  public FileHandle openFile(Path file) throws IOException {
    return FileOperations.openStored(files, file, FileSystem.Access.DIRECT);
  }

  public SegmentFormat.Header readHeader(long number) throws IOException {
    Path segment = getSegmentPath(number);
    try (FileHandle file = openFile(segment)) {
      return SegmentFormat.decodeHeader(file.readBytes(0, SegmentFormat.HEADER_BYTES), segment);
    }
  }

  /**
   * Returns where a segment's frames end, if that is before {@code limitOffset} and its successor's
   * first frame is intact.
   */
  public OptionalInt findEarlyEndOffset(long number, int limitOffset) {
    try (FileHandle file = openFile(getSegmentPath(number + 1))) {
      SegmentFormat.Header header = readHeader(number + 1);
      long stamp = header.getStamp(FIRST_FRAME_OFFSET);
      byte[] start = file.readBytes(FIRST_FRAME_OFFSET, SegmentFormat.FRAME_HEADER_BYTES);
      int frameBytes = SegmentFormat.getFrameBytes(start, 0, stamp, header);
      if (header.version() == 1 || header.segmentNumber() != number + 1 || frameBytes == 0) {
        return OptionalInt.empty();
      }
      int endOffset = Bytes.getInt(start, SegmentFormat.FRAME_CONFIRMED_OFFSET);
      return endOffset < limitOffset
              && SegmentFormat.isFrameValid(
                  file.readBytes(FIRST_FRAME_OFFSET, frameBytes), 0, stamp, header)
          ? OptionalInt.of(endOffset)
          : OptionalInt.empty();
    } catch (IOException damage) {
      // Recovery or the scrubber reports it.
      return OptionalInt.empty();
    }
  }

  public void sync() throws IOException {
    files.syncDirectory(path);
  }

  /** Deletes the spares of the previous process, and the segments outside the given range. */
  void deleteUnusedFiles(long firstNumber, long lastNumber) throws IOException {
    for (String name : listFileNames(SPARE_SUFFIX)) {
      files.delete(path.resolve(name));
    }
    for (String name : listFileNames(LOSS_MARKER_SUFFIX)) {
      if (!path.resolve(name).equals(getLossMarkerPath(lastNumber))) {
        files.delete(path.resolve(name));
      }
    }
    for (long number : listSegmentNumbers().reversed()) {
      if (number > lastNumber) {
        // The successor's deletion must be durable first, or a gap would count as damage.
        sync();
      }
      if (number < firstNumber || number > lastNumber) {
        files.delete(getSegmentPath(number));
      }
    }
  }

  public List<Long> listSegmentNumbers() throws IOException {
    return listFileNames(SEGMENT_SUFFIX).stream()
        .map(name -> Long.parseLong(name, 0, name.length() - SEGMENT_SUFFIX.length(), 10))
        .sorted()
        .toList();
  }

  private List<String> listFileNames(String suffix) throws IOException {
    Pattern pattern = Pattern.compile("[0-9]{1,10}\\" + suffix);
    return files.listNames(path).stream().filter(pattern.asMatchPredicate()).toList();
  }
}
