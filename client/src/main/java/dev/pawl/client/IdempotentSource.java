package dev.pawl.client;

import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.Partitioner;
import dev.pawl.protocol.Sources;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.zip.CRC32C;

/**
 * The source behind an idempotency key: one batch, which is numbered the same in every attempt.
 *
 * <p>Each partition's messages are numbered so that the last has {@link #LAST_SEQUENCE}, and all
 * carry the checksum of the whole batch. So another batch under the same key, even a shorter one,
 * meets the first batch's mark and is refused, instead of passing as duplicates below it.
 */
final class IdempotentSource extends Source {
  private static final long LAST_SEQUENCE = Integer.MAX_VALUE;

  private final long sourceId;

  IdempotentSource(Sender sender, int streamId, String idempotencyKey) {
    super(sender, streamId);
    sourceId = Sources.getEphemeralId(idempotencyKey);
  }

  CompletableFuture<List<SendResult>> sendBatch(List<Message> messages) {
    Partitioner partitioner = sender.getPartitioner();
    CRC32C checksum = new CRC32C();
    int[] remainingCounts = new int[partitioner.partitionCount() + 1];
    for (Message message : messages) {
      Failure tooLarge = message.checkLimits();
      if (tooLarge != null) {
        throw tooLarge.toException();
      }
      message.updateChecksum(checksum);
      remainingCounts[message.getPartition(partitioner, streamId)]++;
    }
    List<CompletableFuture<SendResult>> futures = new ArrayList<>();
    for (Message message : messages) {
      long sequence =
          LAST_SEQUENCE - --remainingCounts[message.getPartition(partitioner, streamId)];
      SendFuture future = new SendFuture();
      sender.submit(
          this, sequence, (int) checksum.getValue(), message, future, 0, /* mayBlock= */ true);
      futures.add(future);
    }
    return PawlClient.collectResults(futures).thenApply(IdempotentSource::correctDuplicates);
  }

  @Override
  Chain createChain(int partition) {
    return new Chain(this, partition, sourceId, Sources.NO_SEQUENCE);
  }

  @Override
  void admit(
      Chain chain, long sequence, int checksum, Message message, SendCallback callback, long tag) {
    if (chain.fault != null) {
      sender.complete(callback, tag, SendStatus.REJECTED, chain.fault.describeForLaterMessage());
      return;
    }

    sender.append(chain, sender.createEphemeralEpoch(), sequence, checksum, message, callback, tag);
  }

  /** After a mismatch, a duplicate means only that another batch used the sequence. */
  private static List<SendResult> correctDuplicates(List<SendResult> results) {
    for (SendResult candidate : results) {
      Failure failure = candidate.failure();
      if (failure != null && failure.code() == ErrorCode.SOURCE_MISMATCH) {
        SendResult rejection = new SendResult(SendStatus.REJECTED, failure);
        return results.stream()
            .map(result -> result.status() == SendStatus.DUPLICATE ? rejection : result)
            .toList();
      }
    }
    return results;
  }
}
