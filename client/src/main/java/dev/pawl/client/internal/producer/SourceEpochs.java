package dev.pawl.client.internal.producer;

import dev.pawl.client.internal.transport.ClusterClient;
import dev.pawl.client.internal.transport.Threads;
import dev.pawl.protocol.PartitionRequest.GetSourceEpoch;
import dev.pawl.protocol.Sources;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The epoch that each partition last issued to a client. The client's clock decides only when to
 * ask again: a partition refuses an epoch that is too old. Thread-safe.
 */
public final class SourceEpochs {
  /** An issued epoch, and when it was asked for. */
  record Epoch(long value, long requestedAtMillis) {
    boolean needsRefresh(long nowMillis) {
      return nowMillis - requestedAtMillis > MAX_AGE_MILLIS / 2;
    }
  }

  /** Leaves a message its whole delivery timeout before the epoch expires. */
  private static final long MAX_AGE_MILLIS = Sources.EPHEMERAL_RETENTION_MILLIS / 2;

  private final ClusterClient client;
  private final Map<Integer, Epoch> epochsByPartition = new ConcurrentHashMap<>();

  public SourceEpochs(ClusterClient client) {
    this.client = client;
  }

  /**
   * Returns a partition's epoch, unless there is none that is recent enough to start a source
   * partition.
   */
  @Nullable Epoch find(int partition, long nowMillis) {
    Epoch epoch = epochsByPartition.get(partition);
    return epoch == null || nowMillis - epoch.requestedAtMillis() > MAX_AGE_MILLIS ? null : epoch;
  }

  /** Asks a partition for its current epoch. */
  CompletableFuture<Long> fetch(int partition, Duration timeout) {
    long nowMillis = Threads.getMonotonicMillis();
    return client
        .call(partition, new GetSourceEpoch(), timeout)
        .thenApply(
            issued -> {
              epochsByPartition.put(partition, new Epoch(issued.elapsedMillis(), nowMillis));
              return issued.elapsedMillis();
            });
  }

  CompletableFuture<Long> findOrFetch(int partition, Duration timeout) {
    Epoch epoch = find(partition, Threads.getMonotonicMillis());
    return epoch == null
        ? fetch(partition, timeout)
        : CompletableFuture.completedFuture(epoch.value());
  }

  /** Forgets an epoch that the partition no longer accepts. */
  void discard(int partition) {
    epochsByPartition.remove(partition);
  }
}
