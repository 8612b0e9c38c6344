package dev.pawl.replication;

import dev.pawl.protocol.FormatVersions;
import dev.pawl.protocol.WireReader;
import dev.pawl.protocol.WireWriter;
import dev.pawl.storage.StoreReader;
import dev.pawl.storage.WriteBatch;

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
record StoreCut(
    LogPosition position,
    long currentTerm,
    Membership membership,
    HistoryEpochs epochs,
    long releasableIndex) {
  static final StoreCut EMPTY =
      new StoreCut(LogPosition.ZERO, 0, Membership.EMPTY, HistoryEpochs.INITIAL, 0);

  private static final byte[] KEY = {0};
  private static final int FORMAT_VERSION = 2;

  boolean hasReferences() {
    return releasableIndex < position.index();
  }

  void writeTo(WriteBatch batch) {
    WireWriter writer = new WireWriter().writeByte(FORMAT_VERSION);
    position.writeTo(writer);
    writer.writeVarint(currentTerm).writeSized(membership.encode());
    epochs.writeTo(writer);
    if (hasReferences()) {
      writer.writeVarint(releasableIndex);
    }
    batch.put(KEY, writer.toByteArray());
  }

  static StoreCut readFrom(StoreReader.View view) {
    byte[] value = view.get(KEY);
    if (value == null) {
      return EMPTY;
    }
    WireReader reader = new WireReader(value);
    int version =
        FormatVersions.requireSupported("a replica's store cut", reader.readByte(), FORMAT_VERSION);
    LogPosition position = LogPosition.readFrom(reader);
    return new StoreCut(
        position,
        reader.readVarint(),
        Membership.decode(reader.readSized()),
        version == 1 ? HistoryEpochs.INITIAL : HistoryEpochs.readFrom(reader),
        reader.hasRemaining() ? reader.readVarint() : position.index());
  }
}
