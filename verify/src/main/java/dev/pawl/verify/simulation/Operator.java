package dev.pawl.verify.simulation;

import dev.pawl.protocol.CatalogRequest;
import dev.pawl.protocol.CatalogRequest.AddNodes;
import dev.pawl.protocol.CatalogRequest.DrainNodes;
import dev.pawl.protocol.CatalogRequest.Nodes;
import dev.pawl.protocol.CatalogRequest.RemoveNodes;
import dev.pawl.protocol.ClusterStatus;
import dev.pawl.protocol.ClusterStatus.Member;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Frames;
import dev.pawl.protocol.NodeRequest.GetClusterStatus;
import dev.pawl.protocol.NodeRequest.InitCluster;
import dev.pawl.protocol.NodeRequest.ProceedWithout;
import dev.pawl.protocol.NodeSpec;
import dev.pawl.protocol.Request.Done;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Creates the cluster, changes its nodes, and watches its health. */
final class Operator {
  private static final long MAX_POLL_INTERVAL_MILLIS = 400;

  private final Environment environment;
  private final Cluster cluster;
  private final Client client;
  private final List<Integer> activeNodeIds = new ArrayList<>();
  private final List<Integer> drainingNodeIds = new ArrayList<>();
  private final Set<Integer> removedNodeIds = new HashSet<>();
  private int lastAddedNodeId;
  private boolean isChanging = true;
  private long normalAtNanos = -1;
  private long settledAtNanos = -1;
  private long changedAtNanos = -1;
  private long lastStatusNanos = -1;
  private @Nullable ClusterStatus lastStatus;

  Operator(Environment environment, Cluster cluster) {
    this.environment = environment;
    this.cluster = cluster;
    this.client = new Client(environment, cluster);
  }

  void createCluster() {
    lastAddedNodeId = cluster.getScenario().initialNodeCount();
    IntStream.rangeClosed(1, lastAddedNodeId).forEach(activeNodeIds::add);
    sendInit();
  }

  /** Returns whether every replica has been seen to be normal since {@code timeNanos}. */
  boolean hasRecoveredSince(long timeNanos) {
    return normalAtNanos > timeNanos;
  }

  /** Returns whether, moreover, every partition had a leader and the last change was complete. */
  boolean hasSettledSince(long timeNanos) {
    return !isChanging && settledAtNanos > Math.max(timeNanos, changedAtNanos);
  }

  /** Returns the last status, if it was requested after {@code timeNanos}. */
  @Nullable ClusterStatus findStatusSince(long timeNanos) {
    return lastStatusNanos > timeNanos ? lastStatus : null;
  }

  boolean hasRemoved(int nodeId) {
    return removedNodeIds.contains(nodeId);
  }

  boolean isChanging() {
    return isChanging;
  }

  /** Adds, drains, undrains or removes a node, unless a command is still in progress. */
  void changeMembership() {
    if (isChanging) {
      return;
    }
    if (environment.drawBoolean(0.3)) {
      isChanging = true;
      new AddressProbe(environment, cluster, client)
          .probeNodes(
              activeNodeIds,
              () -> {
                isChanging = false;
                sendRandomChange();
              });
    } else {
      sendRandomChange();
    }
  }

  private void sendRandomChange() {
    removeAllNodes();
    boolean canAdd = lastAddedNodeId < cluster.getMachines().size();
    boolean canShrink = activeNodeIds.size() > Scenario.REPLICA_COUNT;
    if (canAdd && (!canShrink || environment.drawBoolean(0.5))) {
      addNode();
    } else if (!drainingNodeIds.isEmpty() && (!canShrink || environment.drawBoolean(0.5))) {
      activeNodeIds.add(drainingNodeIds.removeFirst());
      sendChange(new DrainNodes(List.of(activeNodeIds.getLast()), false));
    } else if (canShrink) {
      int nodeId = environment.drawElement(activeNodeIds);
      activeNodeIds.remove(Integer.valueOf(nodeId));
      boolean isRemoval = environment.drawBoolean(0.4);
      (isRemoval ? removedNodeIds : drainingNodeIds).add(nodeId);
      sendChange(
          isRemoval ? new RemoveNodes(List.of(nodeId)) : new DrainNodes(List.of(nodeId), true));
    }
  }

  /** Checks that the catalog has the nodes that the answered changes leave, and no others. */
  void checkNodes(Nodes listed) {
    Map<Integer, Boolean> expected = new TreeMap<>();
    activeNodeIds.forEach(id -> expected.put(id, false));
    drainingNodeIds.forEach(id -> expected.put(id, true));
    Map<Integer, Boolean> actual = new TreeMap<>();
    listed.nodes().forEach(node -> actual.put(node.id(), node.isDraining()));
    Invariant.ANSWERS_ARE_TRUE.require(
        actual.equals(expected), "the nodes that drain are %s, but should be %s", actual, expected);
  }

  /** Takes the next step to replace {@code nodeIds}, and returns whether they have all left. */
  boolean replaceNodes(List<Integer> nodeIds) {
    if (isChanging) {
      return false;
    }
    if (lastAddedNodeId < cluster.getMachines().size()) {
      addNode();
      return false;
    }
    for (int nodeId : nodeIds) {
      if (removedNodeIds.add(nodeId)) {
        activeNodeIds.remove(Integer.valueOf(nodeId));
        sendChange(new RemoveNodes(List.of(nodeId)));
        return false;
      }
    }
    return lastStatus != null
        && lastStatus.members().stream().noneMatch(member -> nodeIds.contains(member.spec().id()));
  }

  private void addNode() {
    activeNodeIds.add(++lastAddedNodeId);
    sendChange(new AddNodes(List.of(cluster.getMachine(lastAddedNodeId).getSpec())));
  }

  private void sendInit() {
    List<NodeSpec> specs =
        activeNodeIds.stream().map(id -> cluster.getMachine(id).getSpec()).toList();
    InitCluster request = new InitCluster(specs, cluster.getScenario().partitionCount());
    client.setLeader(Frames.NO_GROUP, 1);
    client.call(
        Frames.NO_GROUP,
        request,
        _ -> onCreated(),
        failure -> {
          Client.requireExpected(request, failure, ErrorCode.ALREADY_EXISTS);
          client.scheduleRetry(
              failure.code() == ErrorCode.ALREADY_EXISTS ? this::onCreated : this::sendInit);
        });
  }

  private void onCreated() {
    isChanging = false;
    pollStatus();
  }

  private void sendChange(CatalogRequest<Done> request) {
    isChanging = true;
    environment.addTrace("send " + request);
    client.callUntilSuccess(
        Frames.CATALOG_GROUP,
        request,
        _ -> {
          isChanging = false;
          changedAtNanos = environment.getNowNanos();
        });
  }

  /** Too few nodes would remain, so none of them may be removed. */
  private void removeAllNodes() {
    RemoveNodes request =
        new RemoveNodes(IntStream.rangeClosed(1, cluster.getMachines().size()).boxed().toList());
    client.call(
        Frames.CATALOG_GROUP,
        request,
        _ -> Invariant.ANSWERS_ARE_TRUE.require(false, "%s succeeded", request),
        failure ->
            Client.requireExpected(
                request, failure, ErrorCode.INVALID_ARGUMENT, ErrorCode.NOT_FOUND));
  }

  private void pollStatus() {
    long startNanos = environment.getNowNanos();
    Runnable pollAgain = () -> client.scheduleWithin(MAX_POLL_INTERVAL_MILLIS, this::pollStatus);
    client.setLeader(Frames.NO_GROUP, environment.drawElement(activeNodeIds));
    client.call(
        Frames.NO_GROUP,
        new GetClusterStatus(),
        status -> {
          onStatus(status, startNanos);
          pollAgain.run();
        },
        failure -> {
          Client.requireExpected("GetClusterStatus", failure);
          pollAgain.run();
        });
  }

  private void onStatus(ClusterStatus status, long startNanos) {
    AddressProbe.checkAddresses(cluster, status);
    lastStatus = status;
    lastStatusNanos = startNanos;
    if (cluster.getScenario().usesOverride()) {
      Invariant.ANSWERS_ARE_TRUE.require(
          status.members().stream()
              .allMatch(m -> m.diskAge() == null || m.diskAge().lagMillis() == 0),
          "an intact disk is reported as old: %s",
          status);
      status.blockers().forEach(blocker -> proceedWithout(blocker.nodeId()));
    }
    if (status.isEveryReplicaNormal() && status.members().stream().allMatch(Member::isUp)) {
      normalAtNanos = startNanos;
      if (status.hasEveryPartitionLeader()
          && status.movingPartitionCount() == 0
          && status.demotedReplicaCount() == 0
          && status.members().stream().noneMatch(m -> removedNodeIds.contains(m.spec().id()))) {
        settledAtNanos = startNanos;
      }
    }
  }

  private void proceedWithout(int nodeId) {
    ProceedWithout request = new ProceedWithout(nodeId, false);
    client.call(
        Frames.NO_GROUP,
        request,
        _ -> environment.addTrace(request + " done"),
        failure ->
            Client.requireExpected(
                request, failure, ErrorCode.INVALID_ARGUMENT, ErrorCode.NOT_FOUND));
  }

  @Override
  public String toString() {
    return (isChanging ? "a membership command is pending; " : "") + lastStatus;
  }
}
