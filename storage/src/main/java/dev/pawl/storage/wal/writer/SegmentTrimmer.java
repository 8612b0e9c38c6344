package dev.pawl.storage.wal.writer;

import dev.pawl.storage.disk.FileHandle;
import dev.pawl.storage.disk.FileSystem;
import dev.pawl.storage.wal.segments.SegmentFormat;
import dev.pawl.storage.wal.segments.Segments;
import dev.pawl.storage.wal.segments.WalDirectory;
import java.io.IOException;
import java.nio.file.Path;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.function.LongSupplier;

/**
 * Truncates each segment that was sealed before it was full, which frees its space and removes the
 * old content of a recycled file. It also keeps the file's modification time at the one from which
 * the segment expires, since that is all that recovery reads. Reclaimer thread only.
 */
public record SegmentTrimmer(
    WalDirectory directory, Segments segments, LongSupplier durablePosition) {
  /** After a start, all of history is checked again. */
  private static final int MAX_COUNT_PER_CALL = 64;

  void trimSealedSegments() throws IOException {
    long activeNumber = SegmentFormat.getSegmentNumber(durablePosition.getAsLong());
    for (int count = 0; count < MAX_COUNT_PER_CALL; count++) {
      OptionalLong number = segments.takeUntrimmedBefore(activeNumber);
      if (number.isEmpty()) {
        return;
      }
      trimSegment(number.getAsLong());
    }
  }

  private void trimSegment(long number) throws IOException {
    Path path = directory.getSegmentPath(number);
    FileSystem.Attributes attributes = directory.files().findAttributes(path);
    if (attributes == null) {
      return;
    }
    OptionalInt endOffset =
        directory.findEarlyEndOffset(
            number, SegmentFormat.getLimitOffset((int) attributes.sizeBytes()));
    long writeMillis = Math.min(attributes.modifiedMillis(), segments.getLastWriteMillis(number));
    if (endOffset.isPresent() || writeMillis < attributes.modifiedMillis()) {
      try (FileHandle file = directory.openFile(path)) {
        if (endOffset.isPresent()) {
          file.truncate(endOffset.getAsInt());
          segments.limitSize(number, endOffset.getAsInt());
        }
        directory.files().setModifiedMillis(path, writeMillis);
        file.sync();
      }
    }
  }
}
