package dev.pawl.client.internal.transport;

import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.NodeRequest.FindStreamById;
import dev.pawl.protocol.NodeRequest.GetRouting;
import dev.pawl.protocol.PartitionRequest;
import dev.pawl.protocol.Partitioner;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.Routing;
import dev.pawl.protocol.StreamDefinition;
import dev.pawl.protocol.routing.StreamRouting;
import dev.pawl.protocol.values.SliceMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/**
 * Finds the partitions of streams. A client keeps the slices of each stream that it finds or lists,
 * and asks a node only for one that it knows by its id alone. Thread-safe.
 *
 * @param client is not delegated, because all of its views share the answers
 */
public record StreamResolver(ClusterClient client, Router router) {
  /** Blocks only if the stream is not cached. */
  public StreamRouting getRouting(int streamId) {
    StreamRouting cached = router.getStreamCache().findRouting(streamId);
    return cached != null ? cached : Futures.await(fetchRouting(streamId));
  }

  public CompletableFuture<StreamRouting> fetchRouting(int streamId) {
    StreamCache cache = router.getStreamCache();
    StreamRouting cached = cache.findRouting(streamId);
    if (cached != null) {
      return CompletableFuture.completedFuture(cached);
    }
    Routing table = router.getRouting();
    if (streamId <= table.lastUniformStreamId()) {
      return CompletableFuture.completedFuture(
          cache.addUniformStream(table.partitioner(), streamId));
    }
    return client
        .callAnyNode(new FindStreamById(streamId))
        .thenCompose(
            stream ->
                addStreams(List.of(stream))
                    .thenApply(done -> StreamRouting.of(getPartitioner(), stream)))
        .exceptionallyCompose(
            error ->
                isMissing(error)
                    ? CompletableFuture.completedFuture(
                        cache.addUniformStream(getPartitioner(), streamId))
                    : CompletableFuture.failedFuture(error));
  }

  /**
   * Partitions refuse the requests for a missing stream. A node of release 0.2.0 lacks the request,
   * and every stream then has the original slices.
   */
  private static boolean isMissing(Throwable error) {
    return error.getCause() instanceof PawlException cause
        && (cause.getCode() == ErrorCode.NOT_FOUND
            || cause.getCode() == ErrorCode.INVALID_ARGUMENT);
  }

  /** Returns a stream's partitions by slice or, for all streams, every present partition. */
  public CompletableFuture<List<Integer>> fetchPartitions(int streamId) {
    return streamId == PartitionRequest.ALL_STREAMS
        ? fetchTable(/* needsEveryPartition= */ true)
            .thenApply(
                table -> SliceMap.ofAllPartitions(table.getPartitionCount()).listPartitions())
        : fetchRouting(streamId).thenApply(routing -> routing.slices().listPartitions());
  }

  /** Completes once the routing table has the hash keys and the partitions of {@code streams}. */
  public CompletableFuture<?> addStreams(List<StreamDefinition> streams) {
    return requireTable(table -> streams.stream().allMatch(stream -> coversStream(table, stream)))
        .thenRun(
            () ->
                streams.forEach(
                    stream -> router.getStreamCache().addStream(getPartitioner(), stream)));
  }

  /** Completes once the routing table has {@code partition}. */
  public CompletableFuture<?> requirePartition(int partition) {
    return requireTable(table -> partition <= table.getPartitionCount());
  }

  private static boolean coversStream(Routing table, StreamDefinition stream) {
    return (!stream.isRestored() || table.partitioner().findOrigin(stream.id()) != null)
        && table.partitioner().getSlices(stream).getHighestPartition() <= table.getPartitionCount();
  }

  private CompletableFuture<?> requireTable(Predicate<Routing> isSufficient) {
    return isSufficient.test(router.getRouting())
        ? CompletableFuture.allOf()
        : fetchTable(/* needsEveryPartition= */ false)
            .thenAccept(
                table -> {
                  if (!isSufficient.test(table)) {
                    throw new PawlException(
                        ErrorCode.UNAVAILABLE,
                        "a node's copy of the catalog lacks a restored stream or an added partition; retry");
                  }
                });
  }

  public CompletableFuture<Routing> fetchTable(boolean needsEveryPartition) {
    return client
        .callAnyNode(new GetRouting(needsEveryPartition))
        .thenApply(
            table -> {
              router.updateRouting(table);
              return router.getRouting();
            });
  }

  private Partitioner getPartitioner() {
    return router.getRouting().partitioner();
  }
}
