package dev.pawl.client.internal.transport;

import static dev.pawl.client.internal.transport.Futures.await;
import static java.util.Objects.requireNonNullElse;

import dev.pawl.protocol.CatalogRequest.DescribeStream;
import dev.pawl.protocol.CatalogRequest.ListTenantPartitions;
import dev.pawl.protocol.CatalogRequest.TenantPartitions;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.NodeRequest.FindStream;
import dev.pawl.protocol.PartitionRequest;
import dev.pawl.protocol.PartitionRequest.CheckStream;
import dev.pawl.protocol.PartitionRequest.CheckedStream;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.Routing;
import dev.pawl.protocol.StreamDefinition;
import dev.pawl.protocol.values.ClusterFeature;
import java.time.Duration;
import java.util.List;
import java.util.function.IntFunction;

/**
 * Resolves a stream's name, also while the catalog has no leader. Thread-safe.
 *
 * <p>It then reads a node's copy, which may lack a stream, have a removed namesake, or have
 * outdated modules. A removal or deploy that succeeded is in force on all of the stream's
 * partitions, so any one of them can correct the last two cases.
 */
public final class StreamFinder {
  private static final Duration LEADER_TIMEOUT = Duration.ofMillis(500);

  /** A partition may take the elapsed time divided by this, so that slow ones answer too. */
  private static final int BACKOFF_DIVISOR = 4;

  private final ClusterClient client;
  private final RecentStreamIds recentIds;
  private final Duration timeout;

  /** The index of the slice to ask next. It changes only when a partition does not answer. */
  private volatile int nextIndex;

  public StreamFinder(ClusterClient client, RecentStreamIds recentIds, Duration timeout) {
    this.client = client;
    this.recentIds = recentIds;
    this.timeout = timeout;
  }

  /**
   * Returns the result of {@code read}, which must have no effect, for the stream's id. It first
   * tries a recent id. Ids are never reused, and every partition refuses that of a removed stream
   * before the removal, or the creation of a namesake, succeeds.
   */
  public <T> T readStream(String tenant, String stream, IntFunction<T> read) {
    RecentStreamIds.Entry recent = recentIds.find(createName(tenant, stream));
    if (recent == null) {
      return read.apply(findStream(tenant, stream).id());
    }
    try {
      T result = read.apply(recent.streamId());
      if (recentIds.isRecent(recent)) {
        return result;
      }
    } catch (PawlException e) {
      if (Retries.isRetriable(e.getCode())) {
        throw e;
      }
      int streamId = findStream(tenant, stream).id();
      if (streamId == recent.streamId()) {
        throw e;
      }
      return read.apply(streamId);
    }
    return read.apply(findStream(tenant, stream).id());
  }

  public StreamDefinition findStream(String tenant, String stream) {
    RecentStreamIds.Name name = createName(tenant, stream);
    long startNanos = recentIds.readClockNanos();
    try {
      StreamDefinition found = fetchStream(tenant, stream);
      recentIds.add(name, new RecentStreamIds.Entry(found.id(), startNanos));
      return found;
    } catch (PawlException e) {
      recentIds.remove(name);
      throw e;
    }
  }

  private RecentStreamIds.Name createName(String tenant, String stream) {
    DelegatedToken delegation = client.findDelegation();
    return new RecentStreamIds.Name(
        delegation == null ? null : delegation.getTokenId(), tenant, stream);
  }

  private StreamDefinition fetchStream(String tenant, String stream) {
    DescribeStream describe = new DescribeStream(tenant, stream);
    try {
      return await(
          client.call(Routing.CATALOG_GROUP, describe, client.extendTimeout(LEADER_TIMEOUT)));
    } catch (PawlException e) {
      if (!Retries.isRetriable(e.getCode())) {
        throw e;
      }
    }
    try {
      StreamDefinition copy = await(client.callAnyNode(new FindStream(tenant, stream)));
      return requireNonNullElse(checkStream(copy.id()).definition(), copy);
    } catch (PawlException e) {
      if (e.getCode() != ErrorCode.NOT_FOUND) {
        throw e;
      }
    }
    // Only the leader can say that no stream has the name.
    return await(client.call(Routing.CATALOG_GROUP, describe));
  }

  /** Returns all partitions in a cluster without slices, and while the catalog has no leader. */
  public TenantPartitions findTenantPartitions(String tenant, StreamResolver resolver) {
    if (client.getRouting().clusterVersion() >= ClusterFeature.SLICES.getVersion()) {
      try {
        TenantPartitions found =
            await(
                client.call(
                    Routing.CATALOG_GROUP,
                    new ListTenantPartitions(tenant),
                    client.extendTimeout(LEADER_TIMEOUT)));
        await(resolver.requirePartition(found.withTotals().stream().reduce(0, Math::max)));
        return found;
      } catch (PawlException e) {
        if (!Retries.isRetriable(e.getCode())) {
          throw e;
        }
      }
    }
    List<Integer> all = client.listPartitions(PartitionRequest.ALL_STREAMS);
    return new TenantPartitions(all, all);
  }

  /** Asks the stream's partitions in turn until one answers, and throws its error if it has one. */
  private CheckedStream checkStream(int streamId) {
    long startNanos = System.nanoTime();
    List<Integer> partitions = client.listPartitions(streamId);
    int index = nextIndex % partitions.size();
    while (true) {
      long attemptNanos =
          Math.max(LEADER_TIMEOUT.toNanos(), (System.nanoTime() - startNanos) / BACKOFF_DIVISOR);
      try {
        return await(
            client.call(
                partitions.get(index),
                new CheckStream(streamId),
                client.extendTimeout(Duration.ofNanos(attemptNanos))));
      } catch (PawlException e) {
        if (!Retries.isRetriable(e.getCode())
            || client.isClosed()
            || System.nanoTime() - startNanos >= timeout.toNanos()) {
          throw e;
        }
      }
      index = (index + 1) % partitions.size();
      nextIndex = index;
    }
  }
}
