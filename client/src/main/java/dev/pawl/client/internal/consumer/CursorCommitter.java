package dev.pawl.client.internal.consumer;

import static dev.pawl.protocol.PartitionRequest.UNCHECKED;

import dev.pawl.client.Cursor;
import dev.pawl.client.PawlClient;
import dev.pawl.client.Shard;
import dev.pawl.protocol.CatalogRequest.ListSubscriptions;
import dev.pawl.protocol.CatalogRequest.Subscriptions;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.PartitionRequest.CommitCursor;
import dev.pawl.protocol.Partitioner;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.Request.Done;
import dev.pawl.protocol.Routing;
import dev.pawl.protocol.Subscription;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLongArray;

/** Commits cursors to one subscription, in the partitions where they have advanced. Thread-safe. */
public final class CursorCommitter {
  private final PawlClient client;
  private final int streamId;
  private final String subscription;
  private final AtomicLongArray committedSequences;

  /** Set once, so that no commit reaches another subscription that takes the name. */
  private final AtomicInteger subscriptionId = new AtomicInteger(UNCHECKED);

  public CursorCommitter(PawlClient client, int streamId, String subscription) {
    this.client = client;
    this.streamId = streamId;
    this.subscription = subscription;
    committedSequences = new AtomicLongArray(client.getRouting().partitioner().partitionCount());
  }

  public int getSubscriptionId() {
    return subscriptionId.get();
  }

  /** Sets the subscription's id unless it is known, and returns the id that is then set. */
  public int bindSubscription(int id) {
    subscriptionId.compareAndSet(UNCHECKED, id);
    return subscriptionId.get();
  }

  /** Commits the partitions of {@code shard}, which the cursor must cover. */
  public CompletableFuture<Done> commit(Cursor cursor, Shard shard) {
    Partitioner partitioner = client.getRouting().partitioner();
    cursor.requireScope(partitioner, streamId, shard);
    long[] sequences = cursor.copySequences();
    int[] indexes =
        Arrays.stream(shard.listPartitionIndexes(partitioner.partitionCount()))
            .filter(index -> sequences[index] > committedSequences.get(index))
            .toArray();
    if (indexes.length == 0) {
      return CompletableFuture.completedFuture(new Done());
    }
    return resolveSubscription()
        .thenCompose(
            resolved ->
                PawlClient.collectEffects(
                    Arrays.stream(indexes)
                        .mapToObj(index -> commitPartition(index, sequences[index]))
                        .toList(),
                    "the cursor may be committed in only some partitions"))
        .thenApply(committed -> new Done());
  }

  /** Commits a cursor of any consumer. One of an earlier subscription of this name is refused. */
  public void commitForeignCursor(Cursor cursor) {
    int readId = bindSubscription(cursor.decodeSubscriptionId(subscription));
    try {
      PawlClient.await(commit(cursor, cursor.getShard()));
    } catch (PawlException e) {
      if (e.getCode() != ErrorCode.NOT_FOUND
          || PawlClient.await(listSubscriptions()).stream()
              .noneMatch(
                  other ->
                      other.name().equals(subscription) && (readId < 0 || readId > other.id()))) {
        throw e;
      }
      PawlClient.await(
          new CursorCommitter(client, streamId, subscription).commit(cursor, cursor.getShard()));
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

  private CompletableFuture<Long> commitPartition(int index, long sequence) {
    return client
        .call(index + 1, new CommitCursor(streamId, subscription, sequence, getSubscriptionId()))
        .thenApply(done -> committedSequences.accumulateAndGet(index, sequence, Math::max));
  }
}
