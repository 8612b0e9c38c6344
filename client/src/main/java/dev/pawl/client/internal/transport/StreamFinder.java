package dev.pawl.client.internal.transport;

import static dev.pawl.client.PawlClient.await;
import static java.util.Objects.requireNonNullElse;

import dev.pawl.client.PawlClient;
import dev.pawl.protocol.CatalogRequest.DescribeStream;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.NodeRequest.FindStream;
import dev.pawl.protocol.PartitionRequest.CheckStream;
import dev.pawl.protocol.PartitionRequest.CheckedStream;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.Routing;
import dev.pawl.protocol.StreamDefinition;
import java.time.Duration;
import java.util.List;

/**
 * Resolves a stream's name, also while the catalog has no leader. Thread-safe.
 *
 * <p>It then reads a node's copy, which may lack a stream, have a removed namesake, or have
 * outdated modules. A removal or deploy that succeeded is in force on all of the stream's
 * partitions, so any one of them can correct the last two cases.
 */
public final class StreamFinder {
  private static final Duration LEADER_TIMEOUT = Duration.ofMillis(500);

  private final PawlClient client;
  private final Duration timeout;

  /** The index of the slice to ask next. It changes only when a partition does not answer. */
  private volatile int nextIndex;

  public StreamFinder(PawlClient client, Duration timeout) {
    this.client = client;
    this.timeout = timeout;
  }

  public StreamDefinition findStream(String tenant, String stream) {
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

  /** Asks the stream's partitions in turn until one answers, and throws its error if it has one. */
  private CheckedStream checkStream(int streamId) {
    long startNanos = System.nanoTime();
    List<Integer> partitions = client.listPartitions(streamId);
    int index = nextIndex % partitions.size();
    while (true) {
      try {
        return await(
            client.call(
                partitions.get(index),
                new CheckStream(streamId),
                client.extendTimeout(LEADER_TIMEOUT)));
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
