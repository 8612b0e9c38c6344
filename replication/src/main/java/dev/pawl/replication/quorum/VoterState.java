package dev.pawl.replication.quorum;

import dev.pawl.protocol.wire.WireReader;
import dev.pawl.protocol.wire.WireWriter;
import dev.pawl.replication.log.HardState;

/**
 * What a replica says of itself in a vote, or in an answer to a term poll.
 *
 * @param hasLostData see {@link HardState#hasLostData}
 * @param isEmpty whether its log has never had an entry
 * @param isBootstrapped whether it has been told that the group may start with an empty log
 * @param overrideEpoch that of the operator's override in force for it, or 0
 */
public record VoterState(
    boolean isNormal,
    boolean hasLostData,
    boolean isEmpty,
    boolean isBootstrapped,
    long overrideEpoch) {

  /** Returns whether, for all that the replica knows, the group has never started. */
  public boolean isUnstarted() {
    return isEmpty && isBootstrapped;
  }

  public void writeTo(WireWriter writer) {
    writer.writeBoolean(isNormal).writeBoolean(hasLostData);
    writer.writeBoolean(isEmpty).writeBoolean(isBootstrapped).writeVarint(overrideEpoch);
  }

  public static VoterState readFrom(WireReader reader) {
    return new VoterState(
        reader.readBoolean(),
        reader.readBoolean(),
        reader.readBoolean(),
        reader.readBoolean(),
        reader.readVarint());
  }
}
