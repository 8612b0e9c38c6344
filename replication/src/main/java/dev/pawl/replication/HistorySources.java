package dev.pawl.replication;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** The replicas that a {@link HistoryCopy} asks in turn, and which of them it must wait for. */
final class HistorySources {
  /** The requests, one election timeout apart, after which a source counts as silent. */
  private static final int MAX_CONNECTED_ATTEMPT_COUNT = 30;

  private static final int MAX_DISCONNECTED_ATTEMPT_COUNT = 2;
  private static final int INPUT_COPY_COUNT = 2;

  /** A move waits for its copy, and blocks the repair of the group's other replicas meanwhile. */
  private static final long MOVE_TIMEOUT_NANOS = Duration.ofMinutes(1).toNanos();

  private final Group group;
  private final List<Integer> sourceIds = new ArrayList<>();
  private final Set<Integer> silentIds = new HashSet<>();

  /** The sources that lack the current chunk's successor, but may still get it. */
  private final Set<Integer> behindIds = new HashSet<>();

  private int sourceIndex;
  private int attemptCount;

  HistorySources(Group group) {
    this.group = group;
    startChunk();
  }

  /** Returns whether some source has not been asked for the current chunk. */
  boolean hasCurrent() {
    return sourceIndex < sourceIds.size();
  }

  int getCurrentId() {
    return sourceIds.get(sourceIndex);
  }

  void startChunk() {
    behindIds.clear();
    moveTo(0);
  }

  /** A replica that has left the group gets no more entries, and never ends a recovery. */
  void onResponse(boolean isBehind) {
    if (isBehind && group.log.getMembership().getAllMembers().contains(getCurrentId())) {
      behindIds.add(getCurrentId());
    }
    moveTo(sourceIndex + 1);
  }

  void onTimeout() {
    Peer source = group.host.peers.get(getCurrentId());
    boolean mayAnswer =
        source.isConnected
            && !source.hasHistoryTimedOut
            && source.syncDelayNanos < group.host.maxStallNanos;
    if (++attemptCount
        >= (mayAnswer ? MAX_CONNECTED_ATTEMPT_COUNT : MAX_DISCONNECTED_ATTEMPT_COUNT)) {
      source.hasHistoryTimedOut |= mayAnswer;
      source.markHistoryMissing(group.host.getNowNanos());
      silentIds.add(getCurrentId());
      moveTo(sourceIndex + 1);
    }
  }

  boolean isSilent(int sourceId) {
    return silentIds.contains(sourceId);
  }

  /** Ignores a source that a move has removed, since no copy waits for it. */
  boolean hasSilentHolder() {
    return getHolderIds().stream().anyMatch(silentIds::contains);
  }

  List<Integer> getMissingIds() {
    return sourceIds.stream()
        .filter(id -> silentIds.contains(id) || behindIds.contains(id))
        .toList();
  }

  /**
   * Returns whether the missing sources may have history that the others lack. Two voters store
   * each input, so one of three may be missing, but neither peer of a replica that is rebuilt.
   */
  boolean isWaitRequired() {
    Set<Integer> holderIds = getHolderIds();
    boolean isMoving = !holderIds.equals(Set.copyOf(group.log.getMembership().getAllMembers()));
    holderIds.remove(group.host.nodeId);
    List<Integer> missingIds = getMissingIds().stream().filter(holderIds::contains).toList();
    if (group.id == ReplicaHost.CATALOG_GROUP_ID
        || missingIds.size() <= Math.max(0, holderIds.size() - INPUT_COPY_COUNT)) {
      return false;
    }
    boolean isIsolated = silentIds.size() == sourceIds.size();
    return !isMoving || isIsolated || missingIds.stream().anyMatch(this::isWithinMoveTimeout);
  }

  /** Returns a new set of the replicas that must have the history, which may include this one. */
  private Set<Integer> getHolderIds() {
    List<Integer> settledIds = group.demotionRules.getSettledVoters();
    return new HashSet<>(
        settledIds.isEmpty() ? group.log.getMembership().getAllMembers() : settledIds);
  }

  private boolean isWithinMoveTimeout(int sourceId) {
    Long missingSinceNanos = group.host.peers.get(sourceId).historyMissingSinceNanos;
    return missingSinceNanos == null
        || group.host.getNowNanos() - missingSinceNanos < MOVE_TIMEOUT_NANOS;
  }

  /** A move may add a source at any time. The one that it replaces is among the settled voters. */
  private void addNewSources() {
    Set<Integer> knownIds = Set.copyOf(sourceIds);
    Stream.concat(
            group.log.getMembership().getAllMembers().stream(),
            group.demotionRules.getSettledVoters().stream())
        .distinct()
        .filter(id -> id != group.host.nodeId && !knownIds.contains(id))
        .forEach(sourceIds::add);
  }

  private void moveTo(int firstIndex) {
    addNewSources();
    attemptCount = 0;
    sourceIndex = firstIndex;
    while (hasCurrent() && silentIds.contains(getCurrentId())) {
      sourceIndex++;
    }
  }
}
