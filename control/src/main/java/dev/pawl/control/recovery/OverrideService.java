package dev.pawl.control.recovery;

import dev.pawl.control.bootstrap.ClusterBootstrap;
import dev.pawl.control.catalog.EpochStart;
import dev.pawl.control.node.CatalogCopy;
import dev.pawl.control.node.IdentityStore;
import dev.pawl.control.node.PartitionLoops;
import dev.pawl.control.rpc.PeerMessenger;
import dev.pawl.control.rpc.Responder;
import dev.pawl.control.rpc.Timers;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.NodeRequest.ApplyOverride;
import dev.pawl.protocol.NodeRequest.GetNodeStatus;
import dev.pawl.protocol.NodeRequest.ProceedWithout;
import dev.pawl.protocol.NodeRequest.Survivor;
import dev.pawl.protocol.NodeSpec;
import dev.pawl.protocol.NodeStatus;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.Request.Done;
import dev.pawl.protocol.time.Clock;
import dev.pawl.replication.host.ReplicaHost;
import dev.pawl.replication.quorum.HistoryEpochs;
import dev.pawl.replication.quorum.OperatorOverride;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Carries out {@code pawl cluster proceed-without}, on the control loop. The node that receives the
 * command asks every node for its status, chooses a history epoch, and sends the override to the
 * processes that answered. Each stores the epoch before its replicas may use it.
 *
 * <p>The epoch is above every one that a running node knows, and at least the wall clock's. The
 * first bound holds whatever the clocks show. The second covers an earlier epoch that was known
 * only to disks that have been lost since.
 */
public final class OverrideService {
  private static final Logger LOG = LoggerFactory.getLogger(OverrideService.class);
  private static final long CALL_TIMEOUT_MILLIS = 2_000;

  /** Overrides in quick succession wait for the clock, so that epochs do not run ahead of it. */
  private static final long MAX_CLOCK_WAIT_SECONDS = 5;

  /** The step if the clock is behind the last epoch. It stands for the seconds since that one. */
  private static final long CLOCKLESS_EPOCH_STEP = 1 << 20;

  private final int nodeId;
  private final IdentityStore identities;
  private final OverrideStore store;
  private final ClusterBootstrap clusterBootstrap;
  private final CatalogCopy catalogCopy;
  private final ReplicaHost catalogHost;
  private final PartitionLoops loops;
  private final PeerMessenger peers;
  private final Timers timers;
  private final Clock clock;

  public OverrideService(
      int nodeId,
      IdentityStore identities,
      OverrideStore store,
      ClusterBootstrap clusterBootstrap,
      CatalogCopy catalogCopy,
      ReplicaHost catalogHost,
      PartitionLoops loops,
      PeerMessenger peers,
      Timers timers,
      Clock clock) {
    this.nodeId = nodeId;
    this.identities = identities;
    this.store = store;
    this.clusterBootstrap = clusterBootstrap;
    this.catalogCopy = catalogCopy;
    this.catalogHost = catalogHost;
    this.loops = loops;
    this.peers = peers;
    this.timers = timers;
    this.clock = clock;
  }

  public void proceedWithout(Responder responder, ProceedWithout request) {
    List<Integer> memberIds =
        Stream.concat(
                clusterBootstrap.getKnownNodes().stream().map(NodeSpec::id),
                identities.getUnlistedPeerIds().stream())
            .distinct()
            .toList();
    if (request.nodeIds().isEmpty()) {
      throw new PawlException(ErrorCode.INVALID_ARGUMENT, "nodeIds is empty");
    }
    for (int namedId : request.nodeIds()) {
      if (!memberIds.contains(namedId)) {
        throw new PawlException(ErrorCode.NOT_FOUND, "node " + namedId + " is not in the cluster");
      }
    }
    pollNodes(
        memberIds,
        statuses -> {
          if (listSilentSenders(request, statuses.keySet(), statuses.values()).isEmpty()) {
            sendOverride(responder, request, statuses);
          } else {
            // The last frames of a node that has just stopped must not cause a refusal.
            timers.schedule(
                NodeStatus.RECENT_FRAME_MILLIS * 3 / 2,
                () ->
                    pollNodes(
                        memberIds,
                        later -> sendUnlessRunning(responder, request, statuses, later)));
          }
        });
  }

  /** The override covers only the processes of {@code statuses}, which ran when it arrived. */
  private void sendUnlessRunning(
      Responder responder,
      ProceedWithout request,
      Map<Integer, NodeStatus> statuses,
      Map<Integer, NodeStatus> laterStatuses) {
    List<Integer> senderIds = listSilentSenders(request, statuses.keySet(), laterStatuses.values());
    if (senderIds.isEmpty()) {
      sendOverride(responder, request, statuses);
    } else {
      responder.fail(
          ErrorCode.INVALID_ARGUMENT,
          "nodes %s do not answer node %d, but still send to it or to its peers; check their certificates and the network, or stop them and run the command again"
              .formatted(senderIds, nodeId));
    }
  }

  private void pollNodes(List<Integer> nodeIds, Consumer<Map<Integer, NodeStatus>> onDone) {
    peers.callAll(nodeIds, new GetNodeStatus(), CALL_TIMEOUT_MILLIS, onDone);
  }

  /**
   * Returns the named nodes that do not answer, but still send to some node. A node's next frame
   * ends its exclusion there, so the override would have no effect.
   */
  private static List<Integer> listSilentSenders(
      ProceedWithout request, Collection<Integer> answeredIds, Collection<NodeStatus> statuses) {
    return request.nodeIds().stream()
        .filter(id -> !answeredIds.contains(id))
        .filter(id -> statuses.stream().anyMatch(it -> it.recentSenderIds().contains(id)))
        .toList();
  }

  /** A process that has started since the command may have lost data that it did not cover. */
  public void applyOverride(Responder responder, ApplyOverride request) {
    if (!responder.isFromPeer() || !request.bootIds().contains(identities.getBootId())) {
      throw new PawlException(
          ErrorCode.INVALID_ARGUMENT,
          "the override is not meant for this process of node " + nodeId);
    }
    if (refuseIfExpired(responder, request)) {
      return;
    }
    Map<Integer, List<Integer>> holderIdsByGroupId = new HashMap<>();
    for (Survivor survivor : request.survivors()) {
      for (int groupId : survivor.groupIds()) {
        holderIdsByGroupId
            .computeIfAbsent(groupId, _ -> new ArrayList<>())
            .add(survivor.process().nodeId());
      }
    }
    OperatorOverride override =
        new OperatorOverride(
            request.historyEpoch(),
            request.downNodeIds(),
            request.lostNodeIds(),
            request.runningNodeIds(),
            request.survivingGroupIds(),
            holderIdsByGroupId);
    store.save(
        request,
        () -> {
          if (refuseIfExpired(responder, request)) {
            return;
          }
          catalogHost.applyOverride(override);
          loops.gather(
              reconciler -> {
                reconciler.applyOverride(override);
                return new Done();
              },
              _ -> responder.reply(new Done()));
        });
  }

  /** A pause of this process, or of its disk, may have delayed the override past a later loss. */
  private boolean refuseIfExpired(Responder responder, ApplyOverride request) {
    long nowMillis = TimeUnit.NANOSECONDS.toMillis(clock.getMonotonicNanos());
    boolean isExpired =
        request.survivors().stream()
            .map(Survivor::process)
            .anyMatch(it -> it.nodeId() == nodeId && OverrideChecks.isExpired(it, nowMillis));
    if (isExpired) {
      responder.fail(
          ErrorCode.INVALID_ARGUMENT, "the override has reached node " + nodeId + " too late");
    }
    return isExpired;
  }

  private void sendOverride(
      Responder responder, ProceedWithout request, Map<Integer, NodeStatus> statuses) {
    // A request that waited in a paused node would accept a loss that the operator has not seen.
    if (!responder.session().isOpen()) {
      LOG.warn("Ignored {}, because its client has disconnected", request);
      return;
    }
    String refusal = new OverrideChecks(request, statuses).findRefusal(catalogCopy.getCatalog());
    if (refusal != null) {
      responder.fail(ErrorCode.INVALID_ARGUMENT, refusal);
      return;
    }
    long knownEpoch =
        statuses.values().stream().mapToLong(NodeStatus::highestHistoryEpoch).max().orElse(0);
    long clockEpoch = HistoryEpochs.getEpochOfTime(clock.getEpochMillis());
    if (clockEpoch <= knownEpoch && knownEpoch - clockEpoch < MAX_CLOCK_WAIT_SECONDS) {
      responder.fail(
          ErrorCode.UNAVAILABLE, "another override has just been given; retry in a second");
      return;
    }
    long epoch = clockEpoch > knownEpoch ? clockEpoch : knownEpoch + CLOCKLESS_EPOCH_STEP;
    // If every voter of the catalog has lost its disk, no other node invites them back. And a
    // candidate needs the address of each node that it consults, even one that it knows as removed.
    statuses.keySet().forEach(clusterBootstrap::invite);
    int highestId = statuses.values().stream().mapToInt(NodeStatus::highestId).max().orElse(0);
    ApplyOverride override =
        new ApplyOverride(
            epoch,
            EpochStart.computeIdFloor(epoch, knownEpoch, highestId),
            request.nodeIds().stream().filter(id -> !statuses.containsKey(id)).toList(),
            request.acceptsDataLoss() ? request.nodeIds() : List.of(),
            List.copyOf(statuses.keySet()),
            statuses.values().stream().map(NodeStatus::bootId).toList(),
            statuses.values().stream()
                .flatMap(status -> status.nonEmptyGroupIds().stream())
                .distinct()
                .toList(),
            statuses.values().stream()
                .map(status -> new Survivor(status.toProcessSample(), status.nonEmptyGroupIds()))
                .toList());
    LOG.warn(
        "The operator proceeds without the down nodes {} and gives up the data of nodes {}; groups"
            + " that need this continue in history epoch {}",
        override.downNodeIds(),
        override.lostNodeIds(),
        epoch);
    peers.callAll(
        override.runningNodeIds(),
        override,
        CALL_TIMEOUT_MILLIS,
        replies -> answer(responder, override, replies.keySet()));
  }

  private static void answer(
      Responder responder, ApplyOverride override, Collection<Integer> confirmedIds) {
    List<Integer> silentIds =
        override.runningNodeIds().stream().filter(id -> !confirmedIds.contains(id)).toList();
    if (silentIds.isEmpty()) {
      responder.reply(new Done());
    } else {
      responder.fail(
          ErrorCode.OUTCOME_UNKNOWN,
          "nodes " + silentIds + " have not confirmed the override; run the command again");
    }
  }
}
