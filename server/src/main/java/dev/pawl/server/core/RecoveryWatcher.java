package dev.pawl.server.core;

import dev.pawl.control.catalog.Catalog;
import dev.pawl.control.node.CatalogCopy;
import dev.pawl.control.node.NodeReplicas;
import dev.pawl.control.node.PartitionLoops;
import dev.pawl.control.node.Reconciler;
import dev.pawl.control.rpc.PeerMessenger;
import dev.pawl.control.rpc.Timers;
import dev.pawl.protocol.NodeRequest.GetNodeStatus;
import dev.pawl.protocol.Routing;
import dev.pawl.replication.ReplicaStatus;
import dev.pawl.replication.host.ReplicaHost;
import java.util.List;
import java.util.stream.Stream;

/**
 * Reports once, on the control loop, that peers have replaced this node's quarantined data: every
 * replica has caught up, and no operator has accepted the loss of any node. Other quarantined data
 * expires while every replica is normal.
 */
final class RecoveryWatcher {
  private static final long POLL_INTERVAL_MILLIS = 2_000;
  private static final long CALL_TIMEOUT_MILLIS = 2_000;

  private final int nodeId;
  private final CatalogCopy catalogCopy;
  private final ReplicaHost catalogHost;
  private final PartitionLoops loops;
  private final PeerMessenger peers;
  private final Timers timers;
  private final NodeEnvironment environment;
  private final Runnable onRecovered;
  private boolean isRecoveryDecided;

  RecoveryWatcher(
      int nodeId,
      CatalogCopy catalogCopy,
      ReplicaHost catalogHost,
      PartitionLoops loops,
      PeerMessenger peers,
      Timers timers,
      NodeEnvironment environment,
      Runnable onRecovered) {
    this.nodeId = nodeId;
    this.catalogCopy = catalogCopy;
    this.catalogHost = catalogHost;
    this.loops = loops;
    this.peers = peers;
    this.timers = timers;
    this.environment = environment;
    this.onRecovered = onRecovered;
  }

  void schedulePoll() {
    timers.schedule(POLL_INTERVAL_MILLIS, this::poll);
  }

  private void poll() {
    if (awaitsRecovery() || !environment.isQuarantineEmpty()) {
      loops.gather(Reconciler::getReplicaStatuses, this::onStatuses);
    } else {
      schedulePoll();
    }
  }

  private boolean awaitsRecovery() {
    return !isRecoveryDecided && environment.hasQuarantinedData();
  }

  private void onStatuses(List<List<ReplicaStatus>> statusesByLoop) {

    Catalog catalog = catalogCopy.getCatalog();
    List<ReplicaStatus> replicas = NodeReplicas.collect(catalogHost, statusesByLoop);
    boolean areAllNormal = NodeReplicas.areAllNormal(nodeId, catalogCopy, replicas);
    if (areAllNormal) {
      environment.expireQuarantinedData();
    }
    if (areAllNormal && awaitsRecovery() && catalog.getNodes().size() > 1) {
      reportUnlessGivenUp(catalog.getAssignment(Routing.CATALOG_GROUP).target());
    } else {
      schedulePoll();
    }
  }

  /**
   * After an accepted loss, the quarantined data may be the only copy of what was lost. This node
   * may have been down during that override, so it asks the catalog's voters too.
   */
  private void reportUnlessGivenUp(List<Integer> voterIds) {
    List<Integer> nodeIds = Stream.concat(Stream.of(nodeId), voterIds.stream()).distinct().toList();
    peers.callAll(
        nodeIds,
        new GetNodeStatus(),
        CALL_TIMEOUT_MILLIS,
        statuses -> {
          isRecoveryDecided = statuses.size() == nodeIds.size();
          schedulePoll();
          if (isRecoveryDecided
              && statuses.values().stream().allMatch(it -> it.givenUpNodeIds().isEmpty())) {
            onRecovered.run();
          }
        });
  }
}
