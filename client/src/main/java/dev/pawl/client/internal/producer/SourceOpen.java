package dev.pawl.client.internal.producer;

import dev.pawl.client.PawlClient;
import dev.pawl.client.internal.transport.RandomIds;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.PartitionRequest.GetSourceEpoch;
import dev.pawl.protocol.PartitionRequest.OpenMarks;
import dev.pawl.protocol.PartitionRequest.OpenSource;
import dev.pawl.protocol.PartitionRequest.OpenedMarks;
import dev.pawl.protocol.PartitionRequest.SourceMark;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.Sources;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Opens a named source under an epoch above those of its earlier producers.
 *
 * <p>Each partition fences by itself, and returns its mark with the same commit. An open succeeds
 * only once all have, so no earlier producer applies a message after it.
 *
 * @param name null if only the id is known
 */
public record SourceOpen(PawlClient client, int streamId, long sourceId, @Nullable String name) {
  /** The partitions' replies, from partition 1 on. */
  public record Opened<R>(long epoch, List<R> replies) {}

  private interface PartitionOpen<R> {
    CompletableFuture<R> start(int partition, long epoch);
  }

  private static final int MAX_ATTEMPTS = 5;

  /** It issues all epochs, so that a later open has a higher one at once. */
  private static final int EPOCH_PARTITION = 1;

  private static final int NAME_COPY_COUNT = 2;

  public static SourceOpen of(PawlClient client, int streamId, String name) {
    return new SourceOpen(client, streamId, Sources.getNamedId(name), name);
  }

  /** Creates or raises the mark in every partition. */
  public CompletableFuture<Opened<SourceMark>> openAllPartitions() {
    return open(
        (partition, epoch) -> client.call(partition, createRequest(partition, epoch)),
        SourceMark::epoch);
  }

  /** Raises the marks that exist. */
  public CompletableFuture<Opened<OpenedMarks>> openExistingMarks(boolean isRetry) {
    return open(
        (partition, epoch) ->
            client.call(partition, new OpenMarks(streamId, sourceId, epoch, name, isRetry)),
        OpenedMarks::highestEpoch);
  }

  private OpenSource createRequest(int partition, long epoch) {
    boolean keepsName =
        Math.floorMod((sourceId >> 1) - partition, getPartitionCount()) < NAME_COPY_COUNT;
    return new OpenSource(streamId, sourceId, epoch, keepsName ? name : null);
  }

  private <R> CompletableFuture<Opened<R>> open(
      PartitionOpen<R> request, ToLongFunction<R> replyEpoch) {
    CompletableFuture<Opened<R>> opened =
        client
            .call(EPOCH_PARTITION, new GetSourceEpoch())
            .thenCompose(issued -> attemptOpen(request, replyEpoch, issued.elapsedMillis(), 1));
    RefusalReporter reporter = new RefusalReporter(client, streamId);
    reporter.reportWhilePending(opened);
    return reporter.reportFailure(opened);
  }

  private <R> CompletableFuture<Opened<R>> attemptOpen(
      PartitionOpen<R> request,
      ToLongFunction<R> replyEpoch,
      long issuedAtMillis,
      int attemptNumber) {
    long epoch = Sources.createNamedEpoch(issuedAtMillis, (int) RandomIds.createLong());
    List<CompletableFuture<R>> replies =
        IntStream.rangeClosed(1, getPartitionCount())
            .mapToObj(partition -> request.start(partition, epoch))
            .toList();
    return PawlClient.collectEffects(
            replies, "an earlier producer of the source may be fenced in some partitions")
        .thenCompose(
            arrived -> {
              long highestEpoch = arrived.stream().mapToLong(replyEpoch).max().orElseThrow();
              if (highestEpoch == epoch) {
                return CompletableFuture.completedFuture(new Opened<>(epoch, arrived));
              } else if (attemptNumber == MAX_ATTEMPTS) {
                throw new PawlException(
                    ErrorCode.SOURCE_FENCED,
                    "other producers keep opening the source"
                        + (name == null ? "" : " '" + name + "'"));
              }
              long laterMillis = Sources.getIssueTimeMillis(highestEpoch) + 1;
              return attemptOpen(request, replyEpoch, laterMillis, attemptNumber + 1);
            });
  }

  private int getPartitionCount() {
    return client.getRouting().partitioner().partitionCount();
  }
}
