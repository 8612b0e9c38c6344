package dev.pawl.client.internal.consumer;

import dev.pawl.client.internal.transport.ClusterClient;
import dev.pawl.client.internal.transport.Scheduler;
import dev.pawl.protocol.PartitionRequest.OutputPage;
import dev.pawl.protocol.PartitionRequest.ReadOutputs;
import dev.pawl.protocol.PawlException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** The registrations and calls of an {@code OutputWatcher}. */
public final class SharedWatch {
  /**
   * A consumer, which has at most one read per partition. Each method takes the partition. None may
   * block.
   */
  public interface Reader {
    ReadOutputs createRequest(int partition);

    /** Sends the read with the consumer's own token. The result completes when that has ended. */
    CompletableFuture<?> startRead(int partition);

    /** Ends a read that was not sent, because it would find no output. */
    void onIdlePage(int partition, OutputPage page);

    /** Ends a read that was not sent, because the partition does not answer. */
    void onFailure(int partition, PawlException failure);
  }

  /** One consumer's interest in a stream. It must exist before that consumer's first read. */
  public final class Registration {
    final int streamId;
    final int ownerId;
    final Reader reader;

    /** Ascending. */
    private final int[] partitions;

    // Indexed by getIndex, and guarded by the watcher's monitor.
    final long[] announcedSequences;
    final long[] waitingCursors;
    final boolean[] isWaiting;

    private boolean isCancelled;

    private Registration(int streamId, int ownerId, int[] partitions, Reader reader) {
      this.streamId = streamId;
      this.ownerId = ownerId;
      this.partitions = partitions;
      this.reader = reader;
      announcedSequences = new long[partitions.length];
      waitingCursors = new long[partitions.length];
      isWaiting = new boolean[partitions.length];
    }

    /** Returns a negative number if the consumer does not read {@code partition}. */
    int getIndex(int partition) {
      int index = partition - partitions[0];
      return index >= 0 && index < partitions.length && partitions[index] == partition
          ? index
          : Arrays.binarySearch(partitions, partition);
    }

    /** Queues all first reads. One is sent in any case, so that it checks the consumer's token. */
    public void start() {
      synchronized (SharedWatch.this) {
        for (int partition : partitions) {
          getWatch(partition).startWatch();
          requestRead(partition, /* expectsOutputs= */ partition == getProbePartition());
        }
      }
    }

    public void requestRead(int partition, boolean expectsOutputs) {
      synchronized (SharedWatch.this) {
        if (!isCancelled) {
          getWatch(partition).requestRead(this, expectsOutputs);
        }
      }
    }

    /** Queues a read once an output may follow {@code cursor}. */
    public void readWhenBehind(int partition, long cursor) {
      synchronized (SharedWatch.this) {
        if (!isCancelled) {
          waitingCursors[getIndex(partition)] = cursor;
          isWaiting[getIndex(partition)] = true;
          getWatch(partition).readIfBehind(this);
        }
      }
    }

    public void cancel() {
      synchronized (SharedWatch.this) {
        if (isCancelled) {
          return;
        }
        isCancelled = true;
        registrationsByStreamId.computeIfPresent(
            streamId, (id, others) -> others.remove(this) && others.isEmpty() ? null : others);
        for (int partition : partitions) {
          getWatch(partition).remove(this);
        }
      }
    }

    /** Returns the partition in which a removal of the stream or subscription is noticed. */
    private int getProbePartition() {
      return partitions[streamId % partitions.length];
    }
  }

  private final ClusterClient client;
  private final Scheduler scheduler;
  private final Map<Integer, PartitionWatch> watchesByPartition = new HashMap<>();
  private final Map<Integer, Set<Registration>> registrationsByStreamId = new HashMap<>();

  public SharedWatch(ClusterClient client, Scheduler scheduler) {
    this.client = client;
    this.scheduler = scheduler;
  }

  /** {@code partitions} are those that {@code reader} reads: at least one, in ascending order. */
  public synchronized Registration register(
      int streamId, int ownerId, int[] partitions, Reader reader) {
    Registration registration = new Registration(streamId, ownerId, partitions, reader);
    registrationsByStreamId.computeIfAbsent(streamId, id -> new HashSet<>()).add(registration);
    Arrays.stream(partitions).forEach(partition -> getWatch(partition).addReader());
    getWatch(registration.getProbePartition()).addProbe(registration);
    return registration;
  }

  private PartitionWatch getWatch(int partition) {
    return watchesByPartition.computeIfAbsent(
        partition,
        ignored ->
            new PartitionWatch(
                this,
                registrationsByStreamId,
                client,
                scheduler,
                partition,
                client.getRouting().getPartitionCount()));
  }
}
