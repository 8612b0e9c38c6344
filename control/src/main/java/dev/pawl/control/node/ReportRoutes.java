package dev.pawl.control.node;

import dev.pawl.control.rpc.ControlMessage.ReportRequest;
import dev.pawl.control.rpc.PeerMessenger;
import dev.pawl.control.rpc.RelayedPoll;
import dev.pawl.control.rpc.Route;
import dev.pawl.control.rpc.Timers;
import dev.pawl.protocol.Routing;
import dev.pawl.protocol.values.ClusterFeature;
import dev.pawl.replication.Replica;
import dev.pawl.replication.ReplicaStatus.Follower;
import dev.pawl.replication.host.ReplicaHost;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the controller from taking a node for dead that only the catalog's leader cannot hear, on
 * the control loop. That leader asks such a node through a few others. If most of those requests
 * arrive, the node sends its reports through them in turn.
 */
public final class ReportRoutes {
  private static final long REQUEST_INTERVAL_MILLIS = 500;
  private static final long ROUTE_LIFETIME_MILLIS = 3 * REQUEST_INTERVAL_MILLIS;

  private final CatalogCopy catalogCopy;
  private final ReplicaHost catalogHost;
  private final PeerMessenger peers;
  private final Timers timers;
  private final Map<Route, Long> expiryMillisByRoute = new LinkedHashMap<>();
  private int relayCount;
  private int reportCount;

  public ReportRoutes(
      CatalogCopy catalogCopy, ReplicaHost catalogHost, PeerMessenger peers, Timers timers) {
    this.catalogCopy = catalogCopy;
    this.catalogHost = catalogHost;
    this.peers = peers;
    this.timers = timers;
  }

  public void start() {
    timers.repeatWhile(REQUEST_INTERVAL_MILLIS, () -> true, this::requestReports);
  }

  public void onRequest(Route route, ReportRequest request) {
    expiryMillisByRoute.put(route, timers.getMonotonicMillis() + ROUTE_LIFETIME_MILLIS);
    relayCount = request.relayCount();
  }

  /** Returns the route of the next report, or null if no leader is known. */
  @Nullable Route pollRoute() {
    expiryMillisByRoute.values().removeIf(expiry -> expiry <= timers.getMonotonicMillis());
    List<Route> routes = List.copyOf(expiryMillisByRoute.keySet());
    if (RelayedPoll.isMajority(routes.size(), relayCount)) {
      return routes.get(Math.floorMod(reportCount++, routes.size()));
    }
    int leaderId = catalogCopy.getLeaderId();
    return leaderId == Replica.NO_NODE ? null : Route.direct(leaderId);
  }

  private void requestReports() {
    if (!catalogCopy.getCatalog().isEnabled(ClusterFeature.RELAYED_REPORTS)
        || !catalogHost.hasGroup(Routing.CATALOG_GROUP)) {
      return;
    }
    List<Follower> followers = catalogHost.getStatus(Routing.CATALOG_GROUP).followers();
    List<Follower> relays =
        followers.stream()
            .filter(Follower::isResponsive)
            .limit(RelayedPoll.MAX_RELAY_COUNT)
            .toList();
    for (Follower silent : followers.stream().filter(it -> !it.isResponsive()).toList()) {
      for (Follower relay : relays) {
        peers.send(new Route(silent.nodeId(), relay.nodeId()), new ReportRequest(relays.size()));
      }
    }
  }
}
