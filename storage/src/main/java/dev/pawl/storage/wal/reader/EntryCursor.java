package dev.pawl.storage.wal.reader;

import dev.pawl.storage.LogEntry;
import dev.pawl.storage.disk.DamagedDataException;
import dev.pawl.storage.wal.segments.GroupIndex;
import dev.pawl.storage.wal.segments.LogState;
import dev.pawl.storage.wal.segments.RecordCodec;
import dev.pawl.storage.wal.segments.SegmentFormat;
import dev.pawl.storage.wal.segments.WalRecord;
import java.io.IOException;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * Finds entries in the trees of a {@link GroupIndex}, on a reader thread. It keeps the path to the
 * last entry, so a scan in either direction reads each record once.
 */
final class EntryCursor {
  private record Node(long ordinal, long position, LogEntry entry, long[] childPositions) {
    boolean covers(long target) {
      return target <= ordinal && target > ordinal - Long.lowestOneBit(ordinal);
    }
  }

  private final GroupIndex group;
  private final RecordReader reader;
  private final ArrayDeque<Node> path = new ArrayDeque<>();
  private long lastReadOrdinal;

  /** Reads {@code group}, which must be a copy that the writer no longer changes. */
  EntryCursor(GroupIndex group, RecordReader reader) {
    this.group = group;
    this.reader = reader;
  }

  /** Returns the entry at {@code index}, or null if it is not retained. */
  @Nullable LogEntry find(long index) throws IOException {
    LogState state = group.getState();
    if (!state.hasOrdinal(index)) {
      return null;
    }
    long target = state.getOrdinal(index);
    while (!path.isEmpty() && !path.getLast().covers(target)) {
      path.removeLast();
    }
    Node node = path.peekLast();
    if (node == null) {
      int level = floorLog2(state.getLastOrdinal() ^ (target - 1));
      node = descend(state.getLastOrdinal() >> level << level, group.getRootPosition(level));
    }
    while (node != null && node.ordinal != target) {
      int level = floorLog2(node.ordinal - target);
      node = descend(node.ordinal - (1L << level), node.childPositions[level]);
    }
    if (node != null
        && (node.entry.index() != index || node.entry.term() != state.getTerm(index))) {
      throw createMismatchException(node.position);
    }
    return node == null ? null : node.entry;
  }

  /** Returns the entry at which {@link #find} failed. It is the requested one, or a newer one. */
  long getLastReadOrdinal() {
    return lastReadOrdinal;
  }

  /** Returns the segment of the entry that {@link #find} has just returned. */
  long getSegmentNumber() {
    return SegmentFormat.getSegmentNumber(path.getLast().position);
  }

  private @Nullable Node descend(long ordinal, long position) throws IOException {
    lastReadOrdinal = ordinal;
    RecordCodec.Decoded decoded = reader.read(position);
    if (decoded == null) {
      return null;
    }
    if (!(decoded.record() instanceof WalRecord.Entry record)
        || record.groupId() != group.getGroupId()
        || decoded.childPositions().length != Long.numberOfTrailingZeros(ordinal)) {
      throw createMismatchException(position);
    }
    path.addLast(new Node(ordinal, position, record.entry(), decoded.childPositions()));
    return path.getLast();
  }

  private DamagedDataException createMismatchException(long position) {
    return new DamagedDataException(
        reader.describeRecord(position)
            + " is not the expected entry of group "
            + group.getGroupId());
  }

  private static int floorLog2(long value) {
    return Long.SIZE - 1 - Long.numberOfLeadingZeros(value);
  }
}
