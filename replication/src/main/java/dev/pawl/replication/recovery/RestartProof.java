package dev.pawl.replication.recovery;

import dev.pawl.replication.quorum.Electorate;
import dev.pawl.replication.quorum.Lineage;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The confirmations of a replica that has started with its {@link Lineage}. The restart marker has
 * proven that its disk has all that it has confirmed <em>on this machine</em>. But it may have
 * recovered on another machine since, and peers that still know the lineage rule that out.
 *
 * <p>Such a recovery would have polled the voters. So one peer suffices, unless the membership has
 * changed without it. With this replica, the peers must therefore be a majority of every membership
 * that any of them has: no change has then committed without them.
 */
final class RestartProof {
  private final int nodeId;
  private final Electorate startElectorate;
  private final Map<Integer, Electorate> electoratesByPeerId = new HashMap<>();
  private long lastConfirmationNanos;

  RestartProof(int nodeId, Electorate startElectorate) {
    this.nodeId = nodeId;
    this.startElectorate = startElectorate;
  }

  Electorate getStartElectorate() {
    return startElectorate;
  }

  void addConfirmation(int peerId, Electorate peerElectorate, long nowNanos) {
    if (electoratesByPeerId.put(peerId, peerElectorate) == null) {
      lastConfirmationNanos = nowNanos;
    }
  }

  boolean hasConfirmationOf(int peerId) {
    return electoratesByPeerId.containsKey(peerId);
  }

  /** Returns when the last peer first confirmed. */
  long getLastConfirmationNanos() {
    return lastConfirmationNanos;
  }

  boolean isConfirmed(Electorate currentElectorate) {
    List<Electorate> electorates = new ArrayList<>(electoratesByPeerId.values());
    electorates.add(startElectorate);
    electorates.add(currentElectorate);
    List<Integer> countedIds =
        startElectorate.getVoters().stream()
            .filter(id -> id == nodeId || hasConfirmationOf(id))
            .filter(id -> electorates.stream().allMatch(it -> it.isVoterOfEachHalf(id)))
            .toList();
    return countedIds.contains(nodeId)
        && countedIds.size() > 1
        && electorates.stream().allMatch(it -> it.hasMajority(countedIds::contains));
  }
}
