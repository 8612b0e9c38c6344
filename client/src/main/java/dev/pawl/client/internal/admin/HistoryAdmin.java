package dev.pawl.client.internal.admin;

import static java.util.Objects.requireNonNull;

import dev.pawl.client.internal.transport.ClusterClient;
import dev.pawl.client.internal.transport.Futures;
import dev.pawl.protocol.PartitionRequest.BacktestCounts;
import dev.pawl.protocol.PartitionRequest.BacktestFinding;
import dev.pawl.protocol.PartitionRequest.BacktestModule;
import dev.pawl.protocol.PartitionRequest.BacktestPage;
import dev.pawl.protocol.PartitionRequest.CandidateCode;
import dev.pawl.protocol.PartitionRequest.ModuleId;
import dev.pawl.protocol.PartitionRequest.Replay;
import dev.pawl.protocol.PartitionRequest.ReplayInstance;
import dev.pawl.protocol.wire.Bytes;
import java.time.Instant;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Executes the recorded history of instances again. */
public record HistoryAdmin(ClusterClient client, NameResolver names) {
  private static final int BACKTESTED_PARTITION_CONCURRENCY = 16;

  /** Returns 0 for null. Every history starts after 1970, so an earlier time counts as that. */
  public static long toSinceMillis(@Nullable Instant since) {
    return since == null ? 0 : since.isBefore(Instant.ofEpochMilli(1)) ? 1 : since.toEpochMilli();
  }

  /** Takes the pages as they arrive, since partitions that wait for memory answer late. */
  public BacktestCounts backtestModule(
      ModuleId target,
      String module,
      CandidateCode code,
      Instant since,
      Consumer<BacktestFinding> action) {
    code.checkSizes();
    BacktestModule request =
        new BacktestModule(
            target.streamId(),
            module,
            target.moduleId(),
            toSinceMillis(since),
            ThreadLocalRandom.current().nextLong(),
            null,
            Bytes.EMPTY);
    Iterator<Integer> unread = client.listPartitions(target.streamId()).iterator();
    Map<Integer, CompletableFuture<BacktestPage>> pagesByPartition = new LinkedHashMap<>();
    BacktestCounts counts = BacktestCounts.ZERO;
    while (unread.hasNext() || !pagesByPartition.isEmpty()) {
      while (unread.hasNext() && pagesByPartition.size() < BACKTESTED_PARTITION_CONCURRENCY) {
        pagesByPartition.computeIfAbsent(
            unread.next(), partition -> client.call(partition, request));
      }
      int partition = awaitAnyPartition(pagesByPartition);
      BacktestPage page = Futures.await(requireNonNull(pagesByPartition.remove(partition)));
      if (page.nextPageToken().length > 0) {
        pagesByPartition.put(partition, client.call(partition, request.createNext(page, code)));
      }
      counts = counts.add(page.counts());
      page.findings().forEach(action);
    }
    return counts;
  }

  private static int awaitAnyPartition(Map<Integer, CompletableFuture<BacktestPage>> pages) {
    CompletableFuture<?>[] futures = pages.values().toArray(CompletableFuture<?>[]::new);
    Futures.await(CompletableFuture.anyOf(futures).thenApply(page -> true));
    return pages.entrySet().stream()
        .filter(entry -> entry.getValue().isDone())
        .findFirst()
        .orElseThrow()
        .getKey();
  }

  public Replay replayInstance(String tenant, String stream, String module, String key) {
    int streamId = names.findStreamId(tenant, stream);
    var request =
        new ReplayInstance(streamId, module, key, ThreadLocalRandom.current().nextLong() | 1);
    Replay replay;
    do {
      replay = client.callAndWait(names.getPartition(streamId, key), request);
    } while (replay.isUnfinished());
    return replay;
  }
}
