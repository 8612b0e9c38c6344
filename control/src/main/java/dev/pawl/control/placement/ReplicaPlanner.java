package dev.pawl.control.placement;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the nodes of each partition, and changes an existing layout as little as it can. In order
 * of priority, a layout avoids evicted nodes, spreads each partition across zones, and gives nodes
 * equal replica counts. Within that, it balances each loop index, and reuses pairs of nodes so that
 * a node has about {@link #SCATTER_WIDTH} peers. See journal/placement.md.
 *
 * <p>A layout lists the node ids of partition p at index p - 1.
 */
public final class ReplicaPlanner {
  public static final int REPLICA_COUNT = 3;
  static final int SCATTER_WIDTH = 8;

  // The weights of getCost(), relative to one more replica on a node.
  private static final double LOOP_WEIGHT = 3;
  private static final double EXCESS_PEER_WEIGHT = 5;
  private static final double PAIR_WEIGHT = 0.1;
  private static final double ZONE_WEIGHT = 1e9;

  private record Move(int partitionIndex, int slot, Host destination, double gain) {}

  /** A node with its share of the layout. */
  private static final class Host {
    final Candidate node;
    final int index;
    final int[] replicaCountsByLoop;
    final int[] sharedCountsByHost;
    final Set<Integer> partitionIndexes = new TreeSet<>();
    int peerCount;

    Host(Candidate node, int index, int hostCount, int loopCount) {
      this.node = node;
      this.index = index;
      replicaCountsByLoop = new int[loopCount];
      sharedCountsByHost = new int[hostCount];
    }

    int getReplicaCount() {
      return partitionIndexes.size();
    }

    void addShared(Host peer, int delta) {
      peerCount -= Integer.signum(sharedCountsByHost[peer.index]);
      sharedCountsByHost[peer.index] += delta;
      peerCount += Integer.signum(sharedCountsByHost[peer.index]);
    }
  }

  private final int loopCount;
  private final List<Host> availableHosts;
  private final List<List<Host>> layout = new ArrayList<>();

  private ReplicaPlanner(List<Candidate> nodes, List<List<Integer>> current, int loopCount) {
    this.loopCount = loopCount;
    Map<Integer, Host> hostsById = new LinkedHashMap<>();
    for (Candidate node : nodes) {
      hostsById.put(node.id(), new Host(node, hostsById.size(), nodes.size(), loopCount));
    }
    availableHosts = hostsById.values().stream().filter(host -> host.node.isAvailable()).toList();
    for (List<Integer> nodeIds : current) {
      layout.add(new ArrayList<>());
      for (int nodeId : nodeIds) {
        add(layout.size() - 1, layout.getLast().size(), requireNonNull(hostsById.get(nodeId)));
      }
    }
  }

  /**
   * Returns the layout that {@code current} should become, in which a new replica takes the
   * position of the one that it replaces. While a node is suspect, replicas are replaced but not
   * balanced.
   *
   * @param current has empty lists for a new cluster
   */
  public static List<List<Integer>> planReplicas(
      List<Candidate> nodes, List<List<Integer>> current, int loopCount) {
    ReplicaPlanner planner = new ReplicaPlanner(nodes, current, loopCount);
    for (int partitionIndex = 0; partitionIndex < current.size(); partitionIndex++) {
      planner.repairPartition(partitionIndex);
    }
    if (nodes.stream().allMatch(node -> node.isAvailable() || node.isEvicted())) {
      planner.balanceReplicas();
    }
    return planner.getNodeIds();
  }

  /** Returns {@code current}, followed by new partitions up to {@code totalCount}. */
  public static List<List<Integer>> planAddedPartitions(
      List<Candidate> nodes, List<List<Integer>> current, int totalCount, int loopCount) {
    ReplicaPlanner planner = new ReplicaPlanner(nodes, current, loopCount);
    while (planner.layout.size() < totalCount) {
      planner.layout.add(new ArrayList<>());
      planner.repairPartition(planner.layout.size() - 1);
      // Varies the first leader, until the controller balances them.
      Collections.rotate(planner.layout.getLast(), planner.layout.size());
    }
    return planner.getNodeIds();
  }

  private List<List<Integer>> getNodeIds() {
    return layout.stream()
        .map(hosts -> hosts.stream().map(host -> host.node.id()).toList())
        .toList();
  }

  private void repairPartition(int partitionIndex) {
    List<Host> hosts = layout.get(partitionIndex);
    while (hosts.size() < REPLICA_COUNT) {
      Host host = findCheapestHost(partitionIndex, _ -> true);
      if (host == null) {
        break;
      }
      add(partitionIndex, hosts.size(), host);
    }
    List<Host> evictedHosts =
        hosts.stream()
            .filter(host -> host.node.isEvicted())
            .sorted(Comparator.comparing(host -> !host.node.isDead()))
            .toList();
    for (Host evicted : evictedHosts) {
      int slot = hosts.indexOf(evicted);
      remove(partitionIndex, slot);
      add(
          partitionIndex,
          slot,
          Objects.requireNonNullElse(findCheapestHost(partitionIndex, _ -> true), evicted));
    }
  }

  /** Each move lowers the zone conflicts, or else the variance of replica counts, so this ends. */
  private void balanceReplicas() {
    for (Move move = findNextMove(); move != null; move = findNextMove()) {
      remove(move.partitionIndex(), move.slot());
      add(move.partitionIndex(), move.slot(), move.destination());
    }
  }

  /** Finds the best move off the fullest node that has one. */
  private @Nullable Move findNextMove() {
    List<Host> sources = new ArrayList<>(availableHosts);
    sources.sort(Comparator.comparingInt(Host::getReplicaCount).reversed());
    for (Host source : sources) {
      Move best = null;
      for (int partitionIndex : List.copyOf(source.partitionIndexes)) {
        Move move = findMove(partitionIndex, source);
        if (move != null && (best == null || move.gain() > best.gain())) {
          best = move;
        }
      }
      if (best != null) {
        return best;
      }
    }
    return null;
  }

  private @Nullable Move findMove(int partitionIndex, Host source) {
    int slot = layout.get(partitionIndex).indexOf(source);
    remove(partitionIndex, slot);
    int sourceConflictCount = countZoneConflicts(partitionIndex, source);
    Host destination =
        findCheapestHost(
            partitionIndex,
            host -> {
              int conflictCount = countZoneConflicts(partitionIndex, host);
              return conflictCount == sourceConflictCount
                  ? host.getReplicaCount() < source.getReplicaCount()
                  : conflictCount < sourceConflictCount;
            });
    Move move =
        destination == null
            ? null
            : new Move(
                partitionIndex,
                slot,
                destination,
                getCost(partitionIndex, source) - getCost(partitionIndex, destination));
    add(partitionIndex, slot, source);
    return move;
  }

  private @Nullable Host findCheapestHost(int partitionIndex, Predicate<Host> isAllowed) {
    Host cheapest = null;
    double lowestCost = Double.MAX_VALUE;
    for (Host host : availableHosts) {
      if (!layout.get(partitionIndex).contains(host) && isAllowed.test(host)) {
        double cost = getCost(partitionIndex, host);
        if (cost < lowestCost) {
          cheapest = host;
          lowestCost = cost;
        }
      }
    }
    return cheapest;
  }

  /** Returns the cost of adding {@code host} to a partition. */
  private double getCost(int partitionIndex, Host host) {
    double cost =
        ZONE_WEIGHT * countZoneConflicts(partitionIndex, host)
            + host.getReplicaCount()
            + LOOP_WEIGHT * host.replicaCountsByLoop[getLoopIndex(partitionIndex)];
    for (Host peer : layout.get(partitionIndex)) {
      int sharedCount = host.sharedCountsByHost[peer.index];
      cost +=
          sharedCount > 0
              ? PAIR_WEIGHT * sharedCount
              : EXCESS_PEER_WEIGHT * (getExcessPeerCount(host) + getExcessPeerCount(peer));
    }
    return cost;
  }

  /** Returns how far one more peer would put {@code host} over the scatter width. */
  private static int getExcessPeerCount(Host host) {
    return Math.max(0, host.peerCount + 1 - SCATTER_WIDTH);
  }

  private int countZoneConflicts(int partitionIndex, Host host) {
    int count = 0;
    for (Host peer : layout.get(partitionIndex)) {
      count += !peer.node.isEvicted() && host.node.sharesZoneWith(peer.node) ? 1 : 0;
    }
    return count;
  }

  private void add(int partitionIndex, int slot, Host host) {
    updateCounts(partitionIndex, host, 1);
    host.partitionIndexes.add(partitionIndex);
    layout.get(partitionIndex).add(slot, host);
  }

  private void remove(int partitionIndex, int slot) {
    Host host = layout.get(partitionIndex).remove(slot);
    host.partitionIndexes.remove(partitionIndex);
    updateCounts(partitionIndex, host, -1);
  }

  private void updateCounts(int partitionIndex, Host host, int delta) {
    host.replicaCountsByLoop[getLoopIndex(partitionIndex)] += delta;
    for (Host peer : layout.get(partitionIndex)) {
      if (!peer.node.isEvicted() && !host.node.isEvicted()) {
        host.addShared(peer, delta);
        peer.addShared(host, delta);
      }
    }
  }

  private int getLoopIndex(int partitionIndex) {
    return Loops.getLoopIndex(partitionIndex + 1, loopCount);
  }
}
