package dev.pawl.replication.quorum;

import dev.pawl.protocol.wire.WireReader;
import dev.pawl.protocol.wire.WireWriter;

/** The term and index of an entry, ordered as elections order logs. */
public record LogPosition(long term, long index) {
  public static final LogPosition ZERO = new LogPosition(0, 0);

  public boolean isBefore(LogPosition other) {
    return term != other.term ? term < other.term : index < other.index;
  }

  public void writeTo(WireWriter writer) {
    writer.writeVarint(term).writeVarint(index);
  }

  public static LogPosition readFrom(WireReader reader) {
    return new LogPosition(reader.readVarint(), reader.readVarint());
  }
}
