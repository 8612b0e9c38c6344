package dev.pawl.client;

import dev.pawl.client.internal.producer.EphemeralSourceState;
import dev.pawl.client.internal.producer.IdempotentSource;
import dev.pawl.client.internal.producer.NamedSourceState;
import dev.pawl.client.internal.producer.PooledBatch;
import dev.pawl.client.internal.producer.Sender;
import dev.pawl.client.internal.producer.SequencedSourceState;
import dev.pawl.client.internal.producer.SourceEpochs;
import dev.pawl.client.internal.producer.SourceOpen;
import dev.pawl.client.internal.producer.SourcePartitionPool;
import dev.pawl.client.internal.transport.ClusterClient;
import dev.pawl.client.internal.transport.Futures;
import dev.pawl.client.internal.transport.StreamResolver;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.PartitionRequest;
import dev.pawl.protocol.Sources;
import dev.pawl.protocol.routing.StreamRouting;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Sends messages asynchronously, through any number of sources that share its batches, buffer and
 * thread. Thread-safe; above about a million messages per second, use several producers.
 */
public final class Producer implements AutoCloseable {
  private final ClusterClient client;
  private final Sender sender;
  private final StreamResolver streams;
  private final SourcePartitionPool batchSourcePartitions;

  Producer(ClusterClient client, SourceEpochs epochs, ProducerOptions options) {
    this.client = client;
    streams = client.getStreamResolver();
    sender = new Sender(streams, epochs, options);
    batchSourcePartitions = new SourcePartitionPool(sender, options);
    sender.start();
  }

  private Producer(Producer shared, Delegation delegation) {
    client = shared.client.delegate(delegation);
    sender = shared.sender;
    streams = shared.streams;
    batchSourcePartitions = shared.batchSourcePartitions;
  }

  /**
   * Returns a view of this producer whose batches stop applying once a token is revoked. The caller
   * must check that the token may send to their streams, and must not use the view's sources.
   */
  public Producer delegate(Delegation delegation) {
    sender.enableDelegations();
    return new Producer(this, delegation);
  }

  /**
   * Creates a source, without a request if the client has found the stream. Keep one per stream:
   * partitions store a mark for each.
   */
  public EphemeralSource createSource(int streamId) {
    return new EphemeralSource(new EphemeralSourceState(sender, streams.getRouting(streamId)));
  }

  /** Creates a source for messages that have their own sequences, without a request. */
  public SequencedSource createSequencedSource() {
    return new SequencedSource(new SequencedSourceState(sender));
  }

  /** Creates a buffer through which one thread sends in bulk, for less CPU time per message. */
  public SendBuffer createSendBuffer(SendCallback callback) {
    return new SendBuffer(sender, callback);
  }

  /**
   * Opens a named source on each of the stream's partitions, which fences any earlier producer of
   * that name. It fails if a partition stays unavailable for the client's timeout.
   */
  public NamedSource openSource(int streamId, String name) {
    return Futures.await(openSourceAsync(streamId, name));
  }

  /** Like {@link #openSource}, without blocking. */
  public CompletableFuture<NamedSource> openSourceAsync(int streamId, String name) {
    return streams.fetchRouting(streamId).thenCompose(routing -> openSource(routing, name));
  }

  private CompletableFuture<NamedSource> openSource(StreamRouting routing, String name) {
    SourceOpen open =
        SourceOpen.of(client, routing.streamId(), routing.slices().listPartitions(), name);
    return open.openAllPartitions()
        .thenApply(
            opened ->
                new NamedSource(
                    new NamedSourceState(
                        sender,
                        routing,
                        open.sourceId(),
                        opened.epoch(),
                        List.copyOf(opened.replies()))));
  }

  /**
   * Opens a name in one stream or, with {@link PartitionRequest#ALL_STREAMS}, in all that the token
   * reaches, without blocking. Unlike {@link #openSource}, it creates no mark.
   */
  public CompletableFuture<SourceGroup> openSourceGroup(int streamId, String name) {
    return openSourceGroup(streamId, name, /* isRetry= */ false);
  }

  /**
   * Like {@link #openSourceGroup(int, String)}, for one stream to which the caller has stopped
   * sending after a failure. In every partition, that stream's timers then wait for 10 s, so that
   * none takes the delay for silence. Repeat it that often until sending resumes.
   */
  public CompletableFuture<SourceGroup> reopenSourceGroup(int streamId, String name) {
    if (streamId == PartitionRequest.ALL_STREAMS) {
      throw new IllegalArgumentException("streamId must name one stream, but is ALL_STREAMS");
    }
    return openSourceGroup(streamId, name, /* isRetry= */ true);
  }

  private CompletableFuture<SourceGroup> openSourceGroup(
      int streamId, String name, boolean isRetry) {
    return streams
        .fetchPartitions(streamId)
        .thenApply(partitions -> SourceOpen.of(client, streamId, partitions, name))
        .thenCompose(
            open ->
                open.openExistingMarks(isRetry)
                    .thenApply(opened -> new SourceGroup(sender, open, opened)));
  }

  /**
   * Sends a batch, in order per key. When a message fails, so do the batch's later messages for the
   * same partition, and no others. So sending the rejected ones again keeps each key's order. Waits
   * while the buffer is full. Throws, with nothing sent, if a message is past {@link
   * Message#checkLimits}.
   *
   * @return a result for each message, in order
   */
  public CompletableFuture<List<SendResult>> sendBatch(int streamId, List<Message> messages) {
    return sendBatch(
        messages.stream().map(message -> new StreamMessage(streamId, message)).toList());
  }

  /**
   * Like {@link #sendBatch(int, List)}. A failure affects no message of another stream. Messages
   * with a sequence behave as those of one new {@link SequencedSource}, and have no order with the
   * others.
   */
  public CompletableFuture<List<SendResult>> sendBatch(List<StreamMessage> messages) {
    messages.forEach(next -> requireWithinLimits(next.message()));
    return new PooledBatch(sender, batchSourcePartitions, messages, client.findDelegation())
        .submit()
        .thenApply(SendResult::convertAll);
  }

  /**
   * Sends a batch that applies once, however often any client repeats it under the same key within
   * {@link Sources#EPHEMERAL_RETENTION_MILLIS} of the first attempt. A message that is delayed by
   * over a minute may fail with {@link ErrorCode#SOURCE_EXPIRED}. Any other batch under that key is
   * rejected whole, with {@link ErrorCode#SOURCE_MISMATCH}. Waits for one commit, which claims the
   * key, and while the buffer is full. Throws, with nothing sent, if a message is past {@link
   * Message#checkLimits}.
   *
   * @return a result for each message, in order
   */
  public CompletableFuture<List<SendResult>> sendIdempotent(
      int streamId, String idempotencyKey, List<Message> messages) {
    messages.forEach(Producer::requireWithinLimits);
    return new IdempotentSource(sender, streams.getRouting(streamId), idempotencyKey, messages)
        .sendBatch(client)
        .thenApply(SendResult::convertAll);
  }

  /** Waits until no send is pending and every callback has run. Not for use in a callback. */
  public void flush() {
    sender.flush();
  }

  /** Flushes, and stops the producer's thread. */
  @Override
  public void close() {
    try {
      flush();
    } finally {
      abort();
    }
  }

  /** Closes without waiting for answers: pending sends end as rejected or unknown. */
  public void abort() {
    sender.stop();
  }

  private static void requireWithinLimits(Message message) {
    Failure tooLarge = message.checkLimits();
    if (tooLarge != null) {
      throw tooLarge.toException();
    }
  }
}
