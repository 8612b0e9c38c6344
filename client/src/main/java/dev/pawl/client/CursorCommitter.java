package dev.pawl.client;

import dev.pawl.protocol.PartitionRequest.CommitCursor;
import dev.pawl.protocol.Partitioner;
import dev.pawl.protocol.Request.Done;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLongArray;

/** Commits cursors to one subscription, in the partitions where they have advanced. Thread-safe. */
final class CursorCommitter {
  private final PawlClient client;
  private final int streamId;
  private final String subscription;
  private final AtomicLongArray committedSequences;

  CursorCommitter(PawlClient client, int streamId, String subscription) {
    this.client = client;
    this.streamId = streamId;
    this.subscription = subscription;
    committedSequences = new AtomicLongArray(client.getRouting().partitioner().partitionCount());
  }

  /** Commits the partitions of {@code shard}, which the cursor must cover. */
  CompletableFuture<Done> commit(Cursor cursor, Shard shard) {
    Partitioner partitioner = client.getRouting().partitioner();
    cursor.requireScope(partitioner, streamId, shard);
    long[] sequences = cursor.copySequences();
    List<CompletableFuture<Long>> commits =
        Arrays.stream(shard.listPartitionIndexes(partitioner.partitionCount()))
            .filter(index -> sequences[index] > committedSequences.get(index))
            .mapToObj(index -> commitPartition(index, sequences[index]))
            .toList();
    return PawlClient.collectResults(commits).thenApply(committed -> new Done());
  }

  private CompletableFuture<Long> commitPartition(int index, long sequence) {
    return client
        .call(index + 1, new CommitCursor(streamId, subscription, sequence))
        .thenApply(done -> committedSequences.accumulateAndGet(index, sequence, Math::max));
  }
}
