package dev.pawl.control.node;

import java.util.Set;

/** Tells the transport where peers are. */
public interface PeerDirectory {
  /**
   * Gives a peer's {@code host:port}, when it is first known and whenever it changes. Frames for a
   * node with no address are dropped. Called on loop 0.
   */
  void setPeerAddress(int nodeId, String address);

  /** A node has left the cluster, so connections to it can be closed. Called on loop 0. */
  void removePeer(int nodeId);

  /** Returns the ids of the nodes that this node's configuration lists. */
  default Set<Integer> getConfiguredPeerIds() {
    return Set.of();
  }
}
