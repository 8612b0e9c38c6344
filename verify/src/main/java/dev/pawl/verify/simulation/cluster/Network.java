package dev.pawl.verify.simulation.cluster;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The links between nodes, one for each direction and loop. Like TCP, a link keeps its order and
 * holds frames while it is blocked. Like the transport, it may also drop or, across a reconnect,
 * reorder them.
 */
public final class Network {
  private static final int MAX_HELD_FRAME_COUNT = 200;

  /** All links from one node to another. */
  public static final class Route {
    public static final long UNLIMITED = Long.MAX_VALUE;

    private final long[] lastArrivalNanosByLoop;
    private final List<Runnable> heldSends = new ArrayList<>();
    private int blockCount;
    private int resetCount;
    private long busyUntilNanos;
    public long extraDelayNanos;
    public double lossProbability;

    /** The frames of all loops wait in one queue for this bandwidth. */
    public long bytesPerSecond = UNLIMITED;

    private Route(int loopCount) {
      this.lastArrivalNanosByLoop = new long[loopCount];
    }
  }

  private final Environment environment;
  private final long delayNanos;
  private final Route[][] routes;

  /** Whether faults are being injected, and so clients' calls may be delayed and duplicated. */
  public boolean hasFaults;

  Network(Environment environment, Scenario scenario) {
    this.environment = environment;
    this.delayNanos = scenario.networkDelayNanos();
    this.routes = new Route[scenario.nodeCount()][scenario.nodeCount()];
    for (Route[] row : routes) {
      Arrays.setAll(row, _ -> new Route(scenario.loopCount()));
    }
  }

  Route getRoute(int fromNodeId, int toNodeId) {
    return routes[fromNodeId - 1][toNodeId - 1];
  }

  public List<Route> getRoutes(
      List<Machine> senders, List<Machine> receivers, boolean isSymmetric) {
    List<Route> routes = new ArrayList<>();
    for (Machine sender : senders) {
      for (Machine receiver : receivers) {
        routes.add(getRoute(sender.getId(), receiver.getId()));
        if (isSymmetric) {
          routes.add(getRoute(receiver.getId(), sender.getId()));
        }
      }
    }
    return routes;
  }

  public long drawDelayNanos() {
    long maxDelayNanos = environment.drawBoolean(0.01) ? 10 * delayNanos : delayNanos;
    return environment.getRandom().nextLong(delayNanos / 4, maxDelayNanos);
  }

  void send(int fromNodeId, int toNodeId, int loopIndex, int sizeBytes, Runnable onArrival) {
    Route route = getRoute(fromNodeId, toNodeId);
    if (route.blockCount > 0) {
      if (route.heldSends.size() < MAX_HELD_FRAME_COUNT) {
        route.heldSends.add(() -> send(fromNodeId, toNodeId, loopIndex, sizeBytes, onArrival));
      }
    } else if (!environment.drawBoolean(route.lossProbability)) {
      long nowNanos = environment.getNowNanos();
      route.busyUntilNanos =
          Math.max(nowNanos, route.busyUntilNanos)
              + Environment.toNanos(1_000) * sizeBytes / route.bytesPerSecond;
      long arrivalNanos =
          Math.max(
              route.busyUntilNanos + drawDelayNanos() + route.extraDelayNanos,
              route.lastArrivalNanosByLoop[loopIndex]);
      route.lastArrivalNanosByLoop[loopIndex] = arrivalNanos;
      int resetCount = route.resetCount;
      environment.schedule(
          arrivalNanos - nowNanos,
          () -> {
            if (route.resetCount == resetCount) {
              onArrival.run();
            }
          });
    }
  }

  /** Drops the frames that are on their way. */
  void resetRoute(int fromNodeId, int toNodeId) {
    Route route = getRoute(fromNodeId, toNodeId);
    route.resetCount++;
    route.busyUntilNanos = 0;
    route.heldSends.clear();
    Arrays.fill(route.lastArrivalNanosByLoop, 0);
  }

  /** Blocks nest. */
  public void block(Route route) {
    route.blockCount++;
  }

  /** The held frames are dropped, arrive first, or are overtaken by those of a new connection. */
  public void unblock(Route route) {
    if (--route.blockCount > 0) {
      return;
    }
    List<Runnable> sends = List.copyOf(route.heldSends);
    route.heldSends.clear();
    switch (environment.getRandom().nextInt(3)) {
      case 0 -> sends.forEach(Runnable::run);
      case 1 -> environment.scheduleWithin(500, () -> sends.forEach(Runnable::run));
      default -> {}
    }
  }
}
