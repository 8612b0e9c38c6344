package dev.pawl.replication;

import dev.pawl.protocol.WireReader;
import dev.pawl.protocol.WireWriter;
import java.util.List;

/** The voters of both halves of a candidate's or leader's {@link Membership}, and its version. */
record Electorate(List<Integer> voters, long version) {
  void writeTo(WireWriter writer) {
    Membership.writeNodeIds(writer, voters);
    writer.writeVarint(version);
  }

  static Electorate readFrom(WireReader reader) {
    return new Electorate(Membership.readNodeIds(reader), reader.readVarint());
  }
}
