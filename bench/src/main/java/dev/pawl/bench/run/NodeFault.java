package dev.pawl.bench.run;

import dev.pawl.bench.measurement.Timeline;
import dev.pawl.protocol.ClusterStatus.Member;
import dev.pawl.server.local.LocalCluster;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;

/** Applies a fault to the local node that leads the most partitions, and always undoes it. */
final class NodeFault {
  private static final Duration SLOW_PAUSE_TIME = Duration.ofMillis(100);
  private static final Duration SLOW_RUN_TIME = Duration.ofMillis(25);

  private NodeFault() {}

  static void inject(Fault fault, LocalCluster cluster, Timeline timeline)
      throws IOException, InterruptedException {
    int nodeId =
        cluster.getStatus().members().stream()
            .max(Comparator.comparingInt(Member::leaderCount))
            .orElseThrow()
            .spec()
            .id();
    Timeline.sleepUntil(timeline.disturbanceStartNanos());
    switch (fault) {
      case KILL -> {
        try {
          cluster.kill(nodeId);
          Timeline.sleepUntil(timeline.disturbanceEndNanos());
        } finally {
          cluster.start(nodeId);
        }
      }
      case PAUSE -> {
        try {
          cluster.pause(nodeId);
          Timeline.sleepUntil(timeline.disturbanceEndNanos());
        } finally {
          cluster.resume(nodeId);
        }
      }
      case SLOW_REPLICA -> {
        try (var _ = cluster.slowDown(nodeId, SLOW_PAUSE_TIME, SLOW_RUN_TIME)) {
          Timeline.sleepUntil(timeline.disturbanceEndNanos());
        }
      }
      case HOSTILE_TENANT -> throw new IllegalArgumentException(fault + " is not a node fault");
    }
  }
}
