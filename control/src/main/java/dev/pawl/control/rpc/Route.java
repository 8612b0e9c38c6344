package dev.pawl.control.rpc;

import dev.pawl.replication.Replica;

/**
 * The way to a node.
 *
 * @param relayId the node that passes messages on, or {@link Replica#NO_NODE}
 */
public record Route(int nodeId, int relayId) {
  public static Route direct(int nodeId) {
    return new Route(nodeId, Replica.NO_NODE);
  }
}
