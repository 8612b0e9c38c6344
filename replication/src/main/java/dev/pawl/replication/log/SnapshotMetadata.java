package dev.pawl.replication.log;

import dev.pawl.protocol.node.FormatVersions;
import dev.pawl.protocol.wire.WireReader;
import dev.pawl.protocol.wire.WireWriter;
import dev.pawl.replication.quorum.Electorate;
import dev.pawl.replication.quorum.HistoryEpochs;
import dev.pawl.replication.quorum.LogPosition;
import dev.pawl.replication.quorum.Membership;
import dev.pawl.storage.KeyValue;
import dev.pawl.storage.StoreReader;
import dev.pawl.storage.WriteBatch;
import java.util.Arrays;
import java.util.List;

/**
 * The log position that a group's store reflects. It is a row of every flush, and so of every
 * snapshot.
 *
 * @param currentTerm the writer's term, which is at least the one in which the position committed
 * @param membership as of the position
 * @param epochs up to the position
 * @param releasableIndex the rows need no entry up to it; they may refer to those that follow, up
 *     to the position
 */
public record SnapshotMetadata(
    LogPosition position,
    long currentTerm,
    Membership membership,
    HistoryEpochs epochs,
    long releasableIndex) {
  static final SnapshotMetadata EMPTY =
      new SnapshotMetadata(LogPosition.ZERO, 0, Membership.EMPTY, HistoryEpochs.INITIAL, 0);

  private static final byte[] KEY = {0};
  private static final int FORMAT_VERSION = 2;

  public boolean hasReferences() {
    return releasableIndex < position.index();
  }

  /** No leader has the first term of an epoch. */
  public boolean isSalvaged() {
    long epoch = HistoryEpochs.getEpochOfTerm(position.term());
    return epoch > 0 && position.term() == HistoryEpochs.getFirstTerm(epoch);
  }

  /**
   * Returns a row of a store that {@code nodeId} salvages to restart {@code electorate} in {@code
   * epoch}. The cut gets a position that no log and no other voter's salvage has, so that every
   * other replica needs a snapshot of these rows. The newest of several salvages has the highest.
   */
  public static KeyValue editForSalvage(
      KeyValue row, Electorate electorate, int nodeId, long epoch) {
    if (!Arrays.equals(row.key(), KEY)) {
      return row;
    }
    SnapshotMetadata old = decode(row.value());
    List<Integer> voterIds = electorate.incomingVoters();
    long term = HistoryEpochs.getFirstTerm(epoch);
    long lostIndex = old.position.index() + 1;
    long index = lostIndex * voterIds.size() + voterIds.stream().filter(id -> id < nodeId).count();
    SnapshotMetadata cut =
        new SnapshotMetadata(
            new LogPosition(term, index),
            term,
            new Membership(voterIds, List.of(), List.of(), List.of(), electorate.version()),
            old.epochs.withEntry(term, lostIndex),
            index);
    return new KeyValue(KEY, cut.encode());
  }

  public void writeTo(WriteBatch batch) {
    batch.put(KEY, encode());
  }

  private byte[] encode() {
    WireWriter writer = new WireWriter().writeByte(FORMAT_VERSION);
    position.writeTo(writer);
    writer.writeVarint(currentTerm).writeSized(membership.encode());
    epochs.writeTo(writer);
    if (hasReferences()) {
      writer.writeVarint(releasableIndex);
    }
    return writer.toByteArray();
  }

  public static SnapshotMetadata readFrom(StoreReader.View view) {
    byte[] value = view.get(KEY);
    return value == null ? EMPTY : decode(value);
  }

  private static SnapshotMetadata decode(byte[] value) {
    WireReader reader = new WireReader(value);
    int version =
        FormatVersions.requireSupported("a replica's store cut", reader.readByte(), FORMAT_VERSION);
    LogPosition position = LogPosition.readFrom(reader);
    return new SnapshotMetadata(
        position,
        reader.readVarint(),
        Membership.decode(reader.readSized()),
        version == 1 ? HistoryEpochs.INITIAL : HistoryEpochs.readFrom(reader),
        reader.hasRemaining() ? reader.readVarint() : position.index());
  }
}
