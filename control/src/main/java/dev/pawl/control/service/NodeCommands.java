package dev.pawl.control.service;

import dev.pawl.control.catalog.Catalog;
import dev.pawl.control.catalog.Row.NodeRow;
import dev.pawl.control.catalog.Row.NodeState;
import dev.pawl.control.catalog.Transaction;
import dev.pawl.control.placement.ReplicaPlanner;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.NodeSpec;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.Principal;
import dev.pawl.protocol.Request.Done;
import java.util.List;
import java.util.regex.Pattern;

/** The requests that change the cluster's nodes. The controller then moves the replicas. */
public final class NodeCommands {
  private static final int MAX_ADDRESS_LENGTH = 300;
  private static final Pattern ADDRESS = Pattern.compile("[\\w.:%\\[\\]-]+:\\d{1,5}");

  private final Transaction transaction;
  private final Catalog catalog;

  NodeCommands(Transaction transaction, Principal principal) {
    Checks.requireOperator(principal);
    this.transaction = transaction;
    this.catalog = transaction.getCatalog();
  }

  /** Checks the form of {@code node}, and that no other has its id or address. */
  public static void requireNewNode(NodeSpec node, List<NodeSpec> others) {
    if (node.id() < 1) {
      throw new PawlException(
          ErrorCode.INVALID_ARGUMENT, "node id " + node.id() + " is not positive");
    }
    if (node.address().length() > MAX_ADDRESS_LENGTH
        || !ADDRESS.matcher(node.address()).matches()) {
      throw new PawlException(
          ErrorCode.INVALID_ARGUMENT, "the address of node " + node.id() + " is not host:port");
    }
    if (!node.zone().isEmpty()) {
      Checks.requireName("zone", node.zone());
    }
    for (NodeSpec other : others) {
      if (other.id() == node.id() || other.address().equals(node.address())) {
        throw new PawlException(
            ErrorCode.INVALID_ARGUMENT,
            "node %d at %s has the id or address of node %d at %s"
                .formatted(node.id(), node.address(), other.id(), other.address()));
      }
    }
  }

  Done addNode(NodeSpec node) {
    NodeRow existing = catalog.findNode(node.id());
    if (existing != null && existing.state() == NodeState.REMOVED) {
      throw new PawlException(
          ErrorCode.INVALID_ARGUMENT,
          "node " + node.id() + " was removed; give the node a new id and an empty data directory");
    }
    if (existing == null || !existing.spec().equals(node)) {
      requireNewNode(node, catalog.getNodes().stream().map(NodeRow::spec).toList());
      transaction.put(new NodeRow(node, NodeState.ACTIVE));
    }
    return new Done();
  }

  Done setState(int nodeId, NodeState state) {
    NodeRow node = catalog.findNode(nodeId);
    if (node != null && node.state() == NodeState.REMOVED && state == NodeState.LEAVING) {
      return new Done();
    }
    if (node == null || node.state() == NodeState.REMOVED) {
      throw new PawlException(ErrorCode.NOT_FOUND, "node " + nodeId + " is not in the cluster");
    }
    long activeCount = catalog.getNodes().stream().filter(NodeRow::isActive).count();
    if (node.isActive()
        && state != NodeState.ACTIVE
        && activeCount <= ReplicaPlanner.REPLICA_COUNT) {
      throw new PawlException(
          ErrorCode.INVALID_ARGUMENT,
          "without node %d, %d nodes would remain for %d replicas of each partition; add a node first"
              .formatted(nodeId, activeCount - 1, ReplicaPlanner.REPLICA_COUNT));
    }
    if (node.state() != state) {
      transaction.put(new NodeRow(node.spec(), state));
    }
    return new Done();
  }
}
