package dev.pawl.replication;

import dev.pawl.replication.quorum.TakeoverRequest;
import dev.pawl.storage.simulated.SimulatedDisk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * One seeded run of several groups under load and random faults. It ends by healing everything and
 * demanding progress. The invariants are in {@link GroupChecker} and {@link HashChainMachine}.
 */
final class Simulation {
  private static final int GROUP_COUNT = 3;
  private static final long FAULT_PHASE_MILLIS = 20_000;
  private static final long HEALING_TIMEOUT_MILLIS = 30_000;

  private record Arrival(int nodeId, TestPlacement placement) {}

  private final TestCluster cluster;
  private final RandomGenerator random;
  private final int voterCount;
  private final boolean hasMoves;
  private final Set<Arrival> durableArrivals = new HashSet<>();
  private final List<TestPlacement> placements = new ArrayList<>();
  private final Map<Integer, List<SimulatedDisk.Copy>> diskCopiesByNodeId = new HashMap<>();

  /** The nodes that have lost data and not yet recovered, which the fault bound limits. */
  private final Set<TestNode> damagedNodes = new LinkedHashSet<>();

  /** The faults of this run. Each run leaves some out, so that the others meet more often. */
  private final List<Consumer<TestNode>> faults = new ArrayList<>();

  /** Present if the run loses any number of disks, instead of returning a minority of old ones. */
  private final TestOperator operator;

  Simulation(long seed, boolean losesMajorities) {
    random = new SplittableRandom(seed);
    voterCount = random.nextInt(3) == 0 ? random.nextInt(5, 7) : 3;
    hasMoves = random.nextBoolean();
    int nodeCount = voterCount + (hasMoves ? random.nextInt(1, 4) : 0);
    ReplicationConfig config =
        random.nextInt(4) == 0 ? ReplicationConfig.DEFAULT : TestCluster.SMALL_CONFIG;
    // Overrides wait for that time, and must take effect between the faults.
    config = losesMajorities ? config.withMarkerLifetime(250L << (seed % 4)) : config;
    cluster = new TestCluster(random.nextLong(), nodeCount, config);
    cluster.usesReferences = seed % 2 == 0;
    cluster.keepsMarkerBesideOldDisk = seed % 3 == 0;
    cluster.hasCatalog = true;
    for (int groupId = 0; groupId < GROUP_COUNT; groupId++) {
      List<Integer> voters = drawVoters();
      placements.add(new TestPlacement(groupId, voters, voters, 0));
    }
    cluster.arbiter = new TestArbiter(placements::get);
    cluster.lateDemotionIds = seed % 5 == 0 ? List.of(1, 2, 3) : List.of();
    cluster.getNodes().forEach(TestNode::restartProcess);
    operator = losesMajorities ? new TestOperator(cluster, placements) : null;
    List<Consumer<TestNode>> allFaults =
        List.of(
            this::stopNode,
            this::stopAllNodes,
            this::stopNodeAsPlanned,
            this::loseData,
            this::loseData,
            this::pauseNode,
            this::cutLinks,
            this::isolateNode,
            this::isolateTwoInTurn,
            this::slowDisk,
            this::hangDisk,
            this::closeConnection,
            this::transferLeadership,
            this::jumpClock,
            this::disturbNetwork,
            this::moveGroup,
            this::moveGroup);
    allFaults.stream().filter(fault -> random.nextInt(3) > 0).forEach(faults::add);
    faults.add(losesMajorities ? this::loseData : this::copyDisk);
  }

  void run() {
    long maxGapMillis = 100L << random.nextInt(5);
    long nextFaultMillis = 0;
    while (cluster.events.getNowMillis() < FAULT_PHASE_MILLIS) {
      step(true);
      if (cluster.events.getNowMillis() >= nextFaultMillis) {
        pick(faults).accept(pickFaultTarget());
        nextFaultMillis += random.nextLong(maxGapMillis);
      }
    }
    demandProgress();
  }

  /** Like {@link #run}, with history that never expires, so that all inputs can be counted. */
  void runAndCheckInputs() {
    for (TestNode node : cluster.getNodes()) {
      node.disk.setConfig(SimulatedDisk.SMALL_CONFIG.withHistory(Duration.ofDays(1), 256 << 20));
      node.restart();
    }
    run();
    cluster.runFor(8_000); // A planned stop may still be due, and would end a read of the check.
    placements.forEach(it -> getInputChecker(it).checkCopies(cluster.getNodes()));
  }

  private InputChecker getInputChecker(TestPlacement placement) {
    return cluster.getChecker(placement.groupId()).inputs;
  }

  private void demandProgress() {
    cluster.network.heal();
    stepUntil(
        "every move completes and every replica is normal and promoted", true, this::isSettled);
    for (int groupId = 0; groupId < GROUP_COUNT; groupId++) {
      GroupChecker checker = cluster.getChecker(groupId);
      long writeCount = checker.getAcknowledgementCount();
      long readCount = checker.getConfirmedReadCount();
      stepUntil(
          "group " + groupId + " serves writes and reads",
          true,
          () ->
              checker.getAcknowledgementCount() > writeCount
                  && checker.getConfirmedReadCount() > readCount);
    }
    stepUntil(
        "the replicas converge",
        false,
        () ->
            placements.stream().allMatch(it -> cluster.hasConverged(it.groupId(), getMembers(it))));
  }

  private void stepUntil(String description, boolean hasLoad, BooleanSupplier condition) {
    long deadlineMillis = cluster.events.getNowMillis() + HEALING_TIMEOUT_MILLIS;
    while (!condition.getAsBoolean()) {
      if (cluster.events.getNowMillis() > deadlineMillis) {
        throw new AssertionError(
            "timed out before "
                + description
                + "\n"
                + placements
                + "\n"
                + cluster.describeReplicas());
      }
      step(hasLoad);
    }
  }

  /** Advances by a few milliseconds, as the clients and the controller. */
  private void step(boolean hasLoad) {
    int groupId = random.nextInt(GROUP_COUNT);
    switch (hasLoad ? random.nextInt(10) : -1) {
      case -1 -> cluster.submit(groupId, HashChainMachine::proposePending);
      case 0, 1 -> cluster.submit(groupId, HashChainMachine::read);
      case 2 -> cluster.submit(groupId, HashChainMachine::stageCommand);
      default -> cluster.submit(groupId, HashChainMachine::write);
    }
    placements.replaceAll(it -> it.isMoving() && hasArrived(it) ? it.finishMove() : it);
    if (operator != null && random.nextInt(300) == 0) {
      operator.overrideWaits();
    }
    TestNode node = pick(cluster.getNodes());
    if (node.isRunning() && random.nextInt(4) == 0) {
      placements.forEach(
          placement ->
              placement.applyTo(
                  node,
                  TestCluster.getIds(cluster.getNodes()),
                  operator != null && hasStarted(placement)));
      placements.stream()
          .filter(it -> !node.hasGroup(it.groupId()))
          .forEach(it -> getInputChecker(it).onDataLost(node.id));
    }
    if (node.isRunning() && random.nextInt(4) == 0) {
      cluster.arbiter.publishTo(node);
      for (TakeoverRequest request : node.getHost().pollTakeoverRequests()) {
        long delayMillis = random.nextLong(2_000 >> random.nextInt(10));
        cluster.events.schedule(
            delayMillis * EventQueue.NANOS_PER_MILLI, () -> cluster.arbiter.castVote(request));
      }
    }
    damagedNodes.removeIf(this::isRecovered);
    cluster.runFor(random.nextInt(20));
  }

  /** If majorities are lost, any one voter may be the survivor, so each must know of the move. */
  private boolean hasArrived(TestPlacement placement) {
    return operator == null
        ? cluster.hasCommittedVoters(
            placement.groupId(), placement.targetVoters(), placement.version())
        : placement.targetVoters().stream()
            .allMatch(id -> hasTarget(cluster.getNode(id), placement));
  }

  private boolean hasTarget(TestNode node, TestPlacement placement) {
    if (!node.isNormal(placement.groupId())) {
      return false;
    }
    ReplicaStatus status = node.getStatus(placement.groupId());
    if (!status.isMembershipCommitted()
        || status.membership().isJoint()
        || status.membership().version() != placement.version()
        || !status.membership().voters().equals(placement.targetVoters())) {
      return false;
    }
    Arrival arrival = new Arrival(node.id, placement);
    node.afterSync(() -> durableArrivals.add(arrival));
    return durableArrivals.contains(arrival);
  }

  private boolean hasStarted(TestPlacement placement) {
    return cluster.getChecker(placement.groupId()).getAcknowledgedCount() > 0;
  }

  private boolean isSettled() {
    return placements.stream().noneMatch(TestPlacement::isMoving)
        && cluster.getNodes().stream().allMatch(node -> isRecovered(node) && !isDemoted(node));
  }

  private boolean isDemoted(TestNode node) {
    return placements.stream()
        .filter(it -> it.includes(node.id))
        .anyMatch(it -> node.getStatus(it.groupId()).awaitsPromotion());
  }

  private boolean isRecovered(TestNode node) {
    return node.isUp()
        && placements.stream()
            .allMatch(
                it ->
                    it.includes(node.id)
                        ? node.isNormal(it.groupId())
                        : !node.hasGroup(it.groupId()));
  }

  private List<TestNode> getMembers(TestPlacement placement) {
    return cluster.getNodes().stream().filter(node -> placement.includes(node.id)).toList();
  }

  private void stopNode(TestNode node) {
    if (!node.isUp()) {
      return;
    }
    switch (random.nextInt(4)) {
      case 0 -> node.kill();
      case 1 -> node.powerOff();
      case 2 -> node.killProcess();
      default -> {
        if (random.nextInt(3) == 0) {
          addDiskCopy(node, node.moveToOtherMachine());
        } else {
          node.killProcess();
        }
      }
    }
    scheduleRepair(node::start);
  }

  /** The process exits at any point of its preparation. */
  private void stopNodeAsPlanned(TestNode node) {
    if (node.isRunning()) {
      node.getHost().prepareStop();
      scheduleRepair(() -> stopNode(node));
    }
  }

  private void stopAllNodes(TestNode ignored) {
    if (random.nextInt(3) == 0) {
      cluster.getNodes().forEach(this::stopNode);
    }
  }

  private void copyDisk(TestNode node) {
    addDiskCopy(node, node.disk.copy());
  }

  private void addDiskCopy(TestNode node, SimulatedDisk.Copy copy) {
    diskCopiesByNodeId.computeIfAbsent(node.id, id -> new ArrayList<>()).add(copy);
  }

  private void loseData(TestNode node) {
    if (operator != null) {
      if (placements.stream().allMatch(this::hasStarted)) {
        operator.emptyDisks();
      }
      return;
    }
    // A move may pass through fewer voters, of which only one node is a minority.
    int maxDamagedCount = hasMoves ? 1 : (voterCount - 1) / 2;
    if (!node.isUp() || (damagedNodes.size() == maxDamagedCount && !damagedNodes.contains(node))) {
      return;
    }
    damagedNodes.add(node);
    placements.forEach(it -> getInputChecker(it).onDataLost(node.id));
    List<SimulatedDisk.Copy> copies = diskCopiesByNodeId.get(node.id);
    if (copies == null || random.nextInt(4) == 0) {
      node.restartWithEmptyDisk();
    } else {
      node.restartWithDisk(random.nextBoolean() ? copies.getLast() : pick(copies));
    }
  }

  private void pauseNode(TestNode node) {
    node.setPaused(true);
    scheduleRepair(() -> resumeNode(node));
  }

  /** Reads arrive before the node has learned whether it still leads. */
  private void resumeNode(TestNode node) {
    node.setPaused(false);
    placements.forEach(placement -> cluster.submit(placement.groupId(), HashChainMachine::read));
  }

  private void cutLinks(TestNode node) {
    for (TestNode peer : cluster.getNodes()) {
      switch (random.nextInt(4)) {
        case 0 -> cluster.network.cutLink(node, peer);
        case 1 -> cluster.network.cutLink(peer, node);
        default -> {}
      }
    }
    scheduleRepair(cluster.network::heal);
  }

  private void isolateNode(TestNode node) {
    cluster.network.isolate(node);
    scheduleRepair(cluster.network::heal);
  }

  /** The first is demoted, and returns when the second leaves, so that the third takes over. */
  private void isolateTwoInTurn(TestNode first) {
    cluster.network.isolate(first);
    long delayMillis = random.nextLong(2_200, 3_500);
    cluster.events.schedule(
        delayMillis * EventQueue.NANOS_PER_MILLI,
        () -> {
          cluster.network.heal();
          if (cluster.events.getNowMillis() < FAULT_PHASE_MILLIS) {
            cluster.getNodes().forEach(this::copyDisk);
            cluster.network.isolate(pickFaultTarget());
          }
        });
  }

  private void disturbNetwork(TestNode ignored) {
    cluster.network.setFaultProbability(random.nextDouble(0.4));
  }

  private void closeConnection(TestNode node) {
    cluster.getNodes().stream()
        .filter(peer -> random.nextBoolean())
        .forEach(peer -> cluster.network.closeConnection(node.id, peer.id));
  }

  private void slowDisk(TestNode node) {
    node.disk.setExtraLatencyNanos(random.nextLong(400) * EventQueue.NANOS_PER_MILLI);
    scheduleRepair(() -> node.disk.setExtraLatencyNanos(0));
  }

  private void hangDisk(TestNode node) {
    node.disk.setHung(true);
    scheduleRepair(() -> node.disk.setHung(false));
  }

  private void jumpClock(TestNode node) {
    node.setClockSkewMillis(random.nextLong(-60_000, 60_000));
    scheduleRepair(() -> node.setClockSkewMillis(0));
  }

  private void transferLeadership(TestNode target) {
    int groupId = random.nextInt(GROUP_COUNT);
    cluster
        .findLeader(groupId)
        .ifPresent(leader -> leader.getHost().transferLeadership(groupId, target.id));
  }

  private void moveGroup(TestNode ignored) {
    TestPlacement placement = pick(placements);
    if (hasMoves && hasStarted(placement) && !placement.isMoving()) {
      placements.set(placement.groupId(), placement.startMove(drawVoters()));
    }
  }

  private void scheduleRepair(Runnable repair) {
    long delayMillis = random.nextLong(4_000 >> random.nextInt(6));
    cluster.events.schedule(delayMillis * EventQueue.NANOS_PER_MILLI, repair);
  }

  /** Prefers leaders, whose faults matter most. */
  private TestNode pickFaultTarget() {
    TestNode anyNode = pick(cluster.getNodes());
    return random.nextBoolean()
        ? anyNode
        : cluster.findLeader(random.nextInt(GROUP_COUNT)).orElse(anyNode);
  }

  private List<Integer> drawVoters() {
    List<Integer> nodeIds = new ArrayList<>(TestCluster.getIds(cluster.getNodes()));
    Collections.shuffle(nodeIds, random);
    return List.copyOf(nodeIds.subList(0, voterCount));
  }

  private <T> T pick(List<T> items) {
    return items.get(random.nextInt(items.size()));
  }
}
