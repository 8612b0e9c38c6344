package dev.pawl.replication.log;

import dev.pawl.replication.loop.HostContext;
import dev.pawl.storage.LogEntry;
import java.util.Arrays;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The newest entries of one log, in a ring buffer indexed by log index. */
public final class EntryCache {
  /**
   * How long entries are kept for an absent replica. After its restart, WAL reads would take half a
   * core.
   */
  public static final long MAX_ABSENCE_NANOS = TimeUnit.SECONDS.toNanos(20);

  /** What an entry costs in memory and in a frame, apart from its payload. */
  private static final int ENTRY_OVERHEAD_BYTES = 64;

  private final HostContext host;
  private @Nullable LogEntry[] ring = new LogEntry[16];
  private long firstIndex;
  private int entryCount;

  EntryCache(HostContext host) {
    this.host = host;
  }

  /** Returns the size with which {@code entry} counts toward every window and budget. */
  public static int getSizeBytes(LogEntry entry) {
    return entry.payload().length + ENTRY_OVERHEAD_BYTES;
  }

  public @Nullable LogEntry get(long index) {
    return index >= firstIndex && index < firstIndex + entryCount ? ring[getSlot(index)] : null;
  }

  /** Adds an entry that follows the last one, or replaces all entries from its index. */
  void add(LogEntry entry) {
    while (entryCount > 0 && firstIndex + entryCount > entry.index()) {
      remove(firstIndex + entryCount - 1);
    }
    if (entryCount == 0) {
      firstIndex = entry.index();
    } else if (entryCount == ring.length) {
      grow();
    }
    ring[getSlot(entry.index())] = entry;
    entryCount++;
    host.cachedBytes += getSizeBytes(entry);
  }

  /**
   * Drops the entries up to {@code unneededIndex}, and those up to {@code evictableIndex} while the
   * host's caches exceed their bound.
   */
  public void evict(long unneededIndex, long evictableIndex) {
    while (entryCount > 0
        && firstIndex <= evictableIndex
        && (firstIndex <= unneededIndex || host.cachedBytes > host.config.entryCacheBytes())) {
      remove(firstIndex++);
    }
  }

  public void clear() {
    evict(Long.MAX_VALUE, Long.MAX_VALUE);
  }

  private void remove(long index) {
    int slot = getSlot(index);
    host.cachedBytes -= getSizeBytes(Objects.requireNonNull(ring[slot]));
    ring[slot] = null;
    entryCount--;
  }

  private void grow() {
    // Each half of the doubled ring starts as a copy; the slot that an index does not use is
    // cleared.
    int oldLength = ring.length;
    ring = Arrays.copyOf(ring, oldLength * 2);
    System.arraycopy(ring, 0, ring, oldLength, oldLength);
    for (long index = firstIndex; index < firstIndex + entryCount; index++) {
      ring[getSlot(index) ^ oldLength] = null;
    }
  }

  private int getSlot(long index) {
    return (int) (index & (ring.length - 1));
  }
}
