package dev.pawl.replication.log;

import dev.pawl.protocol.node.FormatVersions;
import dev.pawl.protocol.wire.WireReader;
import dev.pawl.protocol.wire.WireWriter;
import dev.pawl.replication.quorum.Lineage;
import dev.pawl.replication.quorum.LogPosition;
import dev.pawl.replication.quorum.Membership;
import dev.pawl.replication.snapshot.HistoryCopy;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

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
 * @param lineage present once the replica has been normal, from cluster version 4
 * @param isHistoryComplete whether a {@link HistoryCopy} has ended since the log's last reset, from
 *     cluster version 4. A gap at the start of the history then holds only what has expired, and no
 *     entry lacks inputs that a member has.
 */
public record HardState(
    long term,
    boolean hasLostData,
    List<Integer> initialVoters,
    long joinVersion,
    List<MembershipEntry> membershipEntries,
    @Nullable Lineage lineage,
    boolean isHistoryComplete) {
  /** Only a state with one of the last two fields has this version, which release 0.2.0 refuses. */
  private static final int FORMAT_VERSION = 3;

  record MembershipEntry(LogPosition position, Membership membership) {}

  public HardState withTerm(long term) {
    return new HardState(
        term,
        hasLostData,
        initialVoters,
        joinVersion,
        membershipEntries,
        lineage,
        isHistoryComplete);
  }

  HardState withLostDataFlag(boolean hasLostData) {
    return new HardState(
        term,
        hasLostData,
        initialVoters,
        joinVersion,
        membershipEntries,
        lineage,
        isHistoryComplete);
  }

  HardState withInitialVoters(List<Integer> initialVoters) {
    return new HardState(
        term,
        hasLostData,
        initialVoters,
        joinVersion,
        membershipEntries,
        lineage,
        isHistoryComplete);
  }

  HardState withJoinVersion(long joinVersion) {
    return new HardState(
        term,
        hasLostData,
        initialVoters,
        joinVersion,
        membershipEntries,
        lineage,
        isHistoryComplete);
  }

  HardState withMembershipEntries(List<MembershipEntry> membershipEntries) {
    return new HardState(
        term,
        hasLostData,
        initialVoters,
        joinVersion,
        membershipEntries,
        lineage,
        isHistoryComplete);
  }

  HardState withLineage(@Nullable Lineage lineage) {
    return new HardState(
        term,
        hasLostData,
        initialVoters,
        joinVersion,
        membershipEntries,
        lineage,
        isHistoryComplete);
  }

  HardState withHistoryComplete(boolean isHistoryComplete) {
    return new HardState(
        term,
        hasLostData,
        initialVoters,
        joinVersion,
        membershipEntries,
        lineage,
        isHistoryComplete);
  }

  byte[] encode() {
    int version = lineage == null && !isHistoryComplete ? 2 : FORMAT_VERSION;
    WireWriter writer = new WireWriter().writeByte(version).writeVarint(term);
    Membership.writeNodeIds(writer, initialVoters);
    writer.writeVarint(joinVersion).writeBoolean(hasLostData);
    LogPosition.ZERO.writeTo(writer); // Only release 0.2.0 uses this field.
    if (version == FORMAT_VERSION) {
      writer.writeBoolean(isHistoryComplete).writeBoolean(lineage != null);
    }
    if (lineage != null) {
      lineage.writeTo(writer);
    }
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
      return new HardState(0, true, List.of(), 0, List.of(), null, false);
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
    boolean isHistoryComplete = version == FORMAT_VERSION && reader.readBoolean();
    Lineage lineage =
        version == FORMAT_VERSION && reader.readBoolean() ? Lineage.readFrom(reader) : null;
    List<MembershipEntry> entries = new ArrayList<>();
    while (reader.hasRemaining()) {
      LogPosition position = LogPosition.readFrom(reader);
      entries.add(new MembershipEntry(position, Membership.decode(reader.readSized())));
    }
    return new HardState(
        term, hasLostData, initialVoters, joinVersion, entries, lineage, isHistoryComplete);
  }
}
