package dev.pawl.server.local;

import dev.pawl.protocol.ClusterStatus;
import dev.pawl.protocol.PawlException;
import java.io.IOException;
import java.time.Duration;

/** Ends a wait for a cluster whose nodes are all up, and whose groups wait for lost data. */
final class DataLossWatchdog implements ClusterOperator.Watchdog {
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

  /** Outlasts the elections that follow an override that has just been given. */
  private static final int MAX_BLOCKED_POLL_COUNT = 8;

  private final ClusterOperator operator;
  private long lastPollNanos = System.nanoTime();
  private int blockedPollCount;

  DataLossWatchdog(ClusterOperator operator) {
    this.operator = operator;
  }

  @Override
  public void check() throws IOException {
    if (System.nanoTime() - lastPollNanos < POLL_INTERVAL.toNanos()) {
      return;
    }
    lastPollNanos = System.nanoTime();
    try {
      ClusterStatus status = operator.getStatus();
      blockedPollCount = isBlocked(status) ? blockedPollCount + 1 : 0;
      if (blockedPollCount >= MAX_BLOCKED_POLL_COUNT) {
        throw new IOException(
            "every node is running, but the cluster has lost data: "
                + String.join(" ", status.problems()));
      }
    } catch (PawlException e) {
      // The wait itself reports a cluster that does not answer.
      blockedPollCount = 0;
    }
  }

  private static boolean isBlocked(ClusterStatus status) {
    boolean isOnlyCatalogLost = status.members().size() == 1 && status.getPartitionCount() == 0;
    return status.members().stream().allMatch(ClusterStatus.Member::isUp)
        && (isOnlyCatalogLost
            || status.blockers().stream().anyMatch(ClusterStatus.Blocker::needsAcceptedLoss));
  }
}
