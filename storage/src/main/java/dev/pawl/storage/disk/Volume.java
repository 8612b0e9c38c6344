package dev.pawl.storage.disk;

import java.io.IOException;

/** The size and free space of the file system that holds a node's directory. Thread-safe. */
public final class Volume {
  private static final long MAX_RESERVE_BYTES = 2L << 30;
  private static final long MAX_HEADROOM_BYTES = 16L << 30;

  private final long totalBytes;
  private final FileSystem files;
  private volatile long freeBytes;

  Volume(FileSystem files) throws IOException {
    this.files = files;
    totalBytes = files.getTotalBytes();
    refresh();
  }

  public void refresh() throws IOException {
    freeBytes = files.getFreeBytes();
  }

  public long getTotalBytes() {
    return totalBytes;
  }

  public long getFreeBytes() {
    return freeBytes;
  }

  /** Returns whether intake may continue. The reserve is for replication, flushes and merges. */
  public boolean hasFreeSpace() {
    return freeBytes > getReserveBytes();
  }

  /** Returns how many bytes of history to delete early, because others share the volume. */
  public long getHistoryDeficitBytes() {
    return Math.clamp(totalBytes / 5, 3 * getReserveBytes(), MAX_HEADROOM_BYTES) - freeBytes;
  }

  /** Returns how many bytes of WAL to free even if groups must flush for it. */
  public long getLogDeficitBytes() {
    return 2 * getReserveBytes() - freeBytes;
  }

  private long getReserveBytes() {
    return Math.min(MAX_RESERVE_BYTES, totalBytes / 16);
  }
}
