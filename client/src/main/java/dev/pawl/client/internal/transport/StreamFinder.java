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
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.Supplier;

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
  private final StreamLookups lookups;
  private final Duration timeout;

  /** The index of the slice to ask next. It changes only when a partition does not answer. */
  private volatile int nextIndex;

  public StreamFinder(ClusterClient client, StreamLookups lookups, Duration timeout) {
    this.client = client;
    this.lookups = lookups;
    this.timeout = timeout;
  }

  /**
   * Returns the result of {@code read}, which must have no effect, for the stream's id. It reads
   * the name's last id during the lookup, and discards that result if the lookup gives another.
   */
  public <T> T readStream(String tenant, String stream, IntFunction<T> read) {
    StreamLookups.Name name = createName(tenant, stream);
    Integer lastId = lookups.findLastId(name);
    if (lastId == null) {
      return read.apply(findStream(tenant, stream).id());
    }
    CompletableFuture<StreamDefinition> lookup = lookups.shareLookup(name, () -> askLeader(name));
    Supplier<T> outcome;
    try {
      T result = read.apply(lastId);
      outcome = () -> result;
    } catch (PawlException e) {
      if (Retries.isRetriable(e.getCode())) {
        throw e;
      }
      outcome =
          () -> {
            throw e;
          };
    }
    int streamId = finishLookup(name, lookup).id();
    return streamId == lastId ? outcome.get() : read.apply(streamId);
  }

  public StreamDefinition findStream(String tenant, String stream) {
    StreamLookups.Name name = createName(tenant, stream);
    return finishLookup(name, askLeader(name));
  }

  private StreamLookups.Name createName(String tenant, String stream) {
    DelegatedToken delegation = client.findDelegation();
    return new StreamLookups.Name(
        delegation == null ? null : delegation.getTokenId(), tenant, stream);
  }

  private CompletableFuture<StreamDefinition> askLeader(StreamLookups.Name name) {
    return client.call(
        Routing.CATALOG_GROUP,
        new DescribeStream(name.tenant(), name.stream()),
        client.extendTimeout(LEADER_TIMEOUT));
  }

  private StreamDefinition finishLookup(
      StreamLookups.Name name, CompletableFuture<StreamDefinition> leaderAnswer) {
    try {
      StreamDefinition found = fetchStream(name.tenant(), name.stream(), leaderAnswer);
      lookups.setLastId(name, found.id());
      return found;
    } catch (PawlException e) {
      lookups.removeLastId(name);
      throw e;
    }
  }

  private StreamDefinition fetchStream(
      String tenant, String stream, CompletableFuture<StreamDefinition> leaderAnswer) {
    try {
      return await(leaderAnswer);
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
    return await(client.call(Routing.CATALOG_GROUP, new DescribeStream(tenant, stream)));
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
