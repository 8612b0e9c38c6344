package dev.pawl.verify.simulation.workload;

import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.PartitionRequest.ReplayInstance;
import dev.pawl.replication.ReplicaStatus;
import dev.pawl.storage.GroupLog;
import dev.pawl.storage.LogEntry;
import dev.pawl.verify.simulation.cluster.Cluster;
import dev.pawl.verify.simulation.cluster.Environment;
import dev.pawl.verify.simulation.cluster.Invariant;
import dev.pawl.verify.simulation.cluster.Routings;
import dev.pawl.verify.simulation.cluster.TenantHistoryMonitor;
import dev.pawl.verify.simulation.driver.Client;
import dev.pawl.verify.simulation.model.InstanceId;
import dev.pawl.verify.simulation.model.Topology;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Checks that a replay in a healed, idle partition matches, and that the voters' logs explain every
 * failure.
 */
public final class ReplayCoverage {
  private static final long TIMEOUT_MILLIS = 60_000;
  private static final int PAGED_REPLAY_COUNT = 6;

  /** Exceeds the time after which a leader ends a page of a replay. */
  private static final long DISK_HANG_MILLIS = 300;

  /** Distinguishes a lack of inputs from an empty history, which has the same error code. */
  private static final String MISSING_INPUTS_TEXT = "no reachable replica";

  private final Environment environment;
  private final Cluster cluster;
  private final Routings routings;
  private final Client client;
  private @Nullable Failure finalFailure;
  private boolean hasGap;
  private int pendingCount;

  public ReplayCoverage(Environment environment, Cluster cluster) {
    this.environment = environment;
    this.cluster = cluster;
    routings = cluster.getRoutings();
    client = new Client(environment, cluster);
    client.setMinTimeoutMillis(TIMEOUT_MILLIS);
  }

  /** History only expires here, so what is held after the replay was held during it. */
  public void checkReplay(ReplayInstance request, boolean mayBeAbsent) {
    int partition = routings.getPartition(request.streamId(), request.key());
    pendingCount++;
    replayInstance(partition, request);
    waitForPendingOperations(request.toString());
    Failure failure = finalFailure;
    Invariant.REPLAY_MATCHES.require(!hasGap, "%s skipped callbacks for lack of inputs", request);
    if (failure != null && failure.code() == ErrorCode.HISTORY_EXPIRED) {
      Invariant.REPLAY_MATCHES.require(
          !readHistories(partition).stream().allMatch(ReplayCoverage::startsAtFirstIndex),
          "%s failed with %s, but every voter holds its whole history",
          request,
          failure);
    } else if (failure != null && failure.code() == ErrorCode.NOT_FOUND) {
      Invariant.REPLAY_MATCHES.require(mayBeAbsent, "%s failed with %s", request, failure);
    }
  }

  /** Checks what each voter would give the replays and rebuilds of each tenant. */
  public void checkTenantHistories(int partition) {
    TenantHistoryMonitor monitor = cluster.getDurability().getTenantHistory();
    for (int nodeId : awaitVoterIds(partition)) {
      GroupLog log = cluster.getDurability().getLog(nodeId, partition);
      for (int tenantId : monitor.getTenantIds()) {
        pendingCount++;
        monitor.checkHistory(nodeId, partition, tenantId, log, () -> pendingCount--);
      }
    }
    waitForPendingOperations("a read of the tenants' history of partition " + partition);
  }

  /** Hangs the disks under some replays, which are otherwise too short for a second page. */
  public void checkPagedReplays(Topology topology) {
    for (int count = 0; count < PAGED_REPLAY_COUNT; count++) {
      InstanceId id = topology.drawInstance(environment);
      pendingCount++;
      replayInstance(
          topology.getPartition(id), new ReplayInstance(id.streamId(), id.module(), id.key()));
    }
    cluster.getMachines().forEach(machine -> machine.getDisk().setHung(true));
    environment.runFor(DISK_HANG_MILLIS);
    cluster.getMachines().forEach(machine -> machine.getDisk().setHung(false));
    waitForPendingOperations("a paged replay");
  }

  private void replayInstance(int partition, ReplayInstance request) {
    new ReplayCall(
            environment,
            client,
            partition,
            replay -> {
              InstanceReader.requireMatch(
                  new InstanceId(request.streamId(), request.module(), request.key()), replay);
              finalFailure = null;
              hasGap = replay.skippedCount() > 0;
              pendingCount--;
            },
            failure -> {
              if (InstanceReader.isFinalReplayFailure(cluster, request, failure)) {
                finalFailure = failure;
                hasGap = failure.message().contains(MISSING_INPUTS_TEXT);
                pendingCount--;
              } else {
                client.scheduleRetry(() -> replayInstance(partition, request));
              }
            })
        .startReplay(request);
  }

  private static boolean startsAtFirstIndex(List<LogEntry> history) {
    return !history.isEmpty() && history.getLast().index() == 1;
  }

  /** Returns each voter's retained entries, newest first. */
  private List<List<LogEntry>> readHistories(int partition) {
    List<List<LogEntry>> histories = new ArrayList<>();
    for (int nodeId : awaitVoterIds(partition)) {
      List<LogEntry> history = new ArrayList<>();
      histories.add(history);
      GroupLog.HistoryVisitor visitor =
          new GroupLog.HistoryVisitor() {
            @Override
            public boolean visit(LogEntry entry) {
              history.add(entry);
              return true;
            }

            @Override
            public void onDamage(String description) {
              // A replay cannot read past the damage either.
            }
          };
      GroupLog log = cluster.getDurability().getLog(nodeId, partition);
      pendingCount++;
      log.readHistory(log.getLastIndex(), visitor, () -> pendingCount--);
    }
    waitForPendingOperations("a read of the history of partition " + partition);
    return histories;
  }

  private List<Integer> awaitVoterIds(int partition) {
    Invariant.PROGRESS.require(
        environment.runUntil(() -> findVoterIds(partition).isPresent(), TIMEOUT_MILLIS),
        "partition %d has no leader whose followers are all normal",
        partition);
    return findVoterIds(partition).orElseThrow();
  }

  private Optional<List<Integer>> findVoterIds(int partition) {
    return cluster.getLeaderStatuses().stream()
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
