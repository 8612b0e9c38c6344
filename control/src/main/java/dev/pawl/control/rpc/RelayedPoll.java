package dev.pawl.control.rpc;

import dev.pawl.protocol.NodeRequest;
import dev.pawl.protocol.frames.Frames;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/**
 * Like {@link PeerMessenger#callAll}, but one cut link does not hide a node. One that is slow to
 * answer is also called through a few that have answered, and counts if most of those reach it.
 */
public final class RelayedPoll<R extends Record> {
  public static final int MAX_RELAY_COUNT = 3;

  private final PeerMessenger peers;
  private final List<Integer> nodeIds;
  private final NodeRequest<R> request;
  private final Consumer<Map<Integer, R>> onDone;
  private final Map<Integer, R> replies = new TreeMap<>();
  private boolean isDone;

  public RelayedPoll(
      PeerMessenger peers,
      List<Integer> nodeIds,
      NodeRequest<R> request,
      Consumer<Map<Integer, R>> onDone) {
    this.peers = peers;
    this.nodeIds = nodeIds;
    this.request = request;
    this.onDone = onDone;
  }

  public static boolean isMajority(int reachingCount, int relayCount) {
    return 2 * reachingCount > relayCount;
  }

  public void start(int localNodeId, Timers timers, long timeoutMillis) {
    for (int nodeId : nodeIds) {
      peers.call(
          nodeId,
          Frames.NO_GROUP,
          request,
          timeoutMillis,
          reply -> addReply(nodeId, reply),
          _ -> {});
    }
    timers.schedule(timeoutMillis / 2, () -> callThroughRelays(localNodeId, timeoutMillis / 2));
    timers.schedule(timeoutMillis, this::finish);
  }

  private void callThroughRelays(int localNodeId, long timeoutMillis) {
    List<Integer> relayIds =
        replies.keySet().stream().filter(id -> id != localNodeId).limit(MAX_RELAY_COUNT).toList();
    for (int nodeId : nodeIds.stream().filter(id -> !replies.containsKey(id)).toList()) {
      AtomicInteger relayedCount = new AtomicInteger();
      Consumer<R> onReply =
          reply -> {
            if (isMajority(relayedCount.incrementAndGet(), relayIds.size())) {
              addReply(nodeId, reply);
            }
          };
      for (int relayId : relayIds) {
        peers.call(
            new Route(nodeId, relayId), Frames.NO_GROUP, request, timeoutMillis, onReply, _ -> {});
      }
    }
  }

  private void addReply(int nodeId, R reply) {
    if (!isDone) {
      replies.putIfAbsent(nodeId, reply);
    }
    if (replies.size() == nodeIds.size()) {
      finish();
    }
  }

  private void finish() {
    if (!isDone) {
      isDone = true;
      onDone.accept(replies);
    }
  }
}
