package dev.pawl.storage.wal.reader;

import dev.pawl.protocol.wire.WireReader;
import dev.pawl.protocol.wire.WireWriter;
import dev.pawl.storage.LogEntry;
import dev.pawl.storage.wal.segments.GroupIndex;
import dev.pawl.storage.wal.segments.LogState;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * One owner's part of a file of {@link HistoryExtracts}.
 *
 * <pre>
 * section  owner varint | previous file varint | sized entries
 * entry    group varint | ordinal varint | index varint | sized payload
 * </pre>
 *
 * @param previousFileId has the owner's preceding entries; {@link #NO_FILE} if they were dropped
 */
@SuppressWarnings("ArrayRecordComponent")
record ExtractSection(int ownerId, long previousFileId, byte[] entries) {
  static final long NO_FILE = 0;

  static ExtractSection decode(WireReader reader) {
    return new ExtractSection(reader.readCount(), reader.readVarint(), reader.readSized());
  }

  static void encodeEntry(
      WireWriter entries, int groupId, long ordinal, long index, byte[] payload) {
    entries.writeVarint(Integer.toUnsignedLong(groupId)).writeVarint(ordinal).writeVarint(index);
    entries.writeSized(payload);
  }

  void encode(WireWriter writer) {
    writer.writeVarint(ownerId).writeVarint(previousFileId).writeSized(entries);
  }

  /**
   * Returns the entries of {@code group} from {@code minIndex} on, by index. Ordinals are never
   * reused, so they exclude entries that were replaced, relocated or deleted with their group.
   */
  NavigableMap<Long, LogEntry> decodeEntries(GroupIndex group, long minIndex) {
    LogState state = group.getState();
    NavigableMap<Long, LogEntry> entriesByIndex = new TreeMap<>();
    for (WireReader reader = new WireReader(entries); reader.hasRemaining(); ) {
      int groupId = (int) reader.readVarint();
      long ordinal = reader.readVarint();
      long index = reader.readVarint();
      byte[] payload = reader.readSized();
      if (groupId == group.getGroupId()
          && index >= minIndex
          && state.hasOrdinal(index)
          && state.getOrdinal(index) == ordinal) {
        entriesByIndex.put(
            index, new LogEntry(index, state.getTerm(index), LogEntry.COMMAND, payload));
      }
    }
    return entriesByIndex;
  }
}
