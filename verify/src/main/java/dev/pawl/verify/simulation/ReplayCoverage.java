package dev.pawl.verify.simulation;

import dev.pawl.protocol.PartitionRequest.ReplayInstance;
import dev.pawl.replication.ReplicaStatus;
import dev.pawl.storage.GroupLog;
import dev.pawl.storage.LogEntry;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Checks that a replay in a healed, idle partition skips no callback whose inputs a voter holds. A
 * replay that fetched nothing from the followers would still match, on its shorter history.
 */
final class ReplayCoverage {
  private static final int REPLAYS_PER_PARTITION = 4;
  private static final long TIMEOUT_MILLIS = 60_000;

  /** Distinguishes a lack of inputs from an empty history, which has the same error code. */
  private static final String MISSING_INPUTS_TEXT = "no reachable replica";

  private record Position(long index, long term) {}

  private final Workload workload;
  private final Environment environment;
  private final Client client;
  private final List<String> gaps = new ArrayList<>();
  private int pendingCount;

  ReplayCoverage(Workload workload) {
    this.workload = workload;
    environment = workload.environment;
    client = workload.createClient();
  }

  /** History only expires here, so what is held after the replays was held during them. */
  void checkPartition(int partition) {
    Set<Position> missing = readPositions(partition, LogEntry.COMMAND_WITHOUT_INPUTS);
    gaps.clear();
    workload.topology.getInstances().stream()
        .filter(id -> workload.topology.getPartition(id) == partition)
        .limit(REPLAYS_PER_PARTITION)
        .forEach(
            id -> {
              pendingCount++;
              replayInstance(id);
              waitForPendingOperations("the replay of " + id);
            });
    missing.removeAll(readPositions(partition, LogEntry.COMMAND));
    Invariant.REPLAY_MATCHES.require(
        gaps.isEmpty() || !missing.isEmpty(),
        "the voters of partition %d hold the inputs of every retained entry, but %s",
        partition,
        gaps);
  }

  private void replayInstance(InstanceId id) {
    ReplayInstance request = new ReplayInstance(id.streamId(), id.module(), id.key());
    client.call(
        workload.topology.getPartition(id),
        request,
        replay -> {
          InstanceReader.requireMatch(id, replay);
          if (replay.skippedCount() > 0) {
            gaps.add("the replay of %s skipped %d callbacks".formatted(id, replay.skippedCount()));
          }
          pendingCount--;
        },
        failure -> {
          if (failure.message().contains(MISSING_INPUTS_TEXT)) {
            gaps.add("the replay of %s failed with %s".formatted(id, failure));
          }
          if (InstanceReader.isFinalReplayFailure(workload.cluster, request, failure)) {
            pendingCount--;
          } else {
            client.scheduleRetry(() -> replayInstance(id));
          }
        });
  }

  /** Returns the entries that some voter's history has with this {@code type}. */
  private Set<Position> readPositions(int partition, byte type) {
    Set<Position> positions = new HashSet<>();
    GroupLog.HistoryVisitor visitor =
        new GroupLog.HistoryVisitor() {
          @Override
          public boolean visit(LogEntry entry) {
            if (entry.type() == type) {
              positions.add(new Position(entry.index(), entry.term()));
            }
            return true;
          }

          @Override
          public void onDamage(String description) {
            // A replay cannot read past the damage either.
          }
        };
    for (int nodeId : awaitVoterIds(partition)) {
      GroupLog log = workload.cluster.getDurability().getLog(nodeId, partition);
      pendingCount++;
      log.readHistory(log.getLastIndex(), visitor, () -> pendingCount--);
    }
    waitForPendingOperations("a read of the history of partition " + partition);
    return positions;
  }

  private List<Integer> awaitVoterIds(int partition) {
    Invariant.PROGRESS.require(
        environment.runUntil(() -> findVoterIds(partition).isPresent(), TIMEOUT_MILLIS),
        "partition %d has no leader whose followers are all normal",
        partition);
    return findVoterIds(partition).orElseThrow();
  }

  private Optional<List<Integer>> findVoterIds(int partition) {
    return workload.cluster.getLeaderStatuses().stream()
        .filter(status -> status.groupId() == partition)
        .filter(status -> status.followers().stream().allMatch(ReplicaStatus.Follower::isNormal))
        .map(status -> status.membership().voters())
        .findFirst();
  }

  private void waitForPendingOperations(String description) {
    Invariant.PROGRESS.require(
        environment.runUntil(() -> pendingCount == 0, TIMEOUT_MILLIS),
        "%s has not ended after %d ms",
        description,
        TIMEOUT_MILLIS);
  }
}
