package dev.pawl.server.local;

import dev.pawl.client.ClientOptions;
import dev.pawl.client.PawlClient;
import dev.pawl.protocol.CatalogRequest.AddNodes;
import dev.pawl.protocol.ClusterStatus;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.NodeRequest.GetClusterStatus;
import dev.pawl.protocol.NodeRequest.GetNodeStatus;
import dev.pawl.protocol.NodeRequest.InitCluster;
import dev.pawl.protocol.NodeSpec;
import dev.pawl.protocol.NodeStatus;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.Routing;
import dev.pawl.server.config.Address;
import dev.pawl.server.config.Credentials;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Gatherers;

/** Forms, extends and observes a cluster of running nodes, wherever they run. */
public final class ClusterOperator {
  private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(8);
  private static final Duration POLL_TIMEOUT = Duration.ofSeconds(6);
  private static final Duration OVERRIDE_TIMEOUT = Duration.ofSeconds(60);
  private static final int PROBE_CONCURRENCY = 32;

  private final Credentials credentials;

  /** Any one of the addresses of {@code credentials} must answer. */
  public ClusterOperator(Credentials credentials) {
    this.credentials = credentials;
  }

  /** A check that ends a wait early by throwing. */
  public interface Watchdog {
    void check() throws IOException;
  }

  /**
   * Forms a cluster from the nodes at all the addresses.
   *
   * @return false, with no change, if one of them already belongs to a cluster
   */
  public boolean initialize(int partitionCount) {
    List<NodeStatus> statuses = getNodeStatuses(credentials.addresses());
    if (statuses.stream().anyMatch(status -> status.clusterId() != NodeStatus.NO_CLUSTER)) {
      return false;
    }
    List<NodeSpec> nodes = statuses.stream().map(NodeStatus::spec).toList();
    try {
      PawlClient.callOnce(
          credentials.withAddresses(credentials.addresses().subList(0, 1)).toClientOptions(),
          new InitCluster(nodes, partitionCount));
      return true;
    } catch (PawlException e) {
      if (e.getCode() == ErrorCode.ALREADY_EXISTS) {
        return false;
      }
      throw e;
    }
  }

  /** Adds the running nodes at {@code addresses} in one change, so that one plan covers all. */
  public void addNodes(List<Address> addresses, Consumer<NodeSpec> onAdded) {
    List<NodeStatus> nodes = getNodeStatuses(addresses);
    // A new node must not supply the routing table: its disk may hold that of another cluster.
    List<Address> others =
        credentials.addresses().stream().filter(other -> !addresses.contains(other)).toList();
    try (PawlClient client =
        PawlClient.connect(credentials.withAddresses(others).toClientOptions())) {
      long clusterId = PawlClient.await(client.callAnyNode(new GetNodeStatus())).clusterId();
      nodes.forEach(node -> requireNoOtherCluster(node, clusterId));
      List<NodeSpec> specs = nodes.stream().map(NodeStatus::spec).toList();
      PawlClient.await(client.call(Routing.CATALOG_GROUP, new AddNodes(specs)));
      specs.forEach(onAdded);
    }
  }

  public ClusterStatus getStatus() {
    return getStatus(STATUS_TIMEOUT);
  }

  public ClusterStatus getStatus(Duration timeout) {
    return PawlClient.callOnce(
        credentials.toClientOptions().withTimeout(timeout), new GetClusterStatus());
  }

  /** Waits until every node is up, every replica is normal and every group has a leader. */
  public ClusterStatus waitUntilReady(Duration timeout, Watchdog watchdog) throws IOException {
    return waitForStatus(timeout, watchdog, ClusterOperator::isReady);
  }

  /** Like {@link #waitUntilReady}, and also until another disk can be replaced with no loss. */
  public ClusterStatus waitUntilHistoryCopied(Duration timeout) throws IOException {
    return waitForStatus(
        timeout, () -> {}, status -> isReady(status) && status.historyCopyCount() == 0);
  }

  /** Waits until the last override takes effect. {@code onDelay} gets a positive remaining time. */
  public void waitForOverride(Consumer<Duration> onDelay) throws IOException {
    long delayMillis = waitForStatus(OVERRIDE_TIMEOUT, () -> {}, _ -> true).overrideDelayMillis();
    if (delayMillis > 0) {
      onDelay.accept(Duration.ofMillis(delayMillis));
      waitForStatus(OVERRIDE_TIMEOUT, () -> {}, status -> status.overrideDelayMillis() == 0);
    }
  }

  private ClusterStatus waitForStatus(
      Duration timeout, Watchdog watchdog, Predicate<ClusterStatus> condition) throws IOException {
    AtomicReference<String> obstacle = new AtomicReference<>("");
    List<ClusterStatus> readyStatus = new ArrayList<>();
    Polling.Condition isReady =
        () -> {
          watchdog.check();
          try {
            ClusterStatus status = getStatus();
            obstacle.set(String.join(" ", status.problems()));
            return condition.test(status) && readyStatus.add(status);
          } catch (PawlException e) {
            obstacle.set(String.valueOf(e.getMessage()));
            return false;
          }
        };
    if (!Polling.waitUntil(timeout, isReady)) {
      throw new IOException(
          "the cluster is not ready after " + timeout.toSeconds() + " s: " + obstacle.get());
    }
    return readyStatus.getFirst();
  }

  /** Returns the status of the node at each address that answers soon. */
  Map<Address, NodeStatus> pollNodes() {
    Map<Address, NodeStatus> statuses = new LinkedHashMap<>();
    credentials.addresses().stream()
        .distinct()
        .gather(Gatherers.mapConcurrent(PROBE_CONCURRENCY, this::pollNode))
        .forEachOrdered(statuses::putAll);
    return statuses;
  }

  private Map<Address, NodeStatus> pollNode(Address address) {
    ClientOptions options = credentials.withAddresses(List.of(address)).toClientOptions();
    try {
      return Map.of(
          address, PawlClient.callOnce(options.withTimeout(POLL_TIMEOUT), new GetNodeStatus()));
    } catch (PawlException e) {
      if (e.getCode() != ErrorCode.UNAVAILABLE) {
        throw e;
      }
      return Map.of();
    }
  }

  private static boolean isReady(ClusterStatus status) {
    return status.isEveryReplicaVoting()
        && status.getCatalogLeaderId() != 0
        && status.hasEveryPartitionLeader()
        && status.members().stream().allMatch(ClusterStatus.Member::isUp);
  }

  private static void requireNoOtherCluster(NodeStatus node, long clusterId) {
    if (node.clusterId() != NodeStatus.NO_CLUSTER
        && clusterId != NodeStatus.NO_CLUSTER
        && node.clusterId() != clusterId) {
      throw new PawlException(
          ErrorCode.ALREADY_EXISTS,
          "the node at %s has the data of cluster %016x; give it an empty data-directory"
              .formatted(node.spec().address(), node.clusterId()));
    }
  }

  private List<NodeStatus> getNodeStatuses(List<Address> addresses) {
    return addresses.stream()
        .gather(Gatherers.mapConcurrent(PROBE_CONCURRENCY, this::getNodeStatus))
        .toList();
  }

  private NodeStatus getNodeStatus(Address address) {
    return PawlClient.callOnce(
        credentials.withAddresses(List.of(address)).toClientOptions(), new GetNodeStatus());
  }
}
