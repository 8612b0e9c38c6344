package dev.pawl.client;

import dev.pawl.client.internal.transport.ClusterClient;
import dev.pawl.client.internal.transport.Futures;
import dev.pawl.client.internal.transport.Retries;
import dev.pawl.protocol.PartitionRequest.GetUsage;
import dev.pawl.protocol.PartitionRequest.StreamUsage;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.values.SliceMap;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One slice of a stream. {@code instanceCount} is null if its partition does not answer. */
public record SliceStatus(SliceMap.Slice slice, @Nullable Long instanceCount) {
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  static List<SliceStatus> fetchAll(ClusterClient client, int streamId) {
    return Futures.await(
        Futures.collectResults(
            client.getStreamRouting(streamId).slices().listSlices().stream()
                .map(slice -> fetchStatus(client, streamId, slice))
                .toList()));
  }

  private static CompletableFuture<SliceStatus> fetchStatus(
      ClusterClient client, int streamId, SliceMap.Slice slice) {
    return client
        .call(slice.partition(), new GetUsage(streamId), client.extendTimeout(TIMEOUT))
        .thenApply(
            usage ->
                new SliceStatus(
                    slice, usage.streams().stream().mapToLong(StreamUsage::instanceCount).sum()))
        .exceptionallyCompose(
            error ->
                error.getCause() instanceof PawlException cause
                        && Retries.isRetriable(cause.getCode())
                    ? CompletableFuture.completedFuture(new SliceStatus(slice, null))
                    : CompletableFuture.failedFuture(error));
  }
}
