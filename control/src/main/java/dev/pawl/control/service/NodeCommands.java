package dev.pawl.control.service;

import dev.pawl.control.catalog.Catalog;
import dev.pawl.control.catalog.Row.CertificatesRow;
import dev.pawl.control.catalog.Row.NodeRow;
import dev.pawl.control.catalog.Row.NodeState;
import dev.pawl.control.catalog.Transaction;
import dev.pawl.control.placement.ReplicaPlanner;
import dev.pawl.protocol.CatalogRequest.NodePlacement;
import dev.pawl.protocol.CatalogRequest.Nodes;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.NodeSpec;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.Request.Done;
import dev.pawl.protocol.Routing;
import dev.pawl.protocol.values.ClusterFeature;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The requests that change the cluster's nodes. The controller then moves the replicas. */
public final class NodeCommands {
  private static final int MAX_ADDRESS_LENGTH = 300;
  private static final Pattern ADDRESS = Pattern.compile("[\\w.:%\\[\\]-]+:\\d{1,5}");

  /** An old disk may return with the configuration, and so the certificate, of its time. */
  private static final int MAX_PINNED_CERTIFICATE_COUNT = 8;

  private final Transaction transaction;

  NodeCommands(Transaction transaction) {
    this.transaction = transaction;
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

  Done addNodes(List<NodeSpec> nodes) {
    nodes.forEach(this::addNode);
    return new Done();
  }

  Done setStates(List<Integer> nodeIds, NodeState state) {
    long countBefore = countActiveNodes();
    nodeIds.forEach(nodeId -> setState(nodeId, state));
    long count = countActiveNodes();
    if (count < countBefore && count < ReplicaPlanner.REPLICA_COUNT) {
      throw new PawlException(
          ErrorCode.INVALID_ARGUMENT,
          "without nodes %s, %d would remain for %d replicas of each partition; add a node first"
              .formatted(nodeIds, count, ReplicaPlanner.REPLICA_COUNT));
    }
    return new Done();
  }

  Done setAddress(int nodeId, String address) {
    Catalog catalog = transaction.getCatalog();
    NodeRow node = getMember(nodeId);
    NodeRow moved = node.withAddress(address);
    if (!moved.equals(node)) {
      requireNewNode(
          moved.spec(),
          catalog.getNodes().stream()
              .map(NodeRow::spec)
              .filter(other -> other.id() != nodeId)
              .toList());
      transaction.put(moved);
      transaction.put(
          catalog.getCluster().withAddressRevision(catalog.getCluster().addressRevision() + 1));
    }
    return new Done();
  }

  /** Records a member's certificate, so that it is recognized once its authority is withdrawn. */
  void pinCertificate(int nodeId, String fingerprint) {
    Catalog current = transaction.getCatalog();
    List<String> pinned = current.getCertificateFingerprints(nodeId);
    if (!fingerprint.isEmpty()
        && !pinned.contains(fingerprint)
        && current.findNode(nodeId) != null
        && current.isEnabled(ClusterFeature.INCARNATIONS)) {
      transaction.put(
          new CertificatesRow(
              nodeId,
              Stream.concat(Stream.of(fingerprint), pinned.stream())
                  .limit(MAX_PINNED_CERTIFICATE_COUNT)
                  .toList()));
    }
  }

  Nodes listNodes() {
    Catalog catalog = transaction.getCatalog();
    List<Integer> voterIds = catalog.getAssignment(Routing.CATALOG_GROUP).getHostIds();
    Map<Integer, Long> replicaCountsByNode =
        catalog.getAssignments().stream()
            .filter(assignment -> assignment.groupId() != Routing.CATALOG_GROUP)
            .flatMap(assignment -> assignment.getHostIds().stream())
            .collect(Collectors.groupingBy(Function.identity(), Collectors.counting()));
    return new Nodes(
        catalog.getNodes().stream()
            .map(
                node ->
                    new NodePlacement(
                        node.getId(),
                        !node.isActive(),
                        node.state() == NodeState.LEAVING,
                        voterIds.contains(node.getId()),
                        replicaCountsByNode.getOrDefault(node.getId(), 0L).intValue()))
            .toList(),
        catalog.countMovingPartitions());
  }

  private void addNode(NodeSpec node) {
    Catalog catalog = transaction.getCatalog();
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
  }

  private void setState(int nodeId, NodeState state) {
    NodeRow node = transaction.getCatalog().findNode(nodeId);
    if (node != null && node.state() == NodeState.REMOVED && state == NodeState.LEAVING) {
      return;
    }
    NodeRow member = getMember(nodeId);
    if (member.state() != state) {
      transaction.put(new NodeRow(member.spec(), state));
    }
  }

  private NodeRow getMember(int nodeId) {
    NodeRow node = transaction.getCatalog().findNode(nodeId);
    if (node == null || node.state() == NodeState.REMOVED) {
      throw new PawlException(ErrorCode.NOT_FOUND, "node " + nodeId + " is not in the cluster");
    }
    return node;
  }

  private long countActiveNodes() {
    return transaction.getCatalog().getNodes().stream().filter(NodeRow::isActive).count();
  }
}
