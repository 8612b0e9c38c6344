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
 */
public record ConsumerOptions(
    int streamId, @Nullable String subscription, @Nullable Cursor cursor, boolean stopsAtEnd) {
  public static ConsumerOptions of(int streamId) {
    return new ConsumerOptions(streamId, null, null, false);
  }

  public ConsumerOptions withSubscription(@Nullable String subscription) {
    return new ConsumerOptions(streamId, subscription, cursor, stopsAtEnd);
  }

  public ConsumerOptions withCursor(@Nullable Cursor cursor) {
    return new ConsumerOptions(streamId, subscription, cursor, stopsAtEnd);
  }

  public ConsumerOptions withStopAtEnd(boolean stopsAtEnd) {
    return new ConsumerOptions(streamId, subscription, cursor, stopsAtEnd);
  }
}
