package dev.pawl.control.placement;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntToDoubleFunction;
import java.util.stream.Stream;

/**
 * Orders each partition's nodes so that the first, its preferred leader, balances the load of nodes
 * and of their loops. A layout lists the node ids of partition p at index p - 1.
 */
public final class LeaderPlanner {
  /** Cost differences below this share of a partition's squared load count as none. */
  private static final double TOLERANCE = 0.02;

  private static final int MAX_CHAIN_LENGTH = 12;

  /** The cost of holding a replica, relative to the additional cost of leading it. */
  private static final double REPLICA_WEIGHT = 0.6;

  private final List<List<Integer>> layout;
  private final IntToDoubleFunction loadOfPartition;
  private final int loopCount;

  /** Element 0, the control loop's, holds the node's mean over its partition loops. */
  private final Map<Integer, double[]> loopLoadsByNode = new TreeMap<>();

  private final Map<Integer, Set<Integer>> ledPartitionsByNode = new HashMap<>();
  private IntToDoubleFunction costFactorOfNode = _ -> 1;

  /**
   * Starts from {@code layout}, which has the nodes that may lead. Each partition's load is
   * positive.
   */
  public LeaderPlanner(
      List<List<Integer>> layout, IntToDoubleFunction loadOfPartition, int loopCount) {
    this.layout = new ArrayList<>(layout);
    this.loadOfPartition = loadOfPartition;
    this.loopCount = loopCount;
    for (int partition = 1; partition <= layout.size(); partition++) {
      layout.get(partition - 1).forEach(this::getLoopLoads);
      addLoad(partition, 1);
    }
  }

  /**
   * Returns the layout of a new cluster, with a leader and an order of succession for each
   * partition.
   */
  public static List<List<Integer>> planNewCluster(
      List<Candidate> nodes, int partitionCount, int loopCount) {
    List<List<Integer>> replicas =
        ReplicaPlanner.planReplicas(
            nodes, Collections.nCopies(partitionCount, List.of()), loopCount);
    LeaderPlanner planner = new LeaderPlanner(replicas, _ -> 1, loopCount);
    planner.chooseCheapestLeaders();
    planner.balanceLeaders();
    return planner.spreadSuccessors();
  }

  /** Charges the nodes that may lead for their replicas in {@code replicaLayout}. */
  public void chargeReplicas(List<List<Integer>> replicaLayout) {
    for (int partition = 1; partition <= replicaLayout.size(); partition++) {
      for (int nodeId : replicaLayout.get(partition - 1)) {
        if (loopLoadsByNode.containsKey(nodeId)) {
          chargeNode(nodeId, partition, REPLICA_WEIGHT);
        }
      }
    }
  }

  /** Multiplies each node's load by a factor, which is 1 for a node of ordinary speed. */
  public void setCostFactors(IntToDoubleFunction costFactorOfNode) {
    this.costFactorOfNode = costFactorOfNode;
  }

  /** Changes leaders while that lowers the squared loads of nodes and loops; returns the layout. */
  public List<List<Integer>> balanceLeaders() {
    for (int maxLength : new int[] {1, MAX_CHAIN_LENGTH}) {
      boolean isChanged = true;
      while (isChanged) {
        isChanged = false;
        for (int nodeId : loopLoadsByNode.keySet()) {
          isChanged |= tryChain(nodeId, 0, maxLength, new HashSet<>(Set.of(nodeId)));
        }
      }
    }
    return List.copyOf(layout);
  }

  /**
   * Comes close to a balance in linear time, where each step of a chain scans a node's partitions.
   */
  private void chooseCheapestLeaders() {
    for (int partition = 1; partition <= layout.size(); partition++) {
      for (int nodeId : layout.get(partition - 1)) {
        List<Integer> order = layout.get(partition - 1);
        if (changeOrder(partition, putFirst(nodeId, order)) <= 0) {
          changeOrder(partition, order);
        }
      }
    }
  }

  private static List<Integer> putFirst(int nodeId, List<Integer> order) {
    return Stream.concat(Stream.of(nodeId), order.stream()).distinct().toList();
  }

  /** Returns the mean of two ratios: busiest to average node, and busiest to average loop. */
  public double getImbalance() {
    DoubleSummaryStatistics nodeLoads = new DoubleSummaryStatistics();
    double maxLoopLoad = 0;
    for (Map.Entry<Integer, double[]> node : loopLoadsByNode.entrySet()) {
      double factor = costFactorOfNode.applyAsDouble(node.getKey());
      nodeLoads.accept(factor * node.getValue()[0]);
      maxLoopLoad =
          Math.max(maxLoopLoad, factor * Arrays.stream(node.getValue()).max().orElseThrow());
    }
    return (nodeLoads.getMax() + maxLoopLoad) / (2 * nodeLoads.getAverage());
  }

  /**
   * Hands one of a node's partitions to a follower, and keeps that if it lowers the cost. If it
   * leaves the cost about equal, the follower tries in turn: a full node and an empty one often
   * share no partition.
   *
   * @param chainGain by how much the earlier handovers of this chain lowered the cost
   */
  private boolean tryChain(int nodeId, double chainGain, int maxLength, Set<Integer> visitedIds) {
    for (int partition : List.copyOf(getLedPartitions(nodeId))) {
      List<Integer> order = layout.get(partition - 1);
      double load = loadOfPartition.applyAsDouble(partition);
      for (int followerId : order.subList(1, order.size())) {
        double gain = chainGain + load * changeOrder(partition, putFirst(followerId, order));
        double margin = TOLERANCE * load * load;
        if (gain > margin
            || (gain > -margin
                && maxLength > 1
                && visitedIds.add(followerId)
                && tryChain(followerId, gain, maxLength - 1, visitedIds))) {
          return true;
        }
        changeOrder(partition, order);
      }
    }
    return false;
  }

  /** Returns by how much less the new leader is loaded than the old, apart from this partition. */
  private double changeOrder(int partition, List<Integer> order) {
    addLoad(partition, -1);
    double difference =
        getCost(partition, layout.get(partition - 1).getFirst())
            - getCost(partition, order.getFirst());
    layout.set(partition - 1, order);
    addLoad(partition, 1);
    return difference;
  }

  /** Orders the followers, so that a failed leader's partitions go to as many nodes as possible. */
  private List<List<Integer>> spreadSuccessors() {
    Map<List<Integer>, Integer> countsByPair = new HashMap<>();
    List<List<Integer>> result = new ArrayList<>();
    for (List<Integer> nodeIds : layout) {
      List<Integer> ordered = new ArrayList<>(nodeIds);
      ordered
          .subList(1, ordered.size())
          .sort(
              Comparator.comparingInt(
                  id -> countsByPair.getOrDefault(List.of(nodeIds.getFirst(), id), 0)));
      countsByPair.merge(ordered.stream().limit(2).toList(), 1, Integer::sum);
      result.add(List.copyOf(ordered));
    }
    return result;
  }

  /**
   * Returns the node's load halfway through adding the partition, whose own load a factor scales
   * too.
   */
  private double getCost(int partition, int nodeId) {
    double[] loads = getLoopLoads(nodeId);
    double addedLoad = loadOfPartition.applyAsDouble(partition) * loopCount / (loopCount - 1);
    return costFactorOfNode.applyAsDouble(nodeId)
        * (loads[0] + loads[Loops.getLoopIndex(partition, loopCount)] + addedLoad / 2);
  }

  private void addLoad(int partition, int sign) {

    int leaderId = layout.get(partition - 1).getFirst();
    if (sign > 0) {
      getLedPartitions(leaderId).add(partition);
    } else {
      getLedPartitions(leaderId).remove(partition);
    }
    chargeNode(leaderId, partition, sign);
  }

  private void chargeNode(int nodeId, int partition, double weight) {
    double load = weight * loadOfPartition.applyAsDouble(partition);
    double[] loads = getLoopLoads(nodeId);
    loads[0] += load / (loopCount - 1);
    loads[Loops.getLoopIndex(partition, loopCount)] += load;
  }

  private Set<Integer> getLedPartitions(int nodeId) {
    return ledPartitionsByNode.computeIfAbsent(nodeId, _ -> new TreeSet<>());
  }

  private double[] getLoopLoads(int nodeId) {
    return loopLoadsByNode.computeIfAbsent(nodeId, _ -> new double[loopCount]);
  }
}
