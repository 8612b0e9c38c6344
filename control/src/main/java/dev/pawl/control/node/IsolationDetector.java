package dev.pawl.control.node;

import dev.pawl.control.catalog.Assignment;
import dev.pawl.control.catalog.Catalog;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Notices that this node may be missing a revocation. Control loop only.
 *
 * <p>A revocation succeeds only once every group has committed it. So a node that hears a majority
 * of any group hears a node that announces the new version.
 */
final class IsolationDetector {
  static final long TIMEOUT_MILLIS = 10_000;

  private final int nodeId;
  private final Map<Integer, Long> contactMillisByNodeId = new HashMap<>();

  /** Counted in ticks, so that a pause of this node does not make every other look silent. */
  private long elapsedMillis;

  private long leaderContactMillis;

  IsolationDetector(int nodeId) {
    this.nodeId = nodeId;
  }

  void onContact(int peerId) {
    contactMillisByNodeId.put(peerId, elapsedMillis);
  }

  void onTick(long intervalMillis, boolean hearsCatalogLeader) {
    elapsedMillis += intervalMillis;
    if (hearsCatalogLeader) {
      leaderContactMillis = elapsedMillis;
    }
    contactMillisByNodeId.values().removeIf(this::isOutdated);
  }

  boolean isIsolated(Catalog catalog) {
    return isOutdated(leaderContactMillis)
        && catalog.getAssignments().stream().noneMatch(this::hearsGroup);
  }

  private boolean hearsGroup(Assignment group) {
    return hearsMajority(group.settled()) || hearsMajority(group.target());
  }

  private boolean hearsMajority(List<Integer> voterIds) {
    long heardCount =
        voterIds.stream()
            .filter(id -> id == nodeId || contactMillisByNodeId.containsKey(id))
            .count();
    return heardCount > voterIds.size() / 2;
  }

  private boolean isOutdated(long contactMillis) {
    return elapsedMillis - contactMillis >= TIMEOUT_MILLIS;
  }
}
