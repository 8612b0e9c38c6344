package dev.pawl.client.internal.transport;

import static dev.pawl.protocol.NodeStatus.NO_CLUSTER;

import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.NodeRequest.Welcome;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.values.Incarnation;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Keeps a client with the first cluster that answers it. Stream ids, routing and source marks mean
 * something else in any other, such as one that is formed again at the same addresses, and so do
 * the ids of a sibling {@link Incarnation}. Thread-safe.
 */
public final class ClusterBinding {
  private final AtomicLong clusterId = new AtomicLong(NO_CLUSTER);
  private List<Incarnation> lineage = List.of();
  private volatile boolean isSuperseded;

  /** Returns whether a node has refused this client's incarnation as one that was given up. */
  public boolean isSuperseded() {
    return isSuperseded;
  }

  public long getClusterId() {
    return clusterId.get();
  }

  /** Throws unless a node belongs to this client's cluster, which it then does until it exits. */
  public void checkNode(Welcome welcome) {
    if (welcome.clusterId() == NO_CLUSTER) {
      throw new PawlException(
          ErrorCode.NOT_INITIALIZED,
          "it has joined no cluster yet; 'pawl cluster status' says why, and 'pawl cluster init' creates one");
    }
    clusterId.compareAndSet(NO_CLUSTER, welcome.clusterId());
    if (welcome.clusterId() != clusterId.get()) {
      throw new PawlException(
          ErrorCode.CLUSTER_MISMATCH,
          ("it belongs to cluster %016x, but this client is connected to cluster %016x; if the"
                  + " cluster was replaced, connect a new client and look its streams up again")
              .formatted(welcome.clusterId(), clusterId.get()));
    }
    checkLineage(welcome.incarnations());
  }

  /** A node whose catalog is behind has the start of this client's lineage. */
  private synchronized void checkLineage(List<Incarnation> other) {
    int commonCount = Math.min(lineage.size(), other.size());
    if (lineage.subList(0, commonCount).equals(other.subList(0, commonCount))) {
      lineage = other.size() > lineage.size() ? other : lineage;
    } else if (other.get(other.size() - 1).historyEpoch()
        < lineage.get(lineage.size() - 1).historyEpoch()) {
      throw new PawlException(
          ErrorCode.UNAVAILABLE, "its catalog is one that the cluster has given up");
    } else {
      isSuperseded = true;
      throw new PawlException(
          ErrorCode.CLUSTER_MISMATCH,
          "an accepted loss has left no trace of the catalog that this client used, so its ids may name other streams; connect a new client and look its streams up again");
    }
  }
}
