package dev.pawl.storage.disk;

import java.io.IOException;
import java.util.concurrent.atomic.AtomicLong;

/** The size and free space of the file system that holds a node's directory. Thread-safe. */
public final class Volume {
  private static final long MAX_RESERVE_BYTES = 2L << 30;
  private static final long MAX_HEADROOM_BYTES = 16L << 30;
  private static final long MIN_TENANT_LIMIT_BYTES = 16 << 10;

  private final long totalBytes;
  private final FileSystem files;
  private final AtomicLong unflushedBytes = new AtomicLong();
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

  /** Counts what groups will write at their next flush; {@code bytes} may be negative. */
  public void addUnflushedBytes(long bytes) {
    unflushedBytes.addAndGet(bytes);
  }

  /** Returns what flushes and merges may take. The rest lets the WAL and deletions commit. */
  public long getBulkWriteBytes() {
    return freeBytes - getReserveBytes() / 4;
  }

  /** Returns what a write may take if more is freed after it. */
  public long getReclaimWriteBytes() {
    return freeBytes - getReserveBytes() / 16;
  }

  /** Returns whether intake may continue. The reserve is for replication and merges. */
  public boolean hasFreeSpace() {
    return getFreeBytesAfterFlushes() > getReserveBytes();
  }

  /**
   * Returns the size in one group from which a tenant is refused, or {@link Long#MAX_VALUE}. It
   * falls geometrically while the second to last reserve fills, so the largest tenants stop first.
   */
  public long getTenantLimitBytes() {
    long spareBytes = getFreeBytesAfterFlushes() - getReserveBytes();
    if (spareBytes >= getReserveBytes()) {
      return Long.MAX_VALUE;
    }
    double range = Math.max(1, totalBytes / 256.0 / MIN_TENANT_LIMIT_BYTES);
    double exponent = Math.max(0, spareBytes) / (double) getReserveBytes();
    return (long) (MIN_TENANT_LIMIT_BYTES * StrictMath.pow(range, exponent));
  }

  /** Returns whether half of the reserve is used, so that replication must leave the rest. */
  public boolean isSpaceExhausted() {
    return getFreeBytesAfterFlushes() < getReserveBytes() / 2;
  }

  /** Returns how many bytes of history to delete early, because others share the volume. */
  public long getHistoryDeficitBytes() {
    return Math.clamp(totalBytes / 5, 3 * getReserveBytes(), MAX_HEADROOM_BYTES)
        - getFreeBytesAfterFlushes();
  }

  /** Returns how many bytes of WAL to free even if groups must flush for it. */
  public long getLogDeficitBytes() {
    return 5 * getReserveBytes() / 2 - getFreeBytesAfterFlushes();
  }

  long getFreeBytesAfterFlushes() {
    return freeBytes - unflushedBytes.get();
  }

  long getReserveBytes() {
    return Math.min(MAX_RESERVE_BYTES, totalBytes / 16);
  }
}
