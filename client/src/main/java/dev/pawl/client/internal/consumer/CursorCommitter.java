package dev.pawl.client.internal.consumer;

import static dev.pawl.protocol.PartitionRequest.UNCHECKED;

import dev.pawl.client.internal.transport.ClusterClient;
import dev.pawl.client.internal.transport.Futures;
import dev.pawl.protocol.CatalogRequest.ListSubscriptions;
import dev.pawl.protocol.CatalogRequest.Subscriptions;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.PartitionRequest.CommitCursor;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.Request.Done;
import dev.pawl.protocol.Routing;
import dev.pawl.protocol.Subscription;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;

/** Commits cursors to one subscription, in the partitions where they have advanced. Thread-safe. */
public final class CursorCommitter {
  private final ClusterClient client;
  private final int streamId;
  private final String subscription;
  private final Map<Integer, Long> committedSequences = new ConcurrentHashMap<>();

  /** Set once, so that no commit reaches another subscription that takes the name. */
  private final AtomicInteger subscriptionId = new AtomicInteger(UNCHECKED);

  public CursorCommitter(ClusterClient client, int streamId, String subscription) {
    this.client = client;
    this.streamId = streamId;
    this.subscription = subscription;
  }

  public int getSubscriptionId() {
    return subscriptionId.get();
  }

  /** Sets the subscription's id unless it is known, and returns the id that is then set. */
  public int bindSubscription(int id) {
    subscriptionId.compareAndSet(UNCHECKED, id);
    return subscriptionId.get();
  }

  public CompletableFuture<Done> commit(Map<Integer, Long> sequencesByPartition) {
    List<Map.Entry<Integer, Long>> advanced =
        sequencesByPartition.entrySet().stream()
            .filter(entry -> entry.getValue() > committedSequences.getOrDefault(entry.getKey(), 0L))
            .toList();
    if (advanced.isEmpty()) {
      return CompletableFuture.completedFuture(new Done());
    }
    return resolveSubscription()
        .thenCompose(
            resolved ->
                Futures.collectEffects(
                    advanced.stream()
                        .map(entry -> commitPartition(entry.getKey(), entry.getValue()))
                        .toList(),
                    "the cursor may be committed in only some partitions"))
        .thenApply(committed -> new Done());
  }

  /** Commits a cursor of any consumer. One of an earlier subscription of this name is refused. */
  public void commitForeignCursor(
      int cursorSubscriptionId, Map<Integer, Long> sequencesByPartition) {
    int readId = bindSubscription(cursorSubscriptionId);
    try {
      Futures.await(commit(sequencesByPartition));
    } catch (PawlException e) {
      if (e.getCode() != ErrorCode.NOT_FOUND
          || Futures.await(listSubscriptions()).stream()
              .noneMatch(
                  other ->
                      other.name().equals(subscription) && (readId < 0 || readId > other.id()))) {
        throw e;
      }
      Futures.await(
          new CursorCommitter(client, streamId, subscription).commit(sequencesByPartition));
    }
  }

  /** Asks the catalog only if no page of outputs has shown the id. */
  private CompletableFuture<Integer> resolveSubscription() {
    if (getSubscriptionId() != UNCHECKED) {
      return CompletableFuture.completedFuture(getSubscriptionId());
    }
    return listSubscriptions()
        .thenApply(
            subscriptions ->
                bindSubscription(
                    subscriptions.stream()
                        .filter(candidate -> candidate.name().equals(subscription))
                        .findAny()
                        .orElseThrow(
                            () ->
                                new PawlException(
                                    ErrorCode.NOT_FOUND,
                                    "there is no subscription " + subscription))
                        .id()));
  }

  private CompletableFuture<List<Subscription>> listSubscriptions() {
    return client
        .call(Routing.CATALOG_GROUP, new ListSubscriptions(streamId))
        .thenApply(Subscriptions::subscriptions);
  }

  private CompletableFuture<Done> commitPartition(int partition, long sequence) {
    return client
        .call(partition, new CommitCursor(streamId, subscription, sequence, getSubscriptionId()))
        .thenApply(
            done -> {
              committedSequences.merge(partition, sequence, Math::max);
              return done;
            });
  }
}
