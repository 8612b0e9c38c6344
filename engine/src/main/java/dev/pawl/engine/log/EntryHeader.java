package dev.pawl.engine.log;

import dev.pawl.protocol.wire.WireReader;
import dev.pawl.protocol.wire.WireWriter;

/**
 * What holds for all records of an entry.
 *
 * @param startPosition the partition's position before the entry
 * @param timeMillis since the Unix epoch
 * @param elapsedMillis advances with the leaders' monotonic clocks
 * @param revision of the catalog that the records were made with
 */
public record EntryHeader(long startPosition, long timeMillis, long elapsedMillis, long revision) {
  static EntryHeader readFrom(WireReader reader) {
    return new EntryHeader(
        reader.readVarint(), reader.readVarint(), reader.readVarint(), reader.readVarint());
  }

  void writeTo(WireWriter writer) {
    writer.writeVarint(startPosition).writeVarint(timeMillis);
    writer.writeVarint(elapsedMillis).writeVarint(revision);
  }
}
