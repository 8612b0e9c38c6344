package dev.pawl.client.internal.admin;

import static java.util.Objects.requireNonNull;

import dev.pawl.client.internal.transport.ClusterClient;
import dev.pawl.client.internal.transport.Futures;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.PartitionRequest.BacktestCounts;
import dev.pawl.protocol.PartitionRequest.BacktestFinding;
import dev.pawl.protocol.PartitionRequest.BacktestModule;
import dev.pawl.protocol.PartitionRequest.BacktestPage;
import dev.pawl.protocol.PartitionRequest.CandidateCode;
import dev.pawl.protocol.PartitionRequest.ModuleId;
import dev.pawl.protocol.PartitionRequest.Replay;
import dev.pawl.protocol.PartitionRequest.ReplayInstance;
import dev.pawl.protocol.PartitionRequest.StepOrigin;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.wire.Bytes;
import java.time.Instant;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Executes the recorded history of instances again. */
public record HistoryAdmin(ClusterClient client, NameResolver names) {
  private static final int BACKTESTED_PARTITION_CONCURRENCY = 16;
  private static final Pattern OUTPUT_ID = Pattern.compile("([0-9]{1,9})-([1-9][0-9]{0,17})");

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

  public Replay replayInstance(
      String tenant, String stream, String module, String key, boolean isVerbose) {
    int streamId = names.findStreamId(tenant, stream);
    return runReplay(
        names.getPartition(streamId, key),
        new ReplayInstance(streamId, module, key, createReplayId(), isVerbose, 0));
  }

  /** Unless {@code key} is null, the output must be of that key. */
  public Replay replayOutput(
      String tenant, String stream, String module, @Nullable String key, String outputId) {
    Matcher id = OUTPUT_ID.matcher(outputId);
    if (!id.matches()) {
      throw new PawlException(
          ErrorCode.INVALID_ARGUMENT, "'" + outputId + "' is not an output's id, such as 3-1042");
    }
    int streamId = names.findStreamId(tenant, stream);
    int partition = Integer.parseInt(requireNonNull(id.group(1)));
    if (!client.listPartitions(streamId).contains(partition)) {
      throw new PawlException(
          ErrorCode.NOT_FOUND, "stream " + stream + " has no output " + outputId);
    }
    Replay replay =
        runReplay(
            partition,
            new ReplayInstance(
                streamId,
                module,
                key == null ? "" : key,
                createReplayId(),
                /* isVerbose= */ true,
                Long.parseLong(requireNonNull(id.group(2)))));
    StepOrigin origin = replay.origin();
    if (origin == null) {
      throw createUnsupportedError();
    } else if (key != null && !key.equals(origin.key())) {
      throw new PawlException(
          ErrorCode.NOT_FOUND,
          "output " + outputId + " is of key " + origin.key() + ", not of " + key);
    }
    return replay;
  }

  private static long createReplayId() {
    return ThreadLocalRandom.current().nextLong() | 1;
  }

  private Replay runReplay(int partition, ReplayInstance request) {
    Replay replay;
    do {
      replay = client.callAndWait(partition, request);
    } while (replay.isUnfinished());
    if (request.isVerbose() && replay.steps().stream().anyMatch(step -> step.details() == null)) {
      throw createUnsupportedError();
    }
    return replay;
  }

  private static PawlException createUnsupportedError() {
    return new PawlException(
        ErrorCode.INVALID_ARGUMENT, "a verbose replay needs release 0.3.0 on every node");
  }
}
