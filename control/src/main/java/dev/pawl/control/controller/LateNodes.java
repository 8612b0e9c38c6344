package dev.pawl.control.controller;

import dev.pawl.control.rpc.ControlMessage.Lateness;
import java.util.HashMap;
import java.util.Map;

/** Raises the cost of leading on nodes that answer late far more often than the others. */
final class LateNodes {
  /** Fewer samples cannot tell {@link #MIN_LATE_SHARE} from chance. */
  private static final int MIN_SAMPLE_COUNT = 200;

  private static final double MIN_LATE_SHARE = 0.015;
  private static final double MIN_RATIO_TO_MEDIAN = 3;

  /** If the median node is this late, the cause is overload, and no node can take more. */
  private static final double MAX_MEDIAN_SHARE = 0.05;

  private static final double GROWTH = 1.2;
  private static final double DECAY = 0.98;
  private static final double MAX_COST_FACTOR = 2;

  private final Map<Integer, Lateness> latenessByNode = new HashMap<>();
  private final Map<Integer, Double> costFactorsByNode = new HashMap<>();

  void onReport(int nodeId, Lateness lateness) {
    latenessByNode.merge(nodeId, lateness, Lateness::plus);
  }

  double getCostFactor(int nodeId) {
    return costFactorsByNode.getOrDefault(nodeId, 1.0);
  }

  /** Judges the reports since the last call, and returns whether a node's cost has risen. */
  boolean endInterval() {
    latenessByNode.values().removeIf(lateness -> lateness.sampleCount() < MIN_SAMPLE_COUNT);
    double[] shares =
        latenessByNode.values().stream().mapToDouble(Lateness::getShare).sorted().toArray();
    double median = shares.length == 0 ? 0 : shares[(shares.length - 1) / 2];
    double limit =
        median >= MAX_MEDIAN_SHARE ? 1 : Math.max(MIN_LATE_SHARE, MIN_RATIO_TO_MEDIAN * median);
    latenessByNode.keySet().forEach(nodeId -> costFactorsByNode.putIfAbsent(nodeId, 1.0));
    boolean hasRisen = false;
    for (Map.Entry<Integer, Double> node : costFactorsByNode.entrySet()) {
      boolean isLate = latenessByNode.getOrDefault(node.getKey(), Lateness.NONE).getShare() > limit;
      double factor = Math.clamp(node.getValue() * (isLate ? GROWTH : DECAY), 1, MAX_COST_FACTOR);
      hasRisen |= factor > node.getValue();
      node.setValue(factor);
    }
    latenessByNode.clear();
    return hasRisen;
  }
}
