package dev.pawl.replication;

import dev.pawl.protocol.WireReader;
import dev.pawl.protocol.WireWriter;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.Stream;

/** The two halves of a candidate's or leader's {@link Membership}, and its version. */
record Electorate(List<Integer> incomingVoters, List<Integer> outgoingVoters, long version) {
  /** Returns the voters of both halves, in order of preference. */
  List<Integer> getVoters() {
    return Stream.concat(incomingVoters.stream(), outgoingVoters.stream()).distinct().toList();
  }

  boolean isVoter(int nodeId) {
    return incomingVoters.contains(nodeId) || outgoingVoters.contains(nodeId);
  }

  /** Returns whether the voters that satisfy {@code predicate} are a majority of each half. */
  boolean hasMajority(IntPredicate predicate) {
    return getHalves().allMatch(half -> Membership.hasMajority(half, predicate));
  }

  /** Returns whether every majority of either half has a voter that satisfies {@code predicate}. */
  boolean intersectsEveryMajority(IntPredicate predicate) {
    return getHalves().noneMatch(half -> Membership.hasMajority(half, predicate.negate()));
  }

  /** Returns the most voters that cannot be a majority of either half. */
  int getMaxMinorityCount() {
    return getHalves().mapToInt(half -> half.size() / 2).min().orElse(0);
  }

  void writeTo(WireWriter writer) {
    Membership.writeNodeIds(writer, incomingVoters);
    Membership.writeNodeIds(writer, outgoingVoters);
    writer.writeVarint(version);
  }

  static Electorate readFrom(WireReader reader) {
    return new Electorate(
        Membership.readNodeIds(reader), Membership.readNodeIds(reader), reader.readVarint());
  }

  private Stream<List<Integer>> getHalves() {
    return outgoingVoters.isEmpty()
        ? Stream.of(incomingVoters)
        : Stream.of(incomingVoters, outgoingVoters);
  }
}
