package dev.pawl.verify.rollout;

import dev.pawl.server.local.LocalCluster;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.random.RandomGenerator;

/** Kills and restarts one node after another. Every other one leads the catalog. */
final class NodeKiller {
  /** From a kill until the cluster is ready again. */
  private record Outage(long startNanos, long endNanos) {}

  private static final int MAX_DELAY_MILLIS = 2_000;

  private final LocalCluster cluster;
  private final RandomGenerator random;
  private final List<Outage> outages = new CopyOnWriteArrayList<>();
  private volatile boolean isStopped;

  NodeKiller(LocalCluster cluster, RandomGenerator random) {
    this.cluster = cluster;
    this.random = random;
  }

  /** Returns the number of kills, once all nodes run again after {@link #stop}. */
  int killUntilStopped() throws IOException, InterruptedException {
    do {
      int nodeId =
          outages.size() % 2 == 0
              ? cluster.waitUntilReady().getCatalogLeaderId()
              : 1 + random.nextInt(cluster.getNodeIds().size());
      long startNanos = System.nanoTime();
      cluster.kill(nodeId);
      Thread.sleep(random.nextInt(MAX_DELAY_MILLIS));
      cluster.start(nodeId);
      cluster.waitUntilReady();
      outages.add(new Outage(startNanos, System.nanoTime()));
      Thread.sleep(random.nextInt(MAX_DELAY_MILLIS));
    } while (!isStopped);
    return outages.size();
  }

  void stop() {
    isStopped = true;
  }

  boolean overlapsOutage(long startNanos, long endNanos) {
    return outages.stream()
        .anyMatch(outage -> outage.startNanos() <= endNanos && startNanos <= outage.endNanos());
  }
}
