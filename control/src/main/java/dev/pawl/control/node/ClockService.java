package dev.pawl.control.node;

import dev.pawl.control.catalog.Row.NodeRow;
import dev.pawl.control.rpc.PeerMessenger;
import dev.pawl.control.rpc.Responder;
import dev.pawl.control.rpc.Timers;
import dev.pawl.protocol.Clock;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Frames;
import dev.pawl.protocol.NodeRequest.AcceptClockJump;
import dev.pawl.protocol.NodeRequest.AcceptedTime;
import dev.pawl.protocol.NodeRequest.GetNodeStatus;
import dev.pawl.protocol.NodeSpec;
import dev.pawl.protocol.NodeStatus;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/** Keeps the nodes agreed on whether they follow a jump of their clocks, on the control loop. */
public final class ClockService {
  private static final long CALL_TIMEOUT_MILLIS = 1_000;
  private static final long POLL_INTERVAL_MILLIS = 100;
  private static final int MAX_POLLED_NODE_COUNT = 6;

  /** A peer that has not answered by then counts as down. */
  private static final long MAX_POLL_NANOS = TimeUnit.MINUTES.toNanos(1);

  private final IdentityStore identities;
  private final CatalogCopy catalogCopy;
  private final PeerMessenger peers;
  private final Timers timers;
  private final Clock clock;

  public ClockService(
      IdentityStore identities,
      CatalogCopy catalogCopy,
      PeerMessenger peers,
      Timers timers,
      Clock clock) {
    this.identities = identities;
    this.catalogCopy = catalogCopy;
    this.peers = peers;
    this.timers = timers;
    this.clock = clock;
  }

  /** A rebooted or new machine asks its peers, once it has any, whether they ignore a jump. */
  public void start() {
    if (!clock.isProvisional()) {
      return;
    } else if (identities.getStoredClusterId() == NodeStatus.NO_CLUSTER) {
      timers.schedule(POLL_INTERVAL_MILLIS, this::start);
      return;
    }
    long deadlineNanos = clock.getMonotonicNanos() + MAX_POLL_NANOS;
    List<Integer> nodeIds =
        identities.getIdentity().nodes().stream()
            .map(NodeSpec::id)
            .limit(MAX_POLLED_NODE_COUNT)
            .toList();
    Set<Integer> pendingIds = new HashSet<>(nodeIds);
    nodeIds.forEach(nodeId -> pollClock(nodeId, pendingIds, deadlineNanos));
  }

  /** Each answer is used at once, since the time that it states ages. */
  private void pollClock(int nodeId, Set<Integer> pendingIds, long deadlineNanos) {
    Runnable finishPoll =
        () -> {
          if (pendingIds.remove(nodeId) && pendingIds.isEmpty()) {
            clock.confirmTime();
          }
        };
    peers.call(
        nodeId,
        Frames.NO_GROUP,
        new GetNodeStatus(),
        CALL_TIMEOUT_MILLIS,
        status -> {
          if (status.ignoredJumpMillis() > 0) {
            clock.onPeerJump(status.epochMillis(), status.ignoredJumpMillis());
          }
          finishPoll.run();
        },
        _ ->
            timers.schedule(
                POLL_INTERVAL_MILLIS,
                clock.getMonotonicNanos() < deadlineNanos
                    ? () -> pollClock(nodeId, pendingIds, deadlineNanos)
                    : finishPoll));
  }

  /** A node that does not answer follows its peers once it hears from them. */
  public void acceptTime(Responder responder) {
    peers.callAll(
        catalogCopy.getInitializedCatalog().getNodes().stream().map(NodeRow::getId).toList(),
        new GetNodeStatus(),
        CALL_TIMEOUT_MILLIS,
        statuses -> acceptJumps(responder, statuses));
  }

  private void acceptJumps(Responder responder, Map<Integer, NodeStatus> statusesByNodeId) {
    List<Integer> nodeIds =
        statusesByNodeId.values().stream()
            .filter(status -> status.ignoredJumpMillis() > 0)
            .map(status -> status.spec().id())
            .toList();
    if (nodeIds.isEmpty()) {
      responder.reply(new AcceptedTime(nodeIds));
      return;
    }
    peers.callAll(
        nodeIds,
        new AcceptClockJump(),
        CALL_TIMEOUT_MILLIS,
        replies -> {
          if (replies.size() == nodeIds.size()) {
            responder.reply(new AcceptedTime(nodeIds));
          } else {
            responder.fail(
                ErrorCode.OUTCOME_UNKNOWN,
                "of the nodes %s that ignore a jump, only %s have answered; repeat the request"
                    .formatted(nodeIds, replies.keySet()));
          }
        });
  }
}
