package dev.pawl.replication;

import dev.pawl.protocol.FormatVersions;
import dev.pawl.protocol.WireReader;
import dev.pawl.protocol.WireWriter;
import java.util.ArrayList;
import java.util.List;

/**
 * A replica's small durable state. The vote is not part of it: after a restart, a replica never
 * votes in a term that it may have seen before.
 *
 * @param hasLostData the lost-data flag: the replica opened with no hard state, and has not caught
 *     up since. It cannot know whether it had data before, so a joining replica is flagged too.
 * @param initialVoters the voters with which a group with an empty log may start, or empty
 * @param joinVersion the membership version for which this replica was created empty
 * @param membershipEntries the recent membership entries, so that a restart need not read the log
 *     for them. Each is saved before it is appended, so some may not be in the log.
 */
record HardState(
    long term,
    boolean hasLostData,
    List<Integer> initialVoters,
    long joinVersion,
    List<MembershipEntry> membershipEntries) {
  private static final int FORMAT_VERSION = 2;

  record MembershipEntry(LogPosition position, Membership membership) {}

  HardState withTerm(long term) {
    return new HardState(term, hasLostData, initialVoters, joinVersion, membershipEntries);
  }

  HardState withLostDataFlag(boolean hasLostData) {
    return new HardState(term, hasLostData, initialVoters, joinVersion, membershipEntries);
  }

  HardState withInitialVoters(List<Integer> initialVoters) {
    return new HardState(term, hasLostData, initialVoters, joinVersion, membershipEntries);
  }

  HardState withJoinVersion(long joinVersion) {
    return new HardState(term, hasLostData, initialVoters, joinVersion, membershipEntries);
  }

  HardState withMembershipEntries(List<MembershipEntry> membershipEntries) {
    return new HardState(term, hasLostData, initialVoters, joinVersion, membershipEntries);
  }

  byte[] encode() {
    WireWriter writer = new WireWriter().writeByte(FORMAT_VERSION).writeVarint(term);
    Membership.writeNodeIds(writer, initialVoters);
    writer.writeVarint(joinVersion).writeBoolean(hasLostData);
    LogPosition.ZERO.writeTo(writer); // Only release 0.2.0 uses this field.
    for (MembershipEntry entry : membershipEntries) {
      entry.position().writeTo(writer);
      writer.writeSized(entry.membership().encode());
    }
    return writer.toByteArray();
  }

  /**
   * Version 1 has no flag. There, a replica counts as flagged if it has neither an entry nor
   * initial voters.
   */
  static HardState decode(byte[] encoded, boolean isLogEmpty) {
    if (encoded.length == 0) {
      return new HardState(0, true, List.of(), 0, List.of());
    }
    WireReader reader = new WireReader(encoded);
    int version =
        FormatVersions.requireSupported(
            "a replica's hard state", reader.readByte(), FORMAT_VERSION);
    long term = reader.readVarint();
    List<Integer> initialVoters = Membership.readNodeIds(reader);
    long joinVersion = reader.readVarint();
    boolean hasLostData =
        version == 1 ? isLogEmpty && initialVoters.isEmpty() : reader.readBoolean();
    if (version > 1) {
      var _ = LogPosition.readFrom(reader);
    }
    List<MembershipEntry> entries = new ArrayList<>();
    while (reader.hasRemaining()) {
      LogPosition position = LogPosition.readFrom(reader);
      entries.add(new MembershipEntry(position, Membership.decode(reader.readSized())));
    }
    return new HardState(term, hasLostData, initialVoters, joinVersion, entries);
  }
}
