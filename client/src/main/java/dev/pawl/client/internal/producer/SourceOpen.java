package dev.pawl.client.internal.producer;

import dev.pawl.client.internal.transport.ClusterClient;
import dev.pawl.client.internal.transport.Futures;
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

/**
 * Opens a named source under an epoch above those of its earlier producers.
 *
 * <p>Each partition fences by itself, and returns its mark with the same commit. An open succeeds
 * only once all have, so no earlier producer applies a message after it.
 *
 * @param partitions those of the stream by slice, or all
 */
public record SourceOpen(
    ClusterClient client, int streamId, List<Integer> partitions, long sourceId, String name) {
  /** The partitions' replies, in the order of {@code partitions}. */
  public record Opened<R>(long epoch, List<R> replies) {}

  private interface PartitionOpen<R> {
    CompletableFuture<R> start(int index, long epoch);
  }

  private static final int MAX_ATTEMPTS = 5;

  private static final int NAME_COPY_COUNT = 2;

  public static SourceOpen of(
      ClusterClient client, int streamId, List<Integer> partitions, String name) {
    return new SourceOpen(client, streamId, partitions, Sources.getNamedId(name), name);
  }

  /** Creates or raises the mark in every partition. */
  public CompletableFuture<Opened<SourceMark>> openAllPartitions() {
    return open(
        (index, epoch) -> client.call(partitions.get(index), createRequest(index, epoch)),
        SourceMark::epoch);
  }

  /** Raises the marks that exist. */
  public CompletableFuture<Opened<OpenedMarks>> openExistingMarks(boolean isRetry) {
    return open(
        (index, epoch) ->
            client.call(
                partitions.get(index), new OpenMarks(streamId, sourceId, epoch, name, isRetry)),
        OpenedMarks::highestEpoch);
  }

  private OpenSource createRequest(int index, long epoch) {
    boolean keepsName =
        Math.floorMod((sourceId >> 1) - (index + 1), partitions.size()) < NAME_COPY_COUNT;
    return new OpenSource(streamId, sourceId, epoch, keepsName ? name : null);
  }

  private <R> CompletableFuture<Opened<R>> open(
      PartitionOpen<R> request, ToLongFunction<R> replyEpoch) {
    // The first partition issues all epochs, so that a later open has a higher one at once.
    CompletableFuture<Opened<R>> opened =
        client
            .call(partitions.get(0), new GetSourceEpoch())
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
        IntStream.range(0, partitions.size())
            .mapToObj(index -> request.start(index, epoch))
            .toList();
    return Futures.collectEffects(
            replies, "an earlier producer of the source may be fenced in some partitions")
        .thenCompose(
            arrived -> {
              long highestEpoch = arrived.stream().mapToLong(replyEpoch).max().orElseThrow();
              if (highestEpoch == epoch) {
                return CompletableFuture.completedFuture(new Opened<>(epoch, arrived));
              } else if (attemptNumber == MAX_ATTEMPTS) {
                throw new PawlException(
                    ErrorCode.SOURCE_FENCED,
                    "other producers keep opening the source '" + name + "'");
              }
              long laterMillis = Sources.getIssueTimeMillis(highestEpoch) + 1;
              return attemptOpen(request, replyEpoch, laterMillis, attemptNumber + 1);
            });
  }
}
