package dev.pawl.storage.wal.writer;

import dev.pawl.storage.wal.segments.GroupIndex;
import dev.pawl.storage.wal.segments.LogState;
import dev.pawl.storage.wal.segments.Segments;
import dev.pawl.storage.wal.segments.WalIndex;
import dev.pawl.storage.wal.segments.WalRecovery;
import java.util.List;
import org.agrona.collections.Hashing;

/**
 * Keeps the log within the newest {@code logBytes} of the WAL. It asks groups to flush before their
 * entries leave that window, and raises their bases afterwards. A stalled group cannot flush, so it
 * is asked for a {@link dev.pawl.storage.wal.Relocation}. Writer thread only.
 */
public final class LogWindow {
  /** Groups flush at 64 different depths, so that their flushes do not coincide. */
  private static final int FLUSH_DEPTH_COUNT = 64;

  private static final double MIN_FLUSH_DEPTH = 0.5;
  private static final double MAX_FLUSH_DEPTH = 0.85;
  private static final double RELOCATION_DEPTH = 1.25;

  /** Below this, the log absorbs a burst, and commits keep their priority over flushes. */
  private static final double OVERDUE_DEPTH = 3;

  /** A group counts as stalled if it has no entry in this newest fraction of the log. */
  private static final double IDLE_DEPTH = 0.25;

  /** Lets most values that the state store refers to be overwritten before they leave the log. */
  private static final int BYTES_PER_REFERENCED_BYTE = 3;

  private final WalIndex index;
  private final Segments segments;
  private final long logBytes;
  private final List<long[]> startOrdinals;
  private long extraBytes;

  public LogWindow(WalRecovery recovery, long logBytes) {
    this.index = recovery.tail().index();
    this.segments = recovery.segments();
    this.startOrdinals = recovery.startOrdinals();
    this.logBytes = logBytes;
  }

  void onSegmentStarted() {
    startOrdinals.add(index.getLastOrdinals());
  }

  /**
   * Moves the log's start as far as released entries allow, and returns whether it moved.
   *
   * @param forcedStart a segment to move to even if the window is not full
   * @param urgentStart a segment to move to even for a group with extended retention, which
   *     otherwise keeps its entries until they are overdue
   * @param overdueStart a group with unreleased entries before this segment counts as stalled
   */
  boolean advance(long forcedStart, long urgentStart, long overdueStart) {
    List<GroupIndex> groups = index.getGroups();
    extraBytes =
        BYTES_PER_REFERENCED_BYTE * groups.stream().mapToLong(GroupIndex::getReferencedBytes).sum();
    long oldStart = index.getLogStartSegment();
    long minStart = Math.max(oldStart, forcedStart);
    long targetStart = Math.max(minStart, findFirstWithinBytes(logBytes));
    long extendedStart =
        Math.min(targetStart, Math.max(Math.max(oldStart, urgentStart), overdueStart));
    long newStart = targetStart;
    // Copies widen the window, or they could push each other out of it without end.
    long relocatedBytes = groups.stream().mapToLong(GroupIndex::getRelocatedBytes).sum();
    long pinnedEnd =
        Math.max(
            oldStart,
            findFirstWithinBytes((long) (logBytes * RELOCATION_DEPTH) + 2 * relocatedBytes));
    long idleStart = Math.max(oldStart, findFirstWithinBytes((long) (logBytes * IDLE_DEPTH)));
    for (int slot = 0; slot < groups.size(); slot++) {
      GroupIndex group = groups.get(slot);
      long flushStart = findFirstWithinBytes(getFlushDepthBytes(group.getGroupId()));
      group.requestFlush(getStartOrdinal(Math.max(minStart, flushStart), slot));
      group.raiseBase(
          getStartOrdinal(group.hasExtendedRetention() ? extendedStart : targetStart, slot));
      LogState state = group.getState();
      boolean isIdle = state.getLastOrdinal() == getStartOrdinal(idleStart, slot);
      long stalledEnd = Math.max(overdueStart, isIdle ? pinnedEnd : oldStart);
      if (state.getLastIndexUpTo(getStartOrdinal(stalledEnd, slot)) > state.getReleasedIndex()) {
        group.requestRelocation();
      }
      while (newStart > oldStart
          && state.getLastIndexUpTo(getStartOrdinal(newStart, slot)) > state.getBaseIndex()) {
        newStart--;
      }
    }
    startOrdinals.subList(0, (int) (newStart - oldStart)).clear();
    index.setLogStartSegment(newStart);
    return newStart > oldStart;
  }

  /** Returns whether unreleased entries keep the log's start far outside the window. */
  boolean isFlushOverdue() {
    return index.getLogStartSegment() < findFirstWithinBytes((long) (logBytes * OVERDUE_DEPTH));
  }

  private long findFirstWithinBytes(long depthBytes) {
    return segments.findFirstWithinBytes(depthBytes + extraBytes);
  }

  private long getFlushDepthBytes(int groupId) {
    double fraction = Hashing.hash(groupId, FLUSH_DEPTH_COUNT - 1) / (double) FLUSH_DEPTH_COUNT;
    return (long) (logBytes * (MIN_FLUSH_DEPTH + fraction * (MAX_FLUSH_DEPTH - MIN_FLUSH_DEPTH)));
  }

  private long getStartOrdinal(long segmentNumber, int slot) {
    long[] ordinals = startOrdinals.get((int) (segmentNumber - index.getLogStartSegment()));
    return slot < ordinals.length ? ordinals[slot] : 0;
  }
}
