package dev.pawl.storage.wal.segments;

import dev.pawl.protocol.wire.WireReader;
import dev.pawl.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * The state of all groups at one position of the WAL. Writer thread only, once recovery is over.
 *
 * <p>Its encoding is a <i>checkpoint</i>. Each segment starts with one, so recovery replays only
 * the newest segment and an idle group pins nothing.
 */
public final class WalIndex {
  private final List<GroupIndex> groups = new ArrayList<>();
  private final Int2ObjectHashMap<GroupIndex> groupsById = new Int2ObjectHashMap<>();
  private long logStartSegment;
  private long storeSequence;
  private boolean isFirstSegmentMarked;

  static WalIndex decode(WireReader reader) {
    WalIndex index = new WalIndex();
    index.logStartSegment = reader.readCount();
    index.storeSequence = reader.readVarint();
    for (int remaining = reader.readCount(); remaining > 0; remaining--) {
      index.addGroup(GroupIndex.decode(reader));
    }
    index.isFirstSegmentMarked = reader.hasRemaining() && reader.readBoolean();
    while (reader.hasRemaining()) {
      index.getGroup((int) reader.readVarint()).getState().markLostCommits();
    }
    return index;
  }

  void encode(WireWriter writer) {
    writer.writeVarint(logStartSegment).writeVarint(storeSequence).writeVarint(groups.size());
    groups.forEach(group -> group.encode(writer));
    writer.writeBoolean(isFirstSegmentMarked);
    for (GroupIndex group : groups) {
      if (group.getState().hasLostCommits()) {
        writer.writeVarint(Integer.toUnsignedLong(group.getGroupId()));
      }
    }
  }

  /** Returns whether a group that is not empty has saved no hard state since commits were lost. */
  public boolean hasLostCommits() {
    return groups.stream()
        .map(GroupIndex::getState)
        .anyMatch(state -> state.hasLostCommits() && !state.isEmpty());
  }

  /** Returns a group, which is added if it is new. */
  public GroupIndex getGroup(int groupId) {
    GroupIndex group = groupsById.get(groupId);
    return group != null ? group : addGroup(new GroupIndex(groupId));
  }

  /** Returns the groups in the order of their creation; none is ever removed. */
  public List<GroupIndex> getGroups() {
    return groups;
  }

  /** Returns each group's last ordinal, in the order of {@link #getGroups}. */
  public long[] getLastOrdinals() {
    return groups.stream().mapToLong(group -> group.getState().getLastOrdinal()).toArray();
  }

  /** Returns the oldest segment that may hold an entry above a base. Older ones are history. */
  public long getLogStartSegment() {
    return logStartSegment;
  }

  public void setLogStartSegment(long logStartSegment) {
    this.logStartSegment = logStartSegment;
  }

  /** Returns the state store's durable sequence number that the bases depend on. */
  public long getStoreSequence() {
    return storeSequence;
  }

  public void setStoreSequence(long storeSequence) {
    this.storeSequence = storeSequence;
  }

  /**
   * Returns whether the process that wrote this checkpoint kept the {@link FirstSegmentMarker}
   * current. Releases without that marker neither read nor write this field.
   */
  boolean isFirstSegmentMarked() {
    return isFirstSegmentMarked;
  }

  public void setFirstSegmentMarked() {
    isFirstSegmentMarked = true;
  }

  private GroupIndex addGroup(GroupIndex group) {
    groups.add(group);
    groupsById.put(group.getGroupId(), group);
    return group;
  }
}
