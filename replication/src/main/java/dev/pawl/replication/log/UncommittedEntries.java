package dev.pawl.replication.log;

import dev.pawl.replication.ReplicationConfig;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;

/** The sizes and ages of a leader's uncommitted entries. See journal/overload.md. */
public final class UncommittedEntries {
  /** Longer than a commit takes while the disks and the followers keep up. */
  static final long CONGESTED_AGE_NANOS = TimeUnit.MILLISECONDS.toNanos(40);

  /** From this age on, work that waited for the group would delay that of other groups too. */
  static final long STALLED_AGE_NANOS = TimeUnit.SECONDS.toNanos(1);

  private record Entry(long index, int sizeBytes, long appendNanos) {}

  private final Queue<Entry> entries = new ArrayDeque<>();
  private final int windowBytes;
  private long sizeBytes;

  public UncommittedEntries(int windowBytes) {
    this.windowBytes = windowBytes;
  }

  public void add(long index, int entryBytes, long nowNanos) {
    entries.add(new Entry(index, entryBytes, nowNanos));
    sizeBytes += entryBytes;
  }

  /** Returns the size of the entries that it removed. */
  public long removeThrough(long commitIndex) {
    long previousBytes = sizeBytes;
    while (!entries.isEmpty() && entries.element().index() <= commitIndex) {
      sizeBytes -= entries.remove().sizeBytes();
    }
    return previousBytes - sizeBytes;
  }

  /** Returns 0 if there is no entry. */
  public long getOldestAgeNanos(long nowNanos) {
    return entries.isEmpty() ? 0 : nowNanos - entries.element().appendNanos();
  }

  /**
   * Returns whether the leader may append another entry.
   *
   * @param excessCacheBytes how far the entries of all groups exceed the host's cache, which cannot
   *     evict uncommitted ones. While many groups stall, each gets only a part of its window.
   */
  public boolean hasRoom(long excessCacheBytes) {
    return excessCacheBytes < (long) ReplicationConfig.MAX_EXCESS_WINDOWS * windowBytes
        ? sizeBytes < windowBytes
        : sizeBytes <= windowBytes / 32;
  }

  /**
   * An eighth of the window is always allowed, so that a group whose commits are always slow keeps
   * its throughput. The last eighth is left to the work that has been admitted already.
   */
  public boolean isCongested(long nowNanos) {
    if (entries.isEmpty() || sizeBytes < windowBytes / 8) {
      return false;
    }
    long ageNanos = nowNanos - entries.element().appendNanos();
    return ageNanos < STALLED_AGE_NANOS
        && (ageNanos >= CONGESTED_AGE_NANOS || sizeBytes >= windowBytes - windowBytes / 8);
  }
}
