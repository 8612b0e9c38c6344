package dev.pawl.server.local;

import dev.pawl.client.PawlClient;
import dev.pawl.protocol.CatalogRequest.SetNodeAddress;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.NodeRequest.ProposeNodeAddress;
import dev.pawl.protocol.NodeStatus;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.Routing;
import dev.pawl.server.config.Address;
import dev.pawl.server.config.ClusterDirectory;
import dev.pawl.server.config.Credentials;
import dev.pawl.server.config.NodeConfig;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Stream;

/** Registers a node's new address: in the catalog or, if that has no leader, with every node. */
public final class AddressChange {
  private AddressChange() {}

  /**
   * Returns the addresses at which to reach the nodes of {@code directory}. A copy's credentials
   * can agree with its files and still list the original, if it runs where removed nodes did. Its
   * nodes then report the original's addresses as their registered ones. If none of them runs, the
   * original's nodes answer with their ids.
   */
  public static List<Address> selectAddresses(ClusterDirectory directory, Credentials credentials)
      throws IOException {
    List<Address> listed = directory.listNodeAddresses();
    List<NodeConfig> configs = directory.readMemberConfigs();
    List<Address> configured = configs.stream().map(NodeConfig::address).toList();
    if (configured.isEmpty() || configured.containsAll(listed)) {
      return listed;
    }
    Map<Address, NodeStatus> statuses =
        new ClusterOperator(credentials.withAddresses(configured)).pollNodes();
    boolean listsOriginal =
        statuses.isEmpty()
            ? hasRunningNode(credentials.withAddresses(listed), configs)
            : statuses.values().stream()
                .flatMap(status -> Stream.ofNullable(status.registeredAddress()))
                .map(Address::parse)
                .anyMatch(listed::contains);
    return listsOriginal ? configured : listed;
  }

  /** Returns whether a node with the id of one of {@code configs} answers. */
  private static boolean hasRunningNode(Credentials credentials, List<NodeConfig> configs) {
    List<Integer> nodeIds = configs.stream().map(NodeConfig::nodeId).toList();
    return new ClusterOperator(credentials)
        .pollNodes().values().stream().anyMatch(status -> nodeIds.contains(status.spec().id()));
  }

  /**
   * Returns the members whose addresses must also be set before this one takes effect.
   *
   * @param memberConfigs the files from which the addresses of {@code credentials} come, if any
   */
  public static SortedSet<Integer> setAddress(
      Credentials credentials, List<NodeConfig> memberConfigs, int nodeId, Address address) {
    Map<Address, NodeStatus> statuses = new ClusterOperator(credentials).pollNodes();
    statuses.values().removeIf(status -> status.clusterId() == NodeStatus.NO_CLUSTER);
    if (statuses.values().stream().map(NodeStatus::clusterId).distinct().count() != 1) {
      throw new PawlException(
          ErrorCode.UNAVAILABLE,
          "%s at %s"
              .formatted(
                  statuses.isEmpty() ? "no member of a cluster answers" : "several clusters run",
                  credentials.addresses()));
    }
    requireDistinctNodes(statuses, nodeId);
    requireConfiguredNodes(statuses, memberConfigs, nodeId);
    List<Address> connected =
        statuses.entrySet().stream()
            .filter(node -> node.getValue().catalogLeaderId() != 0)
            .map(Map.Entry::getKey)
            .toList();
    if (connected.isEmpty()) {
      return proposeAddress(
          credentials.withAddresses(List.copyOf(statuses.keySet())),
          new ProposeNodeAddress(nodeId, address.toString()));
    }
    try (PawlClient client =
        PawlClient.connect(credentials.withAddresses(connected).toClientOptions())) {
      PawlClient.await(
          client.call(Routing.CATALOG_GROUP, new SetNodeAddress(nodeId, address.toString())));
    }
    return new TreeSet<>();
  }

  /**
   * Sends {@code proposal} to each address of {@code credentials}. A disk may predate the node that
   * it names, so {@link ErrorCode#NOT_FOUND} is thrown only if no node accepts it.
   */
  private static SortedSet<Integer> proposeAddress(
      Credentials credentials, ProposeNodeAddress proposal) {
    SortedSet<Integer> missingIds = new TreeSet<>();
    boolean isAccepted = false;
    PawlException notFound = null;
    for (Address node : credentials.addresses()) {
      try {
        missingIds.addAll(
            PawlClient.callOnce(
                    credentials.withAddresses(List.of(node)).toClientOptions(), proposal)
                .nodeIds());
        isAccepted = true;
      } catch (PawlException e) {
        if (e.getCode() == ErrorCode.NOT_FOUND) {
          notFound = e;
        } else if (isAccepted) {
          throw new PawlException(
              ErrorCode.OUTCOME_UNKNOWN,
              "some nodes have accepted the address, but the one at %s has not: %s"
                  .formatted(node, e.getMessage()));
        } else {
          throw e;
        }
      }
    }
    if (!isAccepted && notFound != null) {
      throw notFound;
    }
    return missingIds;
  }

  /** A removed node that still runs at a copy's address would route the change to the original. */
  private static void requireConfiguredNodes(
      Map<Address, NodeStatus> statuses, List<NodeConfig> memberConfigs, int movedId) {
    List<Integer> memberIds = memberConfigs.stream().map(NodeConfig::nodeId).toList();
    for (NodeConfig config : memberConfigs) {
      NodeStatus status = statuses.get(config.address());
      if (status != null
          && status.spec().id() != movedId
          && !memberIds.contains(status.spec().id())) {
        throw new PawlException(
            ErrorCode.INVALID_ARGUMENT,
            "node %d answers at %s, which is the configured address of node %d; stop it if it was removed, or pass the members' addresses with --address"
                .formatted(status.spec().id(), config.address(), config.nodeId()));
      }
    }
  }

  /** The catalog's leader refuses to move {@code movedId} while it runs at its old address. */
  private static void requireDistinctNodes(Map<Address, NodeStatus> statuses, int movedId) {
    Map<Integer, NodeStatus> statusesByNodeId = new HashMap<>();
    for (NodeStatus status : statuses.values()) {
      NodeStatus other = statusesByNodeId.put(status.spec().id(), status);
      if (other != null && other.bootId() != status.bootId() && status.spec().id() != movedId) {
        throw new PawlException(
            ErrorCode.INVALID_ARGUMENT,
            "node %d runs at both %s and %s, so these addresses reach a cluster and its copy; give only those of one"
                .formatted(status.spec().id(), other.spec().address(), status.spec().address()));
      }
    }
  }
}
