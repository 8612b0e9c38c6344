package dev.pawl.storage.wal.segments;

import dev.pawl.protocol.wire.WireReader;
import dev.pawl.protocol.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * Locates any entry of one group, in memory that does not grow with the log. Writer thread only.
 *
 * <p>The entries on disk form a forest of binomial trees over their ordinals. If ordinal {@code n}
 * ends in {@code z} zero bits, its record points to the children {@code n - 2^j} for each {@code j
 * < z}, which is one pointer on average. Memory holds one root for each set bit of the last
 * ordinal:
 *
 * <pre>
 * last ordinal 13 = 0b1101      roots:   8          12     13
 *                                      / | \       /  \
 *                                     4  6  7     10  11
 *                                    / \  \        |
 *                                   2   3  5       9
 *                                   |
 *                                   1
 * </pre>
 *
 * A parent is newer than its children, so deleting old segments never cuts off a newer entry.
 */
public final class GroupIndex {
  private final int groupId;
  private final LogState state;
  private final long[] rootPositions;
  private @Nullable OpenLog openLog;
  private boolean hasExtendedRetention;

  GroupIndex(int groupId) {
    this(groupId, new LogState(), new long[Long.SIZE]);
  }

  private GroupIndex(int groupId, LogState state, long[] rootPositions) {
    this.groupId = groupId;
    this.state = state;
    this.rootPositions = rootPositions;
  }

  static GroupIndex decode(WireReader reader) {
    int groupId = (int) reader.readVarint();
    LogState state = LogState.decode(reader);
    long[] rootPositions = new long[Long.SIZE];
    for (long bits = state.getLastOrdinal(); bits != 0; bits &= bits - 1) {
      rootPositions[Long.numberOfTrailingZeros(bits)] = reader.readVarint();
    }
    return new GroupIndex(groupId, state, rootPositions);
  }

  void encode(WireWriter writer) {
    writer.writeVarint(Integer.toUnsignedLong(groupId));
    state.encode(writer);
    for (long bits = state.getLastOrdinal(); bits != 0; bits &= bits - 1) {
      writer.writeVarint(rootPositions[Long.numberOfTrailingZeros(bits)]);
    }
  }

  public GroupIndex copy() {
    return new GroupIndex(groupId, state.copy(), rootPositions.clone());
  }

  public int getGroupId() {
    return groupId;
  }

  public LogState getState() {
    return state;
  }

  /** Returns the position of the root whose tree has {@code 2^level} entries. */
  public long getRootPosition(int level) {
    return rootPositions[level];
  }

  /** Returns how many roots, from level 0, become children of the next entry. */
  int getNextChildCount() {
    return Long.numberOfTrailingZeros(state.getLastOrdinal() + 1);
  }

  public void apply(WalRecord record, long position) {
    if (record instanceof WalRecord.Entry) {
      rootPositions[getNextChildCount()] = position;
    } else if (record instanceof WalRecord.Delete) {
      openLog = null;
      hasExtendedRetention = false;
    }
    record.applyTo(state);
  }

  /** Sets the loop's view of this group, which is told about its base and needed flushes. */
  public void setOpenLog(OpenLog openLog) {
    if (this.openLog != null) {
      throw new IllegalStateException("two loops opened the log of group " + groupId);
    }
    this.openLog = openLog;
  }

  public void setExtendedRetention(boolean isExtended) {
    hasExtendedRetention = isExtended;
  }

  public boolean hasExtendedRetention() {
    return hasExtendedRetention;
  }

  /** Raises the base over the released entries up to {@code ordinal}. */
  public void raiseBase(long ordinal) {
    if (state.raiseBase(ordinal) && openLog != null) {
      openLog.onBaseRaised(state.getOrdinal(state.getBaseIndex()));
    }
  }

  /** Asks the loop to copy the unreleased entries forward, if the log stays as it is. */
  public void requestRelocation() {
    if (openLog != null) {
      openLog.onRelocationRequested(state.getLastOrdinal());
    }
  }

  /** See {@link OpenLog#getRelocatedBytes}. */
  public long getRelocatedBytes() {
    return openLog == null ? 0 : openLog.getRelocatedBytes();
  }

  /** See {@link OpenLog#getReferencedBytes}. */
  public long getReferencedBytes() {
    return openLog == null ? 0 : openLog.getReferencedBytes();
  }

  /** Asks the group to release its entries up to {@code ordinal}. */
  public void requestFlush(long ordinal) {
    if (openLog != null) {
      openLog.onFlushRequested(ordinal);
    }
  }
}
