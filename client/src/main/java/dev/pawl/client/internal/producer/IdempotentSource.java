package dev.pawl.client.internal.producer;

import static java.util.Objects.requireNonNull;

import dev.pawl.client.internal.message.BatchResult;
import dev.pawl.client.internal.message.OutgoingMessage;
import dev.pawl.client.internal.message.SendListener;
import dev.pawl.client.internal.message.SendOutcome;
import dev.pawl.client.internal.transport.ClusterClient;
import dev.pawl.client.internal.transport.Futures;
import dev.pawl.client.internal.transport.Threads;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.PartitionRequest.ClaimIdempotencyKey;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.Sources;
import dev.pawl.protocol.routing.StreamRouting;
import dev.pawl.protocol.wire.Bytes;
import dev.pawl.protocol.wire.Sha256;
import dev.pawl.protocol.wire.WireWriter;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;

/**
 * The source behind an idempotency key: one batch, which is numbered the same in every attempt.
 *
 * <p>Two batches need not share a partition, so their marks cannot reveal a reused key. Before any
 * message is sent, the partition of the idempotency key itself commits the batch's digest, and
 * refuses every other. The source's id comes from that digest, so a batch that takes over an
 * expired key cannot meet a mark of its predecessor.
 *
 * <p>An outage can delay an attempt until another attempt's marks have expired. So its epochs must
 * be older than those marks, which makes partitions refuse it by then. The first attempt's were
 * issued before its claim. A repeat goes back from the current ones by the whole retention.
 */
public final class IdempotentSource extends StreamSource {
  /** A repeat that starts within the retention must have its claim and epochs within the margin. */
  private static final long MAX_CLAIM_TIMEOUT_MILLIS = Sources.EXPIRY_MARGIN_MILLIS * 3 / 4;

  private final String idempotencyKey;
  private final List<? extends OutgoingMessage> messages;
  private final long digest;
  private final Map<Integer, Long> epochsByPartition = new HashMap<>();
  private final long claimDeadlineMillis;

  public IdempotentSource(
      Sender sender,
      StreamRouting routing,
      String idempotencyKey,
      List<? extends OutgoingMessage> messages) {
    super(sender, routing);
    this.idempotencyKey = idempotencyKey;
    this.messages = messages;
    digest = computeDigest(idempotencyKey, messages);
    claimDeadlineMillis =
        Threads.getMonotonicMillis()
            + Math.min(sender.getDeliveryTimeout().toMillis(), MAX_CLAIM_TIMEOUT_MILLIS);
  }

  /** Waits until the key is claimed, and then submits the messages, numbered by their indexes. */
  public CompletableFuture<List<BatchResult>> sendBatch(ClusterClient client) {
    BatchCallback callback = new BatchCallback(messages.size(), client.findDelegation());
    int submittedCount = 0;
    int partition = routing.getPartition(idempotencyKey);
    var claim = new ClaimIdempotencyKey(streamId, Sources.getEphemeralId(idempotencyKey), digest);
    RefusalReporter reporter = new RefusalReporter(client, streamId);
    CompletableFuture<Boolean> submission = new CompletableFuture<>();
    try {
      reporter.reportWhilePending(submission);
      collectEpochs(sender.getEpochs()::findOrFetch, 0);
      if (Futures.await(client.call(partition, claim, getRemainingTimeout())).isRepeat()) {
        collectEpochs(
            sender.getEpochs()::fetch,
            Sources.EPHEMERAL_RETENTION_MILLIS + Sources.EXPIRY_MARGIN_MILLIS);
      }
      if (Threads.getMonotonicMillis() > claimDeadlineMillis) {
        throw new PawlException(
            ErrorCode.UNAVAILABLE, "the idempotency key was not claimed in time");
      }
      for (; submittedCount < messages.size(); submittedCount++) {
        OutgoingMessage message = messages.get(submittedCount);
        sender.submit(
            this, submittedCount, 0, message, callback, submittedCount, /* mayBlock= */ true);
      }
    } catch (PawlException e) {
      callback.rejectUnsent(submittedCount, e);
    } finally {
      submission.complete(true);
    }
    return reporter.reportFailedMessages(callback.getFuture());
  }

  @Override
  SourcePartitionState createSourcePartition(int partition) {
    return new SourcePartitionState(
        this, partition, Sources.getEphemeralId(digest), Sources.NO_SEQUENCE);
  }

  @Override
  void admit(
      SourcePartitionState sourcePartition,
      long sequence,
      int checksum,
      OutgoingMessage message,
      SendListener callback,
      long tag) {
    if (sourcePartition.fault != null) {
      sender.complete(
          callback, tag, SendOutcome.REJECTED, sourcePartition.fault.describeForLaterMessage());
      return;
    }

    sender.append(
        sourcePartition,
        requireNonNull(epochsByPartition.get(sourcePartition.partition)),
        sourcePartition.lastSequence,
        sequence,
        checksum,
        message,
        callback,
        tag);
  }

  /** Sets the epoch of each partition that the batch reaches to an issued one, less an age. */
  private void collectEpochs(
      BiFunction<Integer, Duration, CompletableFuture<Long>> issuer, long ageMillis) {
    Map<Integer, CompletableFuture<Long>> issued = new HashMap<>();
    for (OutgoingMessage message : messages) {
      issued.computeIfAbsent(
          message.getPartition(routing),
          partition -> issuer.apply(partition, getRemainingTimeout()));
    }
    issued.forEach(
        (partition, epoch) ->
            epochsByPartition.put(partition, Math.max(0, Futures.await(epoch) - ageMillis)));
  }

  private Duration getRemainingTimeout() {
    return Duration.ofMillis(Math.max(1, claimDeadlineMillis - Threads.getMonotonicMillis()));
  }

  private static long computeDigest(
      String idempotencyKey, List<? extends OutgoingMessage> messages) {
    MessageDigest sha256 = Sha256.createDigest();
    WireWriter encoded = new WireWriter().writeString(idempotencyKey);
    for (OutgoingMessage message : messages) {
      message.write(encoded);
      sha256.update(encoded.getArray(), 0, encoded.getSize());
      encoded.truncate(0);
    }
    return Bytes.getLong(sha256.digest(), 0);
  }
}
