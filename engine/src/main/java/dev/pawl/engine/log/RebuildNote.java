package dev.pawl.engine.log;

import dev.pawl.engine.log.HistoryEvent.Location;
import dev.pawl.protocol.wire.WireReader;
import dev.pawl.protocol.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * The inputs that a rebuild's result covers. A later rebuild that discards the result must cover
 * them too.
 *
 * <pre>
 * | entry index, or 0 | record index | removed count | each hash u64 |
 * </pre>
 *
 * @param firstLocation that of the first event after its starting state, or null if it had none
 * @param resolvedTrapHashes a hash of each input that had trapped, and that has taken effect only
 *     through this rebuild
 * @param removedDeadLetterCount how many of those still had a dead letter
 */
@SuppressWarnings("ArrayRecordComponent")
public record RebuildNote(
    @Nullable Location firstLocation, long[] resolvedTrapHashes, int removedDeadLetterCount) {
  public byte[] encode() {
    WireWriter writer = new WireWriter();
    writer.writeVarint(firstLocation == null ? 0 : firstLocation.entryIndex());
    writer.writeVarint(firstLocation == null ? 0 : firstLocation.recordIndex());
    writer.writeVarint(removedDeadLetterCount);
    for (long hash : resolvedTrapHashes) {
      writer.writeLong(hash);
    }
    return writer.toByteArray();
  }

  static RebuildNote decode(byte[] encoded) {
    WireReader reader = new WireReader(encoded);
    Location location = new Location(reader.readVarint(), reader.readCount());
    int removedCount = reader.readCount();
    long[] hashes = new long[reader.getRemaining() / Long.BYTES];
    for (int index = 0; index < hashes.length; index++) {
      hashes[index] = reader.readLong();
    }
    return new RebuildNote(location.entryIndex() == 0 ? null : location, hashes, removedCount);
  }
}
