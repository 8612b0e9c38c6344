package dev.pawl.verify.simulation.driver;

import dev.pawl.protocol.CatalogRequest;
import dev.pawl.protocol.CatalogRequest.AddNodes;
import dev.pawl.protocol.CatalogRequest.DrainNodes;
import dev.pawl.protocol.CatalogRequest.ListNodes;
import dev.pawl.protocol.CatalogRequest.Nodes;
import dev.pawl.protocol.CatalogRequest.RemoveNodes;
import dev.pawl.protocol.CatalogRequest.UpgradeCluster;
import dev.pawl.protocol.ClusterStatus;
import dev.pawl.protocol.ClusterStatus.Member;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.NodeRequest.GetClusterStatus;
import dev.pawl.protocol.NodeRequest.InitCluster;
import dev.pawl.protocol.NodeRequest.ProceedWithout;
import dev.pawl.protocol.NodeSpec;
import dev.pawl.protocol.Request.Done;
import dev.pawl.protocol.Routing;
import dev.pawl.protocol.frames.Frames;
import dev.pawl.verify.simulation.cluster.Cluster;
import dev.pawl.verify.simulation.cluster.Environment;
import dev.pawl.verify.simulation.cluster.Invariant;
import dev.pawl.verify.simulation.cluster.Scenario;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Creates the cluster, changes its nodes, and watches its health. */
public final class Operator {
  private static final long MAX_POLL_INTERVAL_MILLIS = 400;

  private final Environment environment;
  private final Cluster cluster;
  private final Client client;
  private final List<Integer> activeNodeIds = new ArrayList<>();
  private final List<Integer> drainingNodeIds = new ArrayList<>();
  private final Set<Integer> removedNodeIds = new HashSet<>();
  private int lastAddedNodeId;
  private boolean isChanging = true;
  private boolean probesAddresses = true;
  private boolean mayHaveLostChanges;
  private long normalAtNanos = -1;
  private long settledAtNanos = -1;
  private long changedAtNanos = -1;
  private long lastStatusNanos = -1;
  private @Nullable ClusterStatus lastStatus;

  public Operator(Environment environment, Cluster cluster) {
    this.environment = environment;
    this.cluster = cluster;
    this.client = new Client(environment, cluster);
  }

  public void createCluster() {
    lastAddedNodeId = cluster.getScenario().initialNodeCount();
    IntStream.rangeClosed(1, lastAddedNodeId).forEach(activeNodeIds::add);
    sendInit();
  }

  /** Returns whether every replica has been seen to be normal since {@code timeNanos}. */
  boolean hasRecoveredSince(long timeNanos) {
    return normalAtNanos > timeNanos;
  }

  /** Returns whether, moreover, every partition had a leader and the last change was complete. */
  public boolean hasSettledSince(long timeNanos) {
    return !isChanging
        && !mayHaveLostChanges
        && settledAtNanos > Math.max(timeNanos, changedAtNanos);
  }

  /** Returns the last status, if it was requested after {@code timeNanos}. */
  public @Nullable ClusterStatus findStatusSince(long timeNanos) {
    return lastStatusNanos > timeNanos ? lastStatus : null;
  }

  public boolean hasRemoved(int nodeId) {
    return removedNodeIds.contains(nodeId);
  }

  /** Returns the nodes that were added and not removed. */
  public List<Integer> getMemberIds() {
    return Stream.concat(activeNodeIds.stream(), drainingNodeIds.stream()).toList();
  }

  /** An {@link AddressProbe} needs its nodes to remain members, which a loss may undo. */
  public void disableAddressProbes() {
    probesAddresses = false;
  }

  /** The catalog may lose answered changes of nodes, so the operator repeats them. */
  public void onLossAccepted() {
    mayHaveLostChanges = true;
  }

  public boolean isChanging() {
    return isChanging;
  }

  /** Adds, drains, undrains or removes a node, unless a command is still in progress. */
  public void changeMembership() {
    if (isChanging || mayHaveLostChanges) {
      return;
    }
    if (environment.drawBoolean(0.3) && probesAddresses) {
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

  /** Repeats the command while a node does not answer it. */
  void upgradeCluster() {
    UpgradeCluster request = new UpgradeCluster(false);
    client.call(
        Routing.CATALOG_GROUP,
        request,
        result -> environment.addTrace("upgraded: " + result),
        failure -> {
          Client.requireExpected(request, failure, ErrorCode.INVALID_ARGUMENT);
          client.scheduleWithin(MAX_POLL_INTERVAL_MILLIS, this::upgradeCluster);
        });
  }

  /** Checks that the catalog has the nodes that the answered changes leave, and no others. */
  public void checkNodes(Nodes listed) {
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
    pollStatus(activeNodeIds);
  }

  private void sendChange(CatalogRequest<Done> request) {
    sendChanges(List.of(request));
  }

  private void repeatChanges() {
    mayHaveLostChanges = false;
    isChanging = true;
    client.callUntilSuccess(
        Routing.CATALOG_GROUP,
        new ListNodes(),
        listed ->
            sendChanges(
                List.of(
                    new AddNodes(
                        getMemberIds().stream()
                            .map(id -> cluster.getMachine(id).getSpec())
                            .toList()),
                    new DrainNodes(List.copyOf(activeNodeIds), false),
                    new DrainNodes(List.copyOf(drainingNodeIds), true),
                    new RemoveNodes(
                        listed.nodes().stream()
                            .map(node -> node.id())
                            .filter(this::hasRemoved)
                            .toList()))));
  }

  /** Sends {@code requests} in order. Only an accepted loss explains a refusal. */
  private void sendChanges(List<CatalogRequest<Done>> requests) {
    isChanging = !requests.isEmpty();
    if (requests.isEmpty()) {
      changedAtNanos = environment.getNowNanos();
      return;
    }
    CatalogRequest<Done> request = requests.getFirst();
    environment.addTrace("send " + request);
    if (request instanceof RemoveNodes) {
      cluster.getHistoryMonitor().onNodeRemoved();
    }
    client.callUntilDecided(
        Routing.CATALOG_GROUP,
        request,
        _ -> sendChanges(requests.subList(1, requests.size())),
        failure -> {
          boolean isRefused =
              failure.code() == ErrorCode.NOT_FOUND || failure.code() == ErrorCode.INVALID_ARGUMENT;
          if (mayHaveLostChanges && isRefused) {
            sendChanges(List.of());
          } else {
            Client.requireExpected(request, failure);
            client.scheduleRetry(() -> sendChanges(requests));
          }
        });
  }

  /** Too few nodes would remain, so none of them may be removed. */
  private void removeAllNodes() {
    RemoveNodes request =
        new RemoveNodes(IntStream.rangeClosed(1, cluster.getMachines().size()).boxed().toList());
    client.call(
        Routing.CATALOG_GROUP,
        request,
        _ -> Invariant.ANSWERS_ARE_TRUE.require(false, "%s succeeded", request),
        failure ->
            Client.requireExpected(
                request, failure, ErrorCode.INVALID_ARGUMENT, ErrorCode.NOT_FOUND));
  }

  private void pollStatus(List<Integer> nodeIds) {
    long startNanos = environment.getNowNanos();
    client.setLeader(Frames.NO_GROUP, environment.drawElement(nodeIds));
    client.call(
        Frames.NO_GROUP,
        new GetClusterStatus(),
        status -> {
          onStatus(status, startNanos);
          schedulePoll(activeNodeIds);
        },
        failure -> {
          Client.requireExpected("GetClusterStatus", failure);
          // Every active node may have an empty disk, while one that drains or leaves has the
          // catalog.
          schedulePoll(
              failure.code() == ErrorCode.NOT_INITIALIZED && lastStatus != null
                  ? listKnownNodeIds(lastStatus)
                  : activeNodeIds);
        });
  }

  /** The last node may have been added after {@code status}. */
  private List<Integer> listKnownNodeIds(ClusterStatus status) {
    return Stream.concat(
            status.members().stream().map(member -> member.spec().id()), Stream.of(lastAddedNodeId))
        .toList();
  }

  private void schedulePoll(List<Integer> nodeIds) {
    client.scheduleWithin(MAX_POLL_INTERVAL_MILLIS, () -> pollStatus(nodeIds));
  }

  private void onStatus(ClusterStatus status, long startNanos) {
    AddressProbe.checkAddresses(cluster, status);
    lastStatus = status;
    lastStatusNanos = startNanos;
    if (mayHaveLostChanges && !isChanging) {
      repeatChanges();
    }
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
