package dev.pawl.client;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.PartitionRequest.GetSourceEpoch;
import dev.pawl.protocol.PartitionRequest.OpenMarks;
import dev.pawl.protocol.PartitionRequest.OpenSource;
import dev.pawl.protocol.PartitionRequest.OpenedMarks;
import dev.pawl.protocol.PartitionRequest.SourceEpoch;
import dev.pawl.protocol.PartitionRequest.SourceMark;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.Sources;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Opens a named source under an epoch above those of its earlier producers.
 *
 * <p>Each partition fences by itself, and returns its mark with the same commit. So a message
 * applies once even if two producers reach different partitions, and an open needs no quorum of
 * them.
 *
 * @param name null if only the id is known
 */
record SourceOpen(PawlClient client, int streamId, long sourceId, @Nullable String name) {
  /** The partitions' replies, from partition 1 on. None that has arrived has a higher epoch. */
  record Opened<R>(long epoch, List<CompletableFuture<R>> replies) {
    List<R> joinReplies() {
      return replies.stream().map(CompletableFuture::join).toList();
    }
  }

  private interface PartitionOpen<R> {
    CompletableFuture<R> start(int partition, long epoch);
  }

  private static final int MAX_ATTEMPTS = 5;

  /** While it is available, it issues all epochs, so that a later open has a higher one at once. */
  private static final int EPOCH_PARTITION = 1;

  /** How long an open waits for a partition that it can do without. Longer than a failover. */
  private static final Duration GRACE_PERIOD = Duration.ofSeconds(2);

  private static final int NAME_COPY_COUNT = 2;

  static SourceOpen of(PawlClient client, int streamId, String name) {
    return new SourceOpen(client, streamId, Sources.getNamedId(name), name);
  }

  static boolean hasSucceeded(CompletableFuture<?> reply) {
    return reply.isDone() && !reply.isCompletedExceptionally();
  }

  /** Creates or raises the mark in every partition, and waits for those that are available. */
  CompletableFuture<Opened<SourceMark>> openAvailablePartitions() {
    return open(
        (partition, epoch) -> client.call(partition, createRequest(partition, epoch)),
        SourceMark::epoch,
        /* needsAll= */ false);
  }

  /** Raises the marks that exist, and waits for every partition. */
  CompletableFuture<Opened<OpenedMarks>> openExistingMarks(boolean isRetry) {
    return open(
        (partition, epoch) ->
            client.call(partition, new OpenMarks(streamId, sourceId, epoch, name, isRetry)),
        OpenedMarks::highestEpoch,
        /* needsAll= */ true);
  }

  CompletableFuture<SourceMark> openPartition(int partition, long epoch, Duration timeout) {
    return client.call(partition, createRequest(partition, epoch), timeout);
  }

  private OpenSource createRequest(int partition, long epoch) {
    boolean keepsName =
        Math.floorMod((sourceId >> 1) - partition, getPartitionCount()) < NAME_COPY_COUNT;
    return new OpenSource(streamId, sourceId, epoch, keepsName ? name : null);
  }

  private <R> CompletableFuture<Opened<R>> open(
      PartitionOpen<R> request, ToLongFunction<R> replyEpoch, boolean needsAll) {
    return fetchIssueTime()
        .thenCompose(
            issued -> attemptOpen(request, replyEpoch, needsAll, issued.elapsedMillis(), 1));
  }

  private CompletableFuture<SourceEpoch> fetchIssueTime() {
    return client
        .call(EPOCH_PARTITION, new GetSourceEpoch(), client.extendTimeout(GRACE_PERIOD))
        .exceptionallyCompose(
            error ->
                CompletableFuture.anyOf(
                        IntStream.rangeClosed(1, getPartitionCount())
                            .mapToObj(partition -> client.call(partition, new GetSourceEpoch()))
                            .toArray(CompletableFuture<?>[]::new))
                    .thenApply(first -> (SourceEpoch) requireNonNull(first)));
  }

  private <R> CompletableFuture<Opened<R>> attemptOpen(
      PartitionOpen<R> request,
      ToLongFunction<R> replyEpoch,
      boolean needsAll,
      long issuedAtMillis,
      int attemptNumber) {
    long epoch = Sources.createNamedEpoch(issuedAtMillis, (int) RandomIds.createLong());
    List<CompletableFuture<R>> replies =
        IntStream.rangeClosed(1, getPartitionCount())
            .mapToObj(partition -> request.start(partition, epoch))
            .toList();
    Supplier<CompletableFuture<List<R>>> collectAll =
        () ->
            PawlClient.collectEffects(
                replies, "an earlier producer of the source may be fenced in some partitions");
    return (needsAll
            ? collectAll.get()
            : collectAvailable(replies).exceptionallyCompose(error -> collectAll.get()))
        .thenCompose(
            arrived -> {
              long highestEpoch = arrived.stream().mapToLong(replyEpoch).max().orElseThrow();
              if (highestEpoch == epoch) {
                return CompletableFuture.completedFuture(new Opened<>(epoch, replies));
              } else if (attemptNumber == MAX_ATTEMPTS) {
                throw new PawlException(
                    ErrorCode.SOURCE_FENCED,
                    "other producers keep opening the source"
                        + (name == null ? "" : " '" + name + "'"));
              }
              long laterMillis = Sources.getIssueTimeMillis(highestEpoch) + 1;
              return attemptOpen(request, replyEpoch, needsAll, laterMillis, attemptNumber + 1);
            });
  }

  /**
   * Returns the replies that arrive within the grace period after the first. Fails if there is
   * none, or if a partition refuses the request.
   */
  private <R> CompletableFuture<List<R>> collectAvailable(List<CompletableFuture<R>> replies) {
    CompletableFuture<?>[] all = replies.toArray(CompletableFuture<?>[]::new);
    long graceMillis = client.extendTimeout(GRACE_PERIOD).toMillis();
    return CompletableFuture.anyOf(all)
        .thenCompose(
            first ->
                CompletableFuture.allOf(all)
                    .handle((done, error) -> true)
                    .completeOnTimeout(false, graceMillis, MILLISECONDS))
        .thenApply(
            isComplete ->
                replies.stream()
                    .filter(SourceOpen::isAnswered)
                    .map(CompletableFuture::join)
                    .toList());
  }

  private static boolean isAnswered(CompletableFuture<?> reply) {
    try {
      return reply.getNow(null) != null;
    } catch (CompletionException e) {
      return !(e.getCause() instanceof PawlException cause && Retries.isRetriable(cause.getCode()));
    }
  }

  private int getPartitionCount() {
    return client.getRouting().partitioner().partitionCount();
  }
}
