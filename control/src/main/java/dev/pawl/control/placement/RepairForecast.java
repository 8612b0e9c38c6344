package dev.pawl.control.placement;

import dev.pawl.control.placement.Candidate.Availability;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Where the replicas will be unless the silent nodes return, so that the nodes that will receive
 * repairs can give up their leaderships first.
 *
 * @param costFactorsByNode for each receiver, by how much more its load counts until then
 */
public record RepairForecast(List<List<Integer>> layout, Map<Integer, Double> costFactorsByNode) {
  /** What a node whose replicas double adds to its cost factor, which leaves it no leadership. */
  private static final double MAX_EXTRA_COST = 2;

  public static RepairForecast compute(
      List<Candidate> nodes, List<List<Integer>> current, int loopCount) {
    List<Candidate> assumed =
        nodes.stream()
            .map(
                node ->
                    node.availability() == Availability.SUSPECT
                        ? new Candidate(node.id(), node.zone(), Availability.DEAD)
                        : node)
            .toList();
    List<List<Integer>> layout = ReplicaPlanner.planReplicas(assumed, current, loopCount);
    Map<Integer, Integer> keptCounts = new HashMap<>();
    Map<Integer, Integer> receivedCounts = new HashMap<>();
    for (int index = 0; index < layout.size(); index++) {
      for (int nodeId : layout.get(index)) {
        (current.get(index).contains(nodeId) ? keptCounts : receivedCounts)
            .merge(nodeId, 1, Integer::sum);
      }
    }
    Map<Integer, Double> factors = new HashMap<>();
    receivedCounts.forEach(
        (nodeId, count) ->
            factors.put(
                nodeId,
                1 + MAX_EXTRA_COST * count / Math.max(count, keptCounts.getOrDefault(nodeId, 0))));
    return new RepairForecast(layout, factors);
  }

  public double getCostFactor(int nodeId) {
    return costFactorsByNode.getOrDefault(nodeId, 1.0);
  }
}
