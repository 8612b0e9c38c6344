package dev.pawl.storage.wal.reader;

import dev.pawl.storage.disk.FileHandle;
import dev.pawl.storage.wal.segments.SegmentFormat;
import java.io.IOException;
import java.util.concurrent.atomic.AtomicLongArray;
import org.agrona.collections.Hashing;

/**
 * Loads the extent around a record into the page cache, on its first use. Thread-safe.
 *
 * <p>One group's entries are too scattered for the kernel's read-ahead, but a restart or a lagging
 * node reads the same extents for all groups.
 */
final class Prefetcher {
  private static final int EXTENT_BYTES = 256 << 10;
  private static final int MAX_EXTENT_COUNT = 1 << 16;

  private final AtomicLongArray loadedExtents;

  /** Remembers about twice as many extents as a log of {@code logBytes} has. */
  Prefetcher(long logBytes) {
    int extentCount = Math.clamp(2 * logBytes / EXTENT_BYTES, 1, MAX_EXTENT_COUNT);
    loadedExtents = new AtomicLongArray(Integer.highestOneBit(extentCount));
  }

  void prefetch(FileHandle segment, long position) throws IOException {
    long extentEnd = position | (EXTENT_BYTES - 1);
    int slot = Hashing.hash(extentEnd, loadedExtents.length() - 1);
    if (loadedExtents.get(slot) != extentEnd) {
      loadedExtents.set(slot, extentEnd);
      segment.prefetch(SegmentFormat.getOffset(position) & -EXTENT_BYTES, EXTENT_BYTES);
    }
  }
}
