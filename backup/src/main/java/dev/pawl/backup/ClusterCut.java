package dev.pawl.backup;

import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.PartitionRequest.BackupPage;
import dev.pawl.protocol.PartitionRequest.CutHolder;
import dev.pawl.protocol.PartitionRequest.CutVersion;
import dev.pawl.protocol.PartitionRequest.GetHistoryEpoch;
import dev.pawl.protocol.PartitionRequest.HoldCut;
import dev.pawl.protocol.PartitionRequest.Pause;
import dev.pawl.protocol.PartitionRequest.PauseForwarding;
import dev.pawl.protocol.PartitionRequest.ReadCut;
import dev.pawl.protocol.PartitionRequest.ResumeForwarding;
import dev.pawl.protocol.PartitionRequest.TakeCut;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.Request;
import dev.pawl.protocol.wire.Bytes;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One cut of each partition, which the cluster holds until this is closed. All are taken while
 * every partition's forwarding is paused. So a forwarded message is in its sender's outbox, or
 * applied at its destination, or both, and none is applied whose sender's callback is missing.
 */
final class ClusterCut implements AutoCloseable {
  private static final Duration RENEWAL_INTERVAL = Duration.ofSeconds(15);

  private final ClusterAccess cluster;
  private final long id;
  private final List<CutHolder> holders;
  private final Runnable stopRenewals;

  private ClusterCut(ClusterAccess cluster, long id, List<CutHolder> holders) {
    this.cluster = cluster;
    this.id = id;
    this.holders = holders;
    stopRenewals = cluster.repeatTask(RENEWAL_INTERVAL, () -> holdCuts(true));
  }

  /**
   * Gives up once a partition leaves a ping unanswered for {@code pingTimeout}, since all others
   * forward nothing while this waits.
   */
  static ClusterCut take(ClusterAccess cluster, long id, Duration pingTimeout) {
    List<Integer> partitions = cluster.listPartitions();
    List<CompletableFuture<Pause>> pauseCalls =
        partitions.stream().map(it -> cluster.call(it, new PauseForwarding(id))).toList();
    List<CutHolder> holders;
    try {
      List<Pause> pauses = awaitWhileResponsive(cluster, pauseCalls, pingTimeout);
      holders =
          awaitWhileResponsive(
              cluster,
              partitions.stream()
                  .map(it -> cluster.call(it, new TakeCut(id, pauses.get(it - 1))))
                  .toList(),
              pingTimeout);
    } finally {
      // A resumption that overtook its pause would leave that in force.
      cluster.awaitAll(
          partitions.stream()
              .map(
                  it ->
                      pauseCalls
                          .get(it - 1)
                          .handle((_, _) -> new ResumeForwarding(id))
                          .thenCompose(request -> cluster.call(it, request)))
              .toList());
    }
    return new ClusterCut(cluster, id, holders);
  }

  /** Waits for a call to each partition, however long it takes, until one fails or is silent. */
  private static <R> List<R> awaitWhileResponsive(
      ClusterAccess cluster, List<CompletableFuture<R>> calls, Duration pingTimeout) {
    CompletableFuture<?> outcome = CompletableFuture.allOf(calls.toArray(CompletableFuture[]::new));
    for (CompletableFuture<R> call : calls) {
      var _ = call.handle((_, error) -> error != null && outcome.completeExceptionally(error));
    }
    Map<Integer, CompletableFuture<?>> pingsByPartition = new HashMap<>();
    Runnable stopPings =
        cluster.repeatTask(
            pingTimeout,
            () -> {
              for (int partition = 1; partition <= calls.size(); partition++) {
                CompletableFuture<?> ping = pingsByPartition.get(partition);
                if (calls.get(partition - 1).isDone()) {
                  continue;
                }
                if (ping == null || ping.state() == Future.State.SUCCESS) {
                  pingsByPartition.put(partition, cluster.call(partition, new GetHistoryEpoch()));
                } else {
                  outcome.completeExceptionally(
                      new PawlException(
                          ErrorCode.UNAVAILABLE,
                          "partition %d did not answer within %d ms during the cut"
                              .formatted(partition, pingTimeout.toMillis())));
                }
              }
            });
    try {
      cluster.await(outcome);
    } finally {
      stopPings.run();
    }
    return calls.stream().map(CompletableFuture::resultNow).toList();
  }

  /** Returns the partitions that the cluster had when the cut began. */
  List<Integer> listPartitions() {
    return IntStream.rangeClosed(1, holders.size()).boxed().toList();
  }

  long getUnusedEpoch() {
    return holders.stream().mapToLong(CutHolder::unusedEpoch).max().orElseThrow();
  }

  long getRecordedMillis() {
    return holders.stream().mapToLong(CutHolder::recordedMillis).max().orElseThrow();
  }

  List<Long> listPausePositions() {
    return holders.stream().map(CutHolder::pausePosition).toList();
  }

  @Nullable CutVersion findVersion(int partition) {
    return holders.get(partition - 1).version();
  }

  /** Passes the encoded items of a partition to {@code consumer}, and then releases its cut. */
  void readPartition(int partition, Consumer<byte[]> consumer) {
    BackupPage page = cluster.await(callHolder(partition, new ReadCut(id, Bytes.EMPTY)));
    while (page.nextPageToken().length > 0) {
      CompletableFuture<BackupPage> nextPage =
          callHolder(partition, new ReadCut(id, page.nextPageToken()));
      consumer.accept(page.items());
      page = cluster.await(nextPage);
    }
    var _ = callHolder(partition, new HoldCut(id, false));
    consumer.accept(page.items());
  }

  /** A lost renewal fails a later read, and a cut whose release is lost expires. */
  private void holdCuts(boolean isNeeded) {
    for (int partition : listPartitions()) {
      var _ = callHolder(partition, new HoldCut(id, isNeeded));
    }
  }

  private <R extends Record> CompletableFuture<R> callHolder(int partition, Request<R> request) {
    return cluster.callReplica(holders.get(partition - 1).nodeId(), partition, request);
  }

  @Override
  public void close() {
    stopRenewals.run();
    holdCuts(false);
  }
}
