package dev.pawl.control.node;

import dev.pawl.control.catalog.Row.NodeRow;
import dev.pawl.control.rpc.PeerMessenger;
import dev.pawl.control.rpc.Responder;
import dev.pawl.control.rpc.Timers;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.NodeRequest.AcceptClockJump;
import dev.pawl.protocol.NodeRequest.AcceptedTime;
import dev.pawl.protocol.NodeRequest.GetNodeStatus;
import dev.pawl.protocol.NodeSpec;
import dev.pawl.protocol.NodeStatus;
import dev.pawl.protocol.frames.Frames;
import dev.pawl.protocol.time.Clock;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Keeps the nodes agreed on whether they follow a jump of their clocks, on the control loop. */
public final class ClockService {
  private static final long CALL_TIMEOUT_MILLIS = 1_000;
  private static final long POLL_INTERVAL_MILLIS = 1_000;
  private static final long STARTUP_POLL_INTERVAL_MILLIS = 100;
  private static final int MAX_POLLED_NODE_COUNT = 6;

  /** A peer that has not answered this long after the first poll counts as down. */
  private static final long STARTUP_MILLIS = 60_000;

  /** Outlasts a short silence of the peers that would outvote a confirmation. */
  private static final long CONFIRMATION_MILLIS = 15_000;

  /** {@code offsetMillis} is a node's time minus this node's monotonic clock. */
  private record Reading(long offsetMillis, boolean isProvisional) {}

  private final IdentityStore identities;
  private final CatalogCopy catalogCopy;
  private final PeerMessenger peers;
  private final Timers timers;
  private final Clock clock;
  private long startupEndMillis;

  /** When the current series of polls that confirm this node's jump began. */
  private @Nullable Long firstConfirmationMillis;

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

  /** Polls the peers' clocks whenever this node's time is provisional, or it ignores a jump. */
  public void start() {
    if (identities.findIdentity() == null) {
      timers.schedule(STARTUP_POLL_INTERVAL_MILLIS, this::start);
    } else {
      startupEndMillis = timers.getMonotonicMillis() + STARTUP_MILLIS;
      pollClocks();
    }
  }

  private void pollClocks() {
    var identity = identities.findIdentity();
    if (identity == null || (!clock.isProvisional() && clock.getIgnoredJumpMillis() == 0)) {
      firstConfirmationMillis = null;
      timers.schedule(POLL_INTERVAL_MILLIS, this::pollClocks);
      return;
    }
    List<Integer> nodeIds =
        identity.nodes().stream().map(NodeSpec::id).limit(MAX_POLLED_NODE_COUNT).toList();
    Set<Integer> pendingIds = new HashSet<>(nodeIds);
    List<Reading> readings = new ArrayList<>();
    for (int nodeId : nodeIds) {
      Runnable finishCall =
          () -> {
            if (pendingIds.remove(nodeId) && pendingIds.isEmpty()) {
              finishPoll(readings, nodeIds.size());
            }
          };
      peers.call(
          nodeId,
          Frames.NO_GROUP,
          new GetNodeStatus(),
          CALL_TIMEOUT_MILLIS,
          status -> {
            addReading(status, readings);
            finishCall.run();
          },
          _ -> finishCall.run());
    }
  }

  /** Uses an answer at once, since the time that it states ages. Release 0.2.0 states none. */
  private void addReading(NodeStatus status, List<Reading> readings) {
    if (status.ignoredJumpMillis() > 0 && !status.isTimeProvisional()) {
      clock.onPeerJump(status.epochMillis(), status.ignoredJumpMillis());
    }
    if (status.epochMillis() != 0) {
      long offsetMillis = status.epochMillis() - timers.getMonotonicMillis();
      readings.add(new Reading(offsetMillis, status.isTimeProvisional()));
    }
  }

  /** {@code readings} include this node's own, if it is among the polled ones. */
  private void finishPoll(List<Reading> readings, int polledCount) {
    long nowMillis = timers.getMonotonicMillis();
    long offsetMillis = clock.getEpochMillis() - nowMillis;
    boolean isStarting = nowMillis < startupEndMillis;
    List<Reading> agreeing =
        readings.stream()
            .filter(it -> Math.abs(it.offsetMillis() - offsetMillis) <= Clock.MAX_STEP_MILLIS)
            .toList();
    if (2 * agreeing.size() > polledCount && (readings.size() == polledCount || !isStarting)) {
      clock.confirmTime();
    }
    long confirmationCount = countConfirmations(readings, offsetMillis);
    long objectionCount = agreeing.stream().filter(it -> !it.isProvisional()).count();
    if (confirmationCount == 0 || confirmationCount < objectionCount) {
      firstConfirmationMillis = null;
    } else if (firstConfirmationMillis == null) {
      firstConfirmationMillis = nowMillis;
    } else if (nowMillis - firstConfirmationMillis >= CONFIRMATION_MILLIS) {
      firstConfirmationMillis = null;
      clock.acceptJump();
    }
    timers.schedule(
        isStarting && clock.isProvisional() ? STARTUP_POLL_INTERVAL_MILLIS : POLL_INTERVAL_MILLIS,
        this::pollClocks);
  }

  /**
   * Counts the peers for which this node's jump leads from behind their time to near it. It need
   * only be near, since a peer may still ignore a correction of its own.
   */
  private long countConfirmations(List<Reading> readings, long offsetMillis) {
    long jumpMillis = clock.getIgnoredJumpMillis();
    return readings.stream()
        .filter(it -> jumpMillis > 0 && !it.isProvisional())
        .mapToLong(it -> it.offsetMillis() - offsetMillis)
        .filter(leadMillis -> leadMillis > Clock.MAX_STEP_MILLIS)
        .filter(leadMillis -> Math.abs(leadMillis - jumpMillis) <= Clock.MAX_PEER_ERROR_MILLIS)
        .count();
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
