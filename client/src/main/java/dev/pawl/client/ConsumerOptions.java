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
 * @param bufferBytes a page that arrives while more than this awaits a poll is discarded, and read
 *     again later
 */
public record ConsumerOptions(
    int streamId,
    @Nullable String subscription,
    @Nullable Cursor cursor,
    boolean stopsAtEnd,
    long bufferBytes) {
  public static ConsumerOptions of(int streamId) {
    return new ConsumerOptions(streamId, null, null, false, Long.MAX_VALUE);
  }

  public ConsumerOptions withSubscription(@Nullable String subscription) {
    return new ConsumerOptions(streamId, subscription, cursor, stopsAtEnd, bufferBytes);
  }

  public ConsumerOptions withCursor(@Nullable Cursor cursor) {
    return new ConsumerOptions(streamId, subscription, cursor, stopsAtEnd, bufferBytes);
  }

  public ConsumerOptions withStopAtEnd(boolean stopsAtEnd) {
    return new ConsumerOptions(streamId, subscription, cursor, stopsAtEnd, bufferBytes);
  }

  public ConsumerOptions withBufferBytes(long bufferBytes) {
    return new ConsumerOptions(streamId, subscription, cursor, stopsAtEnd, bufferBytes);
  }
}
