package dev.pawl.control.controller;

import dev.pawl.control.catalog.Assignment;
import dev.pawl.control.catalog.Catalog;
import dev.pawl.control.catalog.Row.NodeRow;
import dev.pawl.control.catalog.Transaction;
import dev.pawl.control.placement.LeaderPlanner;
import dev.pawl.control.placement.RepairForecast;
import dev.pawl.control.rpc.ControlMessage;
import dev.pawl.control.rpc.Timers;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Changes preferred leaders, by the load that partitions report and the lateness of nodes. See
 * journal/leader-placement.md.
 */
final class LeaderBalancer {
  private static final long INTERVAL_MILLIS = 15_000;

  /** The load of an idle partition, so that leader counts decide until there is real traffic. */
  private static final double IDLE_BYTES_PER_SECOND = 64 << 10;

  /** A smaller fall in {@link LeaderPlanner#getImbalance} is noise, and not worth the handovers. */
  private static final double MIN_IMPROVEMENT = 0.05;

  /** {@code eligibleIds} is the layout from which the plan started. */
  private record Plan(
      List<List<Integer>> eligibleIds, CompletableFuture<List<List<Integer>>> layout) {}

  private final Timers timers;
  private final Executor planExecutor;
  private final IntPredicate isNodeUp;
  private final LateNodes lateNodes = new LateNodes();
  private long[] intakeBytesByGroup = {};
  private double[] bytesPerSecondByGroup = {};
  private long intervalStartMillis;
  private boolean hasNewLayout;
  private @Nullable RepairForecast balancedForecast;
  private @Nullable Plan plan;

  LeaderBalancer(Timers timers, Executor planExecutor, IntPredicate isNodeUp) {
    this.isNodeUp = isNodeUp;
    this.timers = timers;
    this.planExecutor = planExecutor;
    intervalStartMillis = timers.getMonotonicMillis();
  }

  void setPartitionCount(int partitionCount) {
    hasNewLayout |= intakeBytesByGroup.length > 0;
    intakeBytesByGroup = Arrays.copyOf(intakeBytesByGroup, partitionCount + 1);
    bytesPerSecondByGroup = Arrays.copyOf(bytesPerSecondByGroup, partitionCount + 1);
  }

  void onReport(int nodeId, ControlMessage.Report report) {
    for (ControlMessage.Load load : report.loads()) {
      // A node can still have a partition that the catalog has lost.
      if (load.partition() < intakeBytesByGroup.length) {
        intakeBytesByGroup[load.partition()] += load.intakeBytes();
      }
    }
    lateNodes.onReport(nodeId, report.lateness());
  }

  /** Makes the next {@link #balance} accept any improvement. */
  void onReplicaMoved() {
    hasNewLayout = true;
  }

  /** Call it only while every node is up and no replica moves. */
  void balance(Transaction transaction, List<Assignment> partitions) {
    var noRepair =
        new RepairForecast(partitions.stream().map(Assignment::target).toList(), Map.of());
    changeLeaders(transaction, partitions, noRepair, hasNewLayout);
    hasNewLayout = false;
  }

  /**
   * Call it instead while a node that has replicas is down. An idle cluster keeps its preferences.
   */
  void balanceDuringFault(
      Transaction transaction, List<Assignment> partitions, RepairForecast forecast) {
    if (plan != null
        || Arrays.stream(intakeBytesByGroup).anyMatch(intakeBytes -> intakeBytes > 0)) {
      changeLeaders(
          transaction,
          partitions,
          forecast,
          !forecast.costFactorsByNode().isEmpty()
              && !(hasNewLayout && forecast.equals(balancedForecast)));
      balancedForecast = forecast;
      hasNewLayout = true;
    }
  }

  /**
   * Unless {@code isUrgent}, it plans once per interval, and only for a clear improvement. A later
   * call applies the plan.
   */
  private void changeLeaders(
      Transaction transaction,
      List<Assignment> partitions,
      RepairForecast forecast,
      boolean isUrgent) {
    if (plan != null && !isUrgent) {
      applyFinishedPlan(transaction);
      return;
    }
    boolean hasIntervalEnded = updateLoads();
    if (!hasIntervalEnded && !isUrgent) {
      return;
    }
    boolean hasLateNode = hasIntervalEnded && lateNodes.endInterval();
    Catalog catalog = transaction.getCatalog();
    double[] loads = bytesPerSecondByGroup.clone();
    Map<Integer, Double> costFactorsByNode =
        catalog.getNodes().stream()
            .map(NodeRow::getId)
            .collect(
                Collectors.toMap(
                    id -> id, id -> forecast.getCostFactor(id) * lateNodes.getCostFactor(id)));
    List<List<Integer>> eligibleIds = partitions.stream().map(this::listEligibleLeaders).toList();
    LeaderPlanner planner =
        new LeaderPlanner(
            eligibleIds,
            partition -> IDLE_BYTES_PER_SECOND + loads[partition],
            catalog.getCluster().loopCount());
    planner.chargeReplicas(forecast.layout());
    planner.setCostFactors(nodeId -> costFactorsByNode.getOrDefault(nodeId, 1.0));
    Supplier<List<List<Integer>>> search =
        () -> {
          double imbalanceBefore = planner.getImbalance();
          List<List<Integer>> layout = planner.balanceLeaders();
          boolean isClearlyBetter = imbalanceBefore - planner.getImbalance() >= MIN_IMPROVEMENT;
          return isUrgent || hasLateNode || isClearlyBetter ? layout : eligibleIds;
        };
    if (plan != null) {
      plan.layout().cancel(false);
    }
    plan = new Plan(eligibleIds, CompletableFuture.supplyAsync(search, planExecutor));
  }

  /** Skips the partitions whose nodes have changed since the plan started. */
  private void applyFinishedPlan(Transaction transaction) {
    if (plan == null || !plan.layout().isDone()) {
      return;
    }
    List<List<Integer>> layout = plan.layout().join();
    for (int index = 0; index < layout.size(); index++) {
      Assignment assignment = transaction.getCatalog().getAssignment(index + 1);
      List<Integer> before = plan.eligibleIds().get(index);
      if (!layout.get(index).equals(before) && before.equals(listEligibleLeaders(assignment))) {
        List<Integer> target =
            Stream.concat(layout.get(index).stream(), assignment.target().stream())
                .distinct()
                .toList();
        transaction.put(assignment.withTarget(target, transaction.getVersion()));
      }
    }
    plan = null;
  }

  /**
   * A partition that is copying a replica keeps its leader. A handover restarts the snapshot, and
   * the new replica cannot replay until it has the history.
   */
  private List<Integer> listEligibleLeaders(Assignment assignment) {
    List<Integer> upIds = assignment.target().stream().filter(isNodeUp::test).toList();
    if (upIds.isEmpty()) {
      return assignment.target().subList(0, 1);
    }
    return assignment.isFinished() ? upIds : upIds.subList(0, 1);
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
