package dev.pawl.replication.quorum;

import dev.pawl.protocol.wire.WireReader;
import dev.pawl.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import java.util.stream.Stream;

/**
 * The nodes of a group.
 *
 * @param voters in the order in which they campaign
 * @param outgoingVoters the previous voters during joint consensus, otherwise empty
 * @param demoted former voters that were absent. They receive the log, and vote again once they
 *     have caught up
 * @param learners other nodes that receive the log and do not vote
 * @param version that of the target toward which this is a step
 */
public record Membership(
    List<Integer> voters,
    List<Integer> outgoingVoters,
    List<Integer> demoted,
    List<Integer> learners,
    long version) {
  /** The membership of a replica that has not received one yet. */
  public static final Membership EMPTY =
      new Membership(List.of(), List.of(), List.of(), List.of(), 0);

  public Membership {
    voters = List.copyOf(voters);
    outgoingVoters = List.copyOf(outgoingVoters);
    demoted = List.copyOf(demoted);
    learners = List.copyOf(learners);
  }

  public boolean isJoint() {
    return !outgoingVoters.isEmpty();
  }

  /** Returns whether {@code nodeId} votes in either half of this membership. */
  public boolean isVoter(int nodeId) {
    return voters.contains(nodeId) || outgoingVoters.contains(nodeId);
  }

  public boolean isVoterOfEachHalf(int nodeId) {
    return voters.contains(nodeId) && (!isJoint() || outgoingVoters.contains(nodeId));
  }

  /** Returns the voters of both halves, in order of preference. */
  public List<Integer> getAllVoters() {
    return isJoint()
        ? Stream.concat(voters.stream(), outgoingVoters.stream()).distinct().toList()
        : voters;
  }

  /** Returns the voters of both halves, then the demoted replicas and the learners. */
  public List<Integer> getAllMembers() {
    return Stream.of(getAllVoters(), demoted, learners).flatMap(List::stream).distinct().toList();
  }

  /** Returns whether {@code nodeId} is demoted, or its promotion has not ended yet. */
  public boolean awaitsPromotion(int nodeId) {
    return demoted.contains(nodeId)
        || (isJoint() && voters.contains(nodeId) && !outgoingVoters.contains(nodeId));
  }

  /** See {@link Electorate#getCriticalVoters}. */
  public List<Integer> getCriticalVoters() {
    return getElectorate().getCriticalVoters();
  }

  public Membership enterJointConsensus(List<Integer> newVoters, List<Integer> newDemoted) {
    return new Membership(newVoters, voters, newDemoted, learners, version);
  }

  public Membership leaveJointConsensus() {
    return new Membership(voters, List.of(), demoted, learners, version);
  }

  public Electorate getElectorate() {
    return new Electorate(voters, outgoingVoters, demoted, version);
  }

  /** Returns the highest value that a majority of each half has reached. */
  public long getQuorumValue(IntToLongFunction valueOfNode) {
    long value = getMajorityValue(voters, valueOfNode);
    return isJoint() ? Math.min(value, getMajorityValue(outgoingVoters, valueOfNode)) : value;
  }

  /** Returns whether a majority of each half satisfies {@code predicate}. */
  public boolean hasQuorum(IntPredicate predicate) {
    return hasMajority(voters, predicate) && (!isJoint() || hasMajority(outgoingVoters, predicate));
  }

  public static boolean hasMajority(List<Integer> nodeIds, IntPredicate predicate) {
    int count = 0;
    for (int i = 0; i < nodeIds.size(); i++) {
      count += predicate.test(nodeIds.get(i)) ? 1 : 0;
    }
    return count > nodeIds.size() / 2;
  }

  public byte[] encode() {
    WireWriter writer = new WireWriter();
    writeNodeIds(writer, voters);
    writeNodeIds(writer, outgoingVoters);
    writeNodeIds(writer, learners);
    writer.writeVarint(version);
    writeNodeIds(writer, demoted);
    return writer.toByteArray();
  }

  /** Format 1 ends after the version. */
  public static Membership decode(byte[] encoded) {
    WireReader reader = new WireReader(encoded);
    List<Integer> voters = readNodeIds(reader);
    List<Integer> outgoingVoters = readNodeIds(reader);
    List<Integer> learners = readNodeIds(reader);
    long version = reader.readVarint();
    List<Integer> demoted = reader.hasRemaining() ? readNodeIds(reader) : List.of();
    return new Membership(voters, outgoingVoters, demoted, learners, version);
  }

  public static void writeNodeIds(WireWriter writer, List<Integer> nodeIds) {
    writer.writeVarint(nodeIds.size());
    nodeIds.forEach(writer::writeVarint);
  }

  public static List<Integer> readNodeIds(WireReader reader) {
    List<Integer> nodeIds = new ArrayList<>();
    for (int remaining = reader.readCount(); remaining > 0; remaining--) {
      nodeIds.add(reader.readCount());
    }
    return nodeIds;
  }

  private static long getMajorityValue(List<Integer> nodeIds, IntToLongFunction valueOfNode) {
    long[] values = new long[nodeIds.size()];
    for (int i = 0; i < values.length; i++) {
      values[i] = valueOfNode.applyAsLong(nodeIds.get(i));
    }
    Arrays.sort(values);
    return values[(values.length - 1) / 2];
  }
}
