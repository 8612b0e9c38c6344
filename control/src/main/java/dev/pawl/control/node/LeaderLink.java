package dev.pawl.control.node;

import dev.pawl.control.rpc.Route;
import dev.pawl.control.rpc.Timers;
import dev.pawl.replication.Replica;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Whether this node hears the catalog's leader, and how it can call it. Control loop only. */
public final class LeaderLink {
  /** Three heartbeats. */
  private static final long SILENCE_TIMEOUT_MILLIS = 600;

  private final int nodeId;
  private final Timers timers;
  private int leaderId = Replica.NO_NODE;
  private long heardAtMillis;
  private @Nullable Route detour;

  LeaderLink(int nodeId, Timers timers) {
    this.nodeId = nodeId;
    this.timers = timers;
    heardAtMillis = timers.getMonotonicMillis();
  }

  public void onLeaderChanged(int newLeaderId) {
    if (leaderId == nodeId || newLeaderId != Replica.NO_NODE) {
      heardAtMillis = timers.getMonotonicMillis();
    }
    leaderId = newLeaderId;
    detour = null;
  }

  /** Returns the leader that this node's replica of the catalog last knew of. */
  int getLeaderId() {
    return leaderId;
  }

  int getHeardLeaderId() {
    return isSilent() ? Replica.NO_NODE : leaderId;
  }

  void onContact(int peerId) {
    if (peerId == leaderId) {
      heardAtMillis = timers.getMonotonicMillis();
    }
  }

  /** Notes that a peer hears a leader, and so can relay calls to it. */
  void setDetour(Route route) {
    detour = route;
  }

  boolean isSilent() {
    return leaderId != nodeId
        && timers.getMonotonicMillis() - heardAtMillis >= SILENCE_TIMEOUT_MILLIS;
  }

  /** Returns the direct route, if a leader is known, and the last detour, if there was one. */
  List<Route> getRoutes() {
    List<Route> routes = new ArrayList<>();
    if (leaderId != Replica.NO_NODE) {
      routes.add(Route.direct(leaderId));
    }
    if (detour != null) {
      routes.add(detour);
    }
    return routes;
  }
}
