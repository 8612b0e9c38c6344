package dev.pawl.client.internal.consumer;

import dev.pawl.client.OutputWatcher;
import dev.pawl.client.PawlClient;
import dev.pawl.client.internal.transport.Scheduler;
import dev.pawl.protocol.PartitionRequest.OutputPage;
import dev.pawl.protocol.PartitionRequest.ReadOutputs;
import dev.pawl.protocol.PawlException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** The registrations and calls of an {@link OutputWatcher}. */
public final class SharedWatch {
  /**
   * A consumer, which has at most one read per partition. Each method takes the partition's index.
   * None may block.
   */
  public interface Reader {
    ReadOutputs createRequest(int index);

    /** Sends the read with the consumer's own token. The result completes when that has ended. */
    CompletableFuture<?> startRead(int index);

    /** Ends a read that was not sent, because it would find no output. */
    void onIdlePage(int index, OutputPage page);

    /** Ends a read that was not sent, because the partition does not answer. */
    void onFailure(int index, PawlException failure);
  }

  /** One consumer's interest in a stream. It must exist before that consumer's first read. */
  public final class Registration {
    final int streamId;
    final int ownerId;
    final Reader reader;

    // Indexed by partition - 1, and guarded by the watcher's monitor.
    final long[] announcedSequences = new long[partitions.size()];
    final long[] waitingCursors = new long[partitions.size()];
    final boolean[] isWaiting = new boolean[partitions.size()];

    private final int[] indexes;
    private boolean isCancelled;

    private Registration(int streamId, int ownerId, int[] indexes, Reader reader) {
      this.streamId = streamId;
      this.ownerId = ownerId;
      this.indexes = indexes;
      this.reader = reader;
    }

    /** Queues all first reads. One is sent in any case, so that it checks the consumer's token. */
    public void start() {
      synchronized (SharedWatch.this) {
        for (int index : indexes) {
          partitions.get(index).startWatch();
          requestRead(index, /* expectsOutputs= */ index == getProbeIndex());
        }
      }
    }

    public void requestRead(int index, boolean expectsOutputs) {
      synchronized (SharedWatch.this) {
        if (!isCancelled) {
          partitions.get(index).requestRead(this, expectsOutputs);
        }
      }
    }

    /** Queues a read once an output may follow {@code cursor}. */
    public void readWhenBehind(int index, long cursor) {
      synchronized (SharedWatch.this) {
        if (!isCancelled) {
          waitingCursors[index] = cursor;
          isWaiting[index] = true;
          partitions.get(index).readIfBehind(this);
        }
      }
    }

    public void cancel() {
      synchronized (SharedWatch.this) {
        isCancelled = true;
        registrationsByStreamId.computeIfPresent(
            streamId, (id, others) -> others.remove(this) && others.isEmpty() ? null : others);
        for (int index : indexes) {
          partitions.get(index).remove(this);
        }
      }
    }

    /** Returns the partition in which a removal of the stream or subscription is noticed. */
    private int getProbeIndex() {
      return indexes[streamId % indexes.length];
    }
  }

  private final List<PartitionWatch> partitions;
  private final Map<Integer, Set<Registration>> registrationsByStreamId = new HashMap<>();

  public SharedWatch(PawlClient client, Scheduler scheduler) {
    int partitionCount = client.getRouting().partitioner().partitionCount();
    partitions =
        IntStream.range(0, partitionCount)
            .mapToObj(
                index ->
                    new PartitionWatch(
                        this, registrationsByStreamId, client, scheduler, index, partitionCount))
            .toList();
  }

  /** {@code indexes} are the partitions that {@code reader} reads. */
  public synchronized Registration register(
      int streamId, int ownerId, int[] indexes, Reader reader) {
    Registration registration = new Registration(streamId, ownerId, indexes, reader);
    registrationsByStreamId.computeIfAbsent(streamId, id -> new HashSet<>()).add(registration);
    if (indexes.length > 0) {
      partitions.get(registration.getProbeIndex()).addProbe(registration);
    }
    return registration;
  }
}
