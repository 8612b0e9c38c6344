package dev.pawl.backup;

import dev.pawl.protocol.PartitionRequest.BackupPage;
import dev.pawl.protocol.PartitionRequest.CutHolder;
import dev.pawl.protocol.PartitionRequest.CutVersion;
import dev.pawl.protocol.PartitionRequest.HoldCut;
import dev.pawl.protocol.PartitionRequest.Pause;
import dev.pawl.protocol.PartitionRequest.PauseForwarding;
import dev.pawl.protocol.PartitionRequest.ReadCut;
import dev.pawl.protocol.PartitionRequest.ResumeForwarding;
import dev.pawl.protocol.PartitionRequest.TakeCut;
import dev.pawl.protocol.Request;
import dev.pawl.protocol.wire.Bytes;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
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

  static ClusterCut take(ClusterAccess cluster, long id) {
    List<Integer> partitions = cluster.listPartitions();
    List<CutHolder> holders;
    try {
      List<Pause> pauses = cluster.callPartitions(partitions, new PauseForwarding(id));
      holders =
          cluster.awaitAll(
              partitions.stream()
                  .map(
                      partition ->
                          cluster.call(partition, new TakeCut(id, pauses.get(partition - 1))))
                  .toList());
    } finally {
      cluster.callPartitions(partitions, new ResumeForwarding(id));
    }
    return new ClusterCut(cluster, id, holders);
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
