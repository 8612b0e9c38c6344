package dev.pawl.client;

import dev.pawl.client.internal.transport.ClusterClient;
import dev.pawl.client.internal.transport.Futures;
import dev.pawl.protocol.PartitionRequest;
import dev.pawl.protocol.PartitionRequest.LagPage;
import dev.pawl.protocol.PartitionRequest.MeasureLag;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * The outputs that a subscription has not committed.
 *
 * @param pendingBytes their size, as the quota on the backlog counts it
 * @param oldestPendingAgeMillis the time since the oldest was emitted, or 0 if there is none
 */
public record SubscriptionLag(long pendingCount, long pendingBytes, long oldestPendingAgeMillis) {
  private static final Duration PAGE_TIMEOUT = Duration.ofSeconds(5);

  static CompletableFuture<SubscriptionLag> measure(
      ClusterClient client, int streamId, String name) {
    MeasureLag request = new MeasureLag(streamId, name, PartitionRequest.STORED_CURSOR);
    return Futures.collectResults(
            client.listPartitions(streamId).stream()
                .map(partition -> measurePartition(client, partition, request, Long.MAX_VALUE))
                .toList())
        .thenApply(lags -> lags.stream().reduce(SubscriptionLag::add).orElseThrow());
  }

  /** It ends at the output that was newest at the first page, even if others keep arriving. */
  private static CompletableFuture<SubscriptionLag> measurePartition(
      ClusterClient client, int partition, MeasureLag request, long endSequence) {
    return client
        .call(partition, request, PAGE_TIMEOUT)
        .thenCompose(
            page -> {
              long end = Math.min(endSequence, page.lastSequence());
              MeasureLag next =
                  new MeasureLag(request.streamId(), request.subscription(), page.nextCursor());
              return page.nextCursor() >= end
                  ? CompletableFuture.completedFuture(of(page))
                  : measurePartition(client, partition, next, end).thenApply(of(page)::add);
            });
  }

  private static SubscriptionLag of(LagPage page) {
    return new SubscriptionLag(page.outputCount(), page.sizeBytes(), page.oldestAgeMillis());
  }

  private SubscriptionLag add(SubscriptionLag other) {
    return new SubscriptionLag(
        pendingCount + other.pendingCount,
        pendingBytes + other.pendingBytes,
        Math.max(oldestPendingAgeMillis, other.oldestPendingAgeMillis));
  }
}
