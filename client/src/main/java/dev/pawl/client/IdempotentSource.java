package dev.pawl.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.pawl.protocol.Bytes;
import dev.pawl.protocol.PartitionRequest.ClaimIdempotencyKey;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.Sources;
import dev.pawl.protocol.WireWriter;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The source behind an idempotency key: one batch, which is numbered the same in every attempt.
 *
 * <p>Two batches need not share a partition, so their marks cannot reveal a reused key. Before any
 * message is sent, the partition of the idempotency key itself commits the batch's digest, and
 * refuses every other. The source's id comes from that digest, so a batch that takes over an
 * expired key cannot meet a mark of its predecessor.
 *
 * <p>An outage can delay a repeat until the first attempt's marks have expired. So every attempt's
 * messages carry the time of the first claim, which makes partitions refuse them by then.
 */
final class IdempotentSource extends Source {
  /** A repeat that starts within the retention must find the claim before that expires. */
  private static final Duration MAX_CLAIM_TIMEOUT =
      Duration.ofMillis(Sources.EXPIRY_MARGIN_MILLIS * 3 / 4);

  private final String idempotencyKey;
  private final List<Message> messages;
  private final long digest;
  private long epoch;

  IdempotentSource(Sender sender, int streamId, String idempotencyKey, List<Message> messages) {
    super(sender, streamId);
    this.idempotencyKey = idempotencyKey;
    this.messages = messages;
    digest = computeDigest(idempotencyKey, messages);
  }

  /** Waits until the key is claimed, and then submits the messages. */
  CompletableFuture<List<SendResult>> sendBatch(PawlClient client) {
    int partition = sender.getPartitioner().getPartition(streamId, idempotencyKey.getBytes(UTF_8));
    var claim = new ClaimIdempotencyKey(streamId, Sources.getEphemeralId(idempotencyKey), digest);
    try {
      Duration timeout = Collections.min(List.of(sender.getDeliveryTimeout(), MAX_CLAIM_TIMEOUT));
      epoch =
          Sources.createEpoch(
              PawlClient.await(client.call(partition, claim, timeout)).timeMillis(), 0);
    } catch (PawlException e) {
      return CompletableFuture.completedFuture(
          Collections.nCopies(messages.size(), SendResult.ofUnsent(e)));
    }
    return submitBatch(messages);
  }

  @Override
  Chain createChain(int partition) {
    return new Chain(this, partition, Sources.getEphemeralId(digest), Sources.NO_SEQUENCE);
  }

  @Override
  void admit(
      Chain chain, long sequence, int checksum, Message message, SendCallback callback, long tag) {
    if (chain.fault != null) {
      sender.complete(callback, tag, SendStatus.REJECTED, chain.fault.describeForLaterMessage());
      return;
    }

    sender.append(chain, epoch, chain.lastSequence, sequence, checksum, message, callback, tag);
  }

  private static long computeDigest(String idempotencyKey, List<Message> messages) {
    MessageDigest sha256 = Sources.createSha256();
    WireWriter encoded = new WireWriter().writeString(idempotencyKey);
    for (Message message : messages) {
      message.write(encoded);
      sha256.update(encoded.getArray(), 0, encoded.getSize());
      encoded.truncate(0);
    }
    return Bytes.getLong(sha256.digest(), 0);
  }
}
