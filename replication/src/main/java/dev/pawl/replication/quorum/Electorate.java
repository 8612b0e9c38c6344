package dev.pawl.replication.quorum;

import dev.pawl.protocol.wire.WireReader;
import dev.pawl.protocol.wire.WireWriter;
import dev.pawl.replication.election.Takeover;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.Stream;

/** A candidate's or leader's {@link Membership}, without its learners. */
public record Electorate(
    List<Integer> incomingVoters,
    List<Integer> outgoingVoters,
    List<Integer> demoted,
    long version) {
  /** So many voters commit on four, so any five hold each entry even after two lost disks. */
  private static final int VOTER_COUNT_WITH_SPARE = 6;

  /** Returns the voters of both halves, in order of preference. */
  public List<Integer> getVoters() {
    return Stream.concat(incomingVoters.stream(), outgoingVoters.stream()).distinct().toList();
  }

  /** Returns the voters of both halves, then the demoted replicas. */
  public List<Integer> getReplicas() {
    return Stream.concat(getVoters().stream(), demoted.stream()).distinct().toList();
  }

  /**
   * Returns the voters of each half that a demotion has left with an even size. The loss of half of
   * them stops the group, although most replicas may be up.
   */
  public List<Integer> getCriticalVoters() {
    int replicaCount = getReplicas().size();
    return getHalves()
        .filter(half -> half.size() % 2 == 0 && half.size() < replicaCount)
        .flatMap(List::stream)
        .distinct()
        .toList();
  }

  /** Returns whether the vote of {@code nodeId} can count, as a voter's or a demoted replica's. */
  public boolean isReplica(int nodeId) {
    return isVoter(nodeId) || demoted.contains(nodeId);
  }

  public boolean isVoter(int nodeId) {
    return incomingVoters.contains(nodeId) || outgoingVoters.contains(nodeId);
  }

  /**
   * Returns whether a {@link Takeover} may have ended this membership without one of its voters.
   */
  public boolean hasHalfOfTwoVoters() {
    return getHalves().anyMatch(half -> half.size() == 2);
  }

  public boolean isVoterOfEachHalf(int nodeId) {
    return getHalves().allMatch(half -> half.contains(nodeId));
  }

  /** Returns whether the voters that satisfy {@code predicate} are a majority of each half. */
  public boolean hasMajority(IntPredicate predicate) {
    return getHalves().allMatch(half -> Membership.hasMajority(half, predicate));
  }

  /** Returns whether every majority of either half has a voter that satisfies {@code predicate}. */
  public boolean intersectsEveryMajority(IntPredicate predicate) {
    return getHalves().noneMatch(half -> Membership.hasMajority(half, predicate.negate()));
  }

  /** Returns whether {@code predicate} holds for every voter of each half, or for five of six. */
  public boolean hasRestartQuorum(IntPredicate predicate) {
    return getHalves()
        .allMatch(
            half ->
                half.stream().filter(id -> !predicate.test(id)).count()
                    <= (half.size() == VOTER_COUNT_WITH_SPARE ? 1 : 0));
  }

  /** Returns whether there are six replicas, and {@code predicate} holds for five. */
  public boolean lacksOnlySpareReplica(IntPredicate predicate) {
    List<Integer> replicaIds = getReplicas();
    return replicaIds.size() == VOTER_COUNT_WITH_SPARE
        && replicaIds.stream().filter(id -> !predicate.test(id)).count() == 1;
  }

  /** Returns the voters of which a restart quorum may lack one. */
  public List<Integer> getSpareVoters() {
    return getVoters().stream().filter(id -> hasRestartQuorum(other -> other != id)).toList();
  }

  /** Returns the most voters that cannot be a majority of either half. */
  public int getMaxMinorityCount() {
    return getHalves().mapToInt(half -> half.size() / 2).min().orElse(0);
  }

  public void writeTo(WireWriter writer) {
    Membership.writeNodeIds(writer, incomingVoters);
    Membership.writeNodeIds(writer, outgoingVoters);
    Membership.writeNodeIds(writer, demoted);
    writer.writeVarint(version);
  }

  public static Electorate readFrom(WireReader reader) {
    return new Electorate(
        Membership.readNodeIds(reader),
        Membership.readNodeIds(reader),
        Membership.readNodeIds(reader),
        reader.readVarint());
  }

  private Stream<List<Integer>> getHalves() {
    return outgoingVoters.isEmpty()
        ? Stream.of(incomingVoters)
        : Stream.of(incomingVoters, outgoingVoters);
  }
}
