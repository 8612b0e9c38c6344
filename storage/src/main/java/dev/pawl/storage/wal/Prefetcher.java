package dev.pawl.storage.wal;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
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
  private static final int REMEMBERED_EXTENT_COUNT = 1 << 16;

  private final AtomicLongArray loadedExtents = new AtomicLongArray(REMEMBERED_EXTENT_COUNT);

  // The content is discarded, so threads may overwrite each other's.
  private final ByteBuffer discarded = ByteBuffer.allocateDirect(EXTENT_BYTES);

  void prefetch(FileChannel segment, long position) throws IOException {
    long extentEnd = position | (EXTENT_BYTES - 1);
    int slot = Hashing.hash(extentEnd, REMEMBERED_EXTENT_COUNT - 1);
    if (loadedExtents.get(slot) != extentEnd) {
      loadedExtents.set(slot, extentEnd);
      segment.read(discarded.duplicate(), SegmentFormat.getOffset(position) & -EXTENT_BYTES);
    }
  }
}
