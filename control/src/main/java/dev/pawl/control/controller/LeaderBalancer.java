package dev.pawl.control.controller;

import dev.pawl.control.catalog.Assignment;
import dev.pawl.control.catalog.Transaction;
import dev.pawl.control.placement.LeaderPlanner;
import dev.pawl.control.rpc.ControlMessage;
import dev.pawl.control.rpc.Timers;
import java.util.Arrays;
import java.util.List;

/** Changes preferred leaders, by the load that partitions report. */
final class LeaderBalancer {
  private static final long INTERVAL_MILLIS = 15_000;

  /** The load of an idle partition, so that leader counts decide until there is real traffic. */
  private static final double IDLE_BYTES_PER_SECOND = 64 << 10;

  /** A smaller fall in {@link LeaderPlanner#getImbalance} is noise, and not worth the handovers. */
  private static final double MIN_IMPROVEMENT = 0.15;

  private final Timers timers;
  private final long[] intakeBytesByGroup;
  private final double[] bytesPerSecondByGroup;
  private long intervalStartMillis;
  private boolean hasNewLayout;

  LeaderBalancer(Timers timers, int partitionCount) {
    this.timers = timers;
    intakeBytesByGroup = new long[partitionCount + 1];
    bytesPerSecondByGroup = new double[partitionCount + 1];
    intervalStartMillis = timers.getMonotonicMillis();
  }

  void onLoad(ControlMessage.Load load) {
    intakeBytesByGroup[load.partition()] += load.intakeBytes();
  }

  /** Makes the next {@link #balance} accept any improvement. */
  void onReplicaMoved() {
    hasNewLayout = true;
  }

  /** Call it only while every node is up and no replica moves. */
  void balance(Transaction transaction, List<Assignment> partitions) {
    if (!updateLoads() && !hasNewLayout) {
      return;
    }
    LeaderPlanner planner =
        new LeaderPlanner(
            partitions.stream().map(Assignment::target).toList(),
            partition -> IDLE_BYTES_PER_SECOND + bytesPerSecondByGroup[partition],
            transaction.getCatalog().getCluster().loopCount());
    double imbalanceBefore = planner.getImbalance();
    List<List<Integer>> layout = planner.balanceLeaders();
    if (hasNewLayout || imbalanceBefore - planner.getImbalance() >= MIN_IMPROVEMENT) {
      for (Assignment assignment : partitions) {
        List<Integer> order = layout.get(assignment.groupId() - 1);
        if (!order.equals(assignment.target())) {
          transaction.put(assignment.withTarget(order, transaction.getVersion()));
        }
      }
    }
    hasNewLayout = false;
  }

  /**
   * Folds the interval's intake into the moving averages, and returns false if it has not ended.
   */
  private boolean updateLoads() {
    long elapsedMillis = timers.getMonotonicMillis() - intervalStartMillis;
    if (elapsedMillis < INTERVAL_MILLIS) {
      return false;
    }
    for (int groupId = 1; groupId < intakeBytesByGroup.length; groupId++) {
      double rate = intakeBytesByGroup[groupId] * 1000.0 / elapsedMillis;
      bytesPerSecondByGroup[groupId] = (bytesPerSecondByGroup[groupId] + rate) / 2;
    }
    Arrays.fill(intakeBytesByGroup, 0);
    intervalStartMillis += elapsedMillis;
    return true;
  }
}
