package dev.pawl.client.internal.producer;

import dev.pawl.client.internal.message.BatchEntry;
import dev.pawl.client.internal.message.BatchResult;
import dev.pawl.client.internal.transport.DelegatedToken;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.routing.StreamRouting;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One call of {@code Producer.sendBatch}, with the source partitions that it has leased. */
public final class PooledBatch {
  /** The lock is released this often, so that a large batch does not delay transmissions. */
  private static final int MESSAGES_PER_LOCK = 128;

  private final Sender sender;
  private final SourcePartitionPool pool;
  private final List<? extends BatchEntry> messages;
  private final BatchCallback callback;

  /** Guarded by the producer's lock. */
  private final Map<Long, SourcePartitionPool.Lease> leasesByStreamAndPartition = new HashMap<>();

  private final SequencedSourceState sequencedSource;
  private final @Nullable SequencedSend[] sequencedSends;
  private int submittedCount;
  private final StreamRouting[] routings;

  public PooledBatch(
      Sender sender,
      SourcePartitionPool pool,
      List<? extends BatchEntry> messages,
      @Nullable DelegatedToken delegation) {
    this.sender = sender;
    this.pool = pool;
    this.messages = messages;
    callback = new BatchCallback(messages.size(), delegation);
    sequencedSource = new SequencedSourceState(sender);
    sequencedSends = new SequencedSend[messages.size()];
    routings = new StreamRouting[messages.size()];
  }

  /**
   * Submits the messages, and waits while the buffer is full. If the thread is interrupted or the
   * producer is closed, the rest are rejected.
   */
  public CompletableFuture<List<BatchResult>> submit() {
    try {
      int[] partitions = routeMessages();
      while (submittedCount < partitions.length) {
        submitChunk(partitions);
      }
    } catch (PawlException e) {
      callback.rejectUnsent(submittedCount, e);
    }
    // A stage that the caller has cancelled or timed out would skip its action.
    return callback.getFuture().whenComplete((results, error) -> releaseSourcePartitions()).copy();
  }

  private int[] routeMessages() {
    int[] partitions = new int[messages.size()];
    for (int index = 0; index < partitions.length; index++) {
      BatchEntry next = messages.get(index);
      if (next.hasSequence()) {
        SequencedSend send =
            sequencedSource.createSend(
                next.streamId(), next.sequenceEpoch(), next.sequence(), next.message(), callback);
        sequencedSends[index] = send;
        partitions[index] = send.partition;
      } else {
        routings[index] = sender.getRouting(next.streamId());
        partitions[index] = next.message().getPartition(routings[index]);
      }
    }
    return partitions;
  }

  private void submitChunk(int[] partitions) {
    int endIndex = Math.min(partitions.length, submittedCount + MESSAGES_PER_LOCK);
    long nowNanos = System.nanoTime();
    synchronized (sender) {
      sender.beginSubmission(nowNanos);
      for (; submittedCount < endIndex; submittedCount++) {
        submitMessage(messages.get(submittedCount), partitions[submittedCount]);
      }
    }
  }

  private void submitMessage(BatchEntry next, int partition) {
    SequencedSend send = sequencedSends[submittedCount];
    if (send != null) {
      sender.admit(
          sequencedSource.getSourcePartition(partition),
          next.sequence(),
          0,
          next.message(),
          send,
          submittedCount,
          /* mayBlock= */ true);
      return;
    }
    // A partition has 16 bits, and Long's hash would combine a higher shift with them.
    Long key = (long) next.streamId() << Short.SIZE | partition;
    SourcePartitionPool.Lease lease = leasesByStreamAndPartition.get(key);
    long knownFailureCount = EphemeralSourceState.NO_FAILURE;
    if (lease == null) {
      lease = pool.acquire(routings[submittedCount], partition);
      leasesByStreamAndPartition.put(key, lease);
      knownFailureCount = EphemeralSourceState.ALL_FAILURES;
    }
    sender.admit(
        lease.sourcePartition(),
        knownFailureCount,
        0,
        next.message(),
        callback,
        submittedCount,
        /* mayBlock= */ true);
  }

  private void releaseSourcePartitions() {
    synchronized (sender) {
      leasesByStreamAndPartition.values().forEach(SourcePartitionPool.Lease::release);
    }
  }
}
