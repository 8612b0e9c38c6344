package dev.pawl.server.core;

import dev.pawl.protocol.time.Clock;
import dev.pawl.replication.Replica;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Chooses how one loop's forwarded messages reach each node: directly or, while that gets no
 * answer, through another replica of their partition.
 */
final class ForwardRoutes {
  static final int DIRECT = Replica.NO_NODE;

  /** Just below the timeout after which a sender repeats its messages. */
  private static final long TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(900);

  private static final long DIRECT_RETRY_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

  private static final class Route {
    int relayId = DIRECT;
    boolean isAwaitingAnswer;
    long firstSendNanos;
    long directSendNanos;
  }

  private final Clock clock;
  private final Map<Integer, Route> routesByNodeId = new HashMap<>();

  ForwardRoutes(Clock clock) {
    this.clock = clock;
  }

  /**
   * Returns {@link #DIRECT} or a relay for a frame that is sent now. Each timeout tries the next.
   */
  int selectRelay(int nodeId, Supplier<List<Integer>> candidates) {
    long nowNanos = clock.getMonotonicNanos();
    Route route = routesByNodeId.computeIfAbsent(nodeId, _ -> new Route());
    if (!route.isAwaitingAnswer) {
      route.isAwaitingAnswer = true;
      route.firstSendNanos = nowNanos;
    } else if (nowNanos - route.firstSendNanos >= TIMEOUT_NANOS) {
      List<Integer> relayIds = candidates.get();
      int nextIndex = relayIds.indexOf(route.relayId) + 1;
      route.relayId = nextIndex < relayIds.size() ? relayIds.get(nextIndex) : DIRECT;
      route.firstSendNanos = nowNanos;
    }
    if (route.relayId == DIRECT) {
      route.directSendNanos = nowNanos;
    }
    return route.relayId;
  }

  /** Returns whether to send a relayed frame directly too, to learn whether the link is back. */
  boolean pollDirectRetry(int nodeId) {
    long nowNanos = clock.getMonotonicNanos();
    Route route = routesByNodeId.get(nodeId);
    if (route == null || nowNanos - route.directSendNanos < DIRECT_RETRY_INTERVAL_NANOS) {
      return false;
    }
    route.directSendNanos = nowNanos;
    return true;
  }

  void onAnswer(int nodeId, boolean isDirect) {
    Route route = routesByNodeId.get(nodeId);
    if (route != null) {
      route.isAwaitingAnswer = false;
      route.relayId = isDirect ? DIRECT : route.relayId;
    }
  }
}
