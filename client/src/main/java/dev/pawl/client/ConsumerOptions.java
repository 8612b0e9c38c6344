package dev.pawl.client;

import dev.pawl.protocol.PartitionRequest;
import org.jspecify.annotations.Nullable;

/**
 * What an {@link OutputConsumer} reads.
 *
 * @param streamId a stream, or {@link PartitionRequest#ALL_STREAMS}
 * @param subscription an existing subscription to commit to, or null
 * @param cursor where to start; if null, at the subscription's committed cursor, or else at the
 *     oldest retained output
 * @param stopsAtEnd whether to end after the outputs that were committed before the first poll
 * @param shard the part of the outputs to read and commit
 * @param watcher what waits for new outputs of a single stream, or null for the consumer itself
 */
public record ConsumerOptions(
    int streamId,
    @Nullable String subscription,
    @Nullable Cursor cursor,
    boolean stopsAtEnd,
    Shard shard,
    PageBudget budget,
    @Nullable OutputWatcher watcher) {

  public static ConsumerOptions of(int streamId) {
    return new ConsumerOptions(streamId, null, null, false, Shard.ALL, PageBudget.UNLIMITED, null);
  }

  public ConsumerOptions withSubscription(@Nullable String subscription) {
    return new ConsumerOptions(streamId, subscription, cursor, stopsAtEnd, shard, budget, watcher);
  }

  public ConsumerOptions withCursor(@Nullable Cursor cursor) {
    return new ConsumerOptions(streamId, subscription, cursor, stopsAtEnd, shard, budget, watcher);
  }

  public ConsumerOptions withStopAtEnd(boolean stopsAtEnd) {
    return new ConsumerOptions(streamId, subscription, cursor, stopsAtEnd, shard, budget, watcher);
  }

  public ConsumerOptions withShard(Shard shard) {
    return new ConsumerOptions(streamId, subscription, cursor, stopsAtEnd, shard, budget, watcher);
  }

  /** A page that arrives while the consumer holds more than this is read again later. */
  public ConsumerOptions withBufferBytes(long bufferBytes) {
    return withBudget((heldBytes, pageBytes) -> heldBytes <= Math.max(bufferBytes, 0));
  }

  public ConsumerOptions withBudget(PageBudget budget) {
    return new ConsumerOptions(streamId, subscription, cursor, stopsAtEnd, shard, budget, watcher);
  }

  public ConsumerOptions withWatcher(@Nullable OutputWatcher watcher) {
    return new ConsumerOptions(streamId, subscription, cursor, stopsAtEnd, shard, budget, watcher);
  }
}
