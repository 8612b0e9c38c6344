package dev.pawl.client;

import static dev.pawl.protocol.NodeStatus.NO_CLUSTER;

import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.NodeRequest.Welcome;
import dev.pawl.protocol.PawlException;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Keeps a client with the first cluster that answers it. Stream ids, routing and source marks mean
 * something else in any other, such as one that is formed again at the same addresses. Thread-safe.
 */
final class ClusterBinding {
  private final AtomicLong clusterId = new AtomicLong(NO_CLUSTER);

  long getClusterId() {
    return clusterId.get();
  }

  /** Throws unless a node belongs to this client's cluster, which it then does until it exits. */
  void checkNode(Welcome welcome) {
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
  }
}
