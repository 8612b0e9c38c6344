package dev.pawl.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.replication.quorum.Membership;
import dev.pawl.replication.quorum.OperatorOverride;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** Replica hosts on a simulated network and simulated disks, all driven by one seed. */
public final class TestCluster {
  /** The group of the scripted tests. */
  public static final int GROUP = 1;

  /** Small bounds, so that tests reach log reads, flushes and snapshots of many chunks. */
  public static final ReplicationConfig SMALL_CONFIG =
      new ReplicationConfig(200, 1_000, 2_000, 4_096, 1_024, 2_048, 128 << 20, 5_000);

  private static final long WAIT_TIMEOUT_MILLIS = 30_000;

  public final ReplicationConfig config;
  final RandomGenerator random;
  final EventQueue events = new EventQueue();
  public final TestNetwork network = new TestNetwork(this);
  private final List<TestNode> nodes = new ArrayList<>();
  private final Map<Integer, GroupChecker> checkersByGroupId = new HashMap<>();
  private final Map<Integer, Membership> membershipsByGroupId = new HashMap<>();

  /** Whether flushes refer to the log wherever they may. */
  boolean usesReferences;

  /** Whether an old disk is put back without a reboot. */
  public boolean keepsMarkerBesideOldDisk;

  /** Whether replicas get a settled membership before a poll needs it. */
  public boolean hasCatalog;

  /** These two apply to the processes that start later. */
  public TestArbiter arbiter;

  List<Integer> lateDemotionIds = List.of();

  /** Whether the nodes that start from now on run as at cluster version 4 or later. */
  boolean hasProvenRestarts = true;

  private long lastHistoryEpoch;

  public TestCluster(long seed, int nodeCount, ReplicationConfig config) {
    this.config = config;
    random = new SplittableRandom(seed);
    for (int nodeId = 1; nodeId <= nodeCount; nodeId++) {
      nodes.add(new TestNode(this, nodeId));
    }
    nodes.forEach(TestNode::start);
  }

  /**
   * Returns a cluster in which the first {@code voterCount} nodes run {@link #GROUP}, led by node
   * 1.
   */
  public static TestCluster startGroup(int nodeCount, int voterCount) {
    return startGroup(nodeCount, voterCount, SMALL_CONFIG);
  }

  public static TestCluster startGroup(int nodeCount, int voterCount, ReplicationConfig config) {
    TestCluster cluster = new TestCluster(1, nodeCount, config);
    List<TestNode> voters = cluster.nodes.subList(0, voterCount);
    cluster.bootstrap(GROUP, voters);
    cluster.waitUntil(
        "every voter is normal", () -> voters.stream().allMatch(node -> node.isNormal(GROUP)));
    cluster.commitCommands(1);
    cluster.runFor(1_000);
    assertThat(cluster.waitForLeader()).isSameAs(voters.getFirst());
    return cluster;
  }

  /** Like {@link #startGroup}, with a settled placement, without which no voter is demoted. */
  public static TestCluster startPlacedGroup(int nodeCount, int voterCount) {
    TestCluster cluster = startGroup(nodeCount, voterCount);
    List<TestNode> voters = cluster.nodes.subList(0, voterCount);
    List<Integer> voterIds = getIds(voters);
    TestPlacement placement = new TestPlacement(GROUP, voterIds, voterIds, 0);
    voters.forEach(node -> placement.applyTo(node, voterIds, true));
    return cluster;
  }

  public static List<Integer> getIds(List<TestNode> nodes) {
    return nodes.stream().map(node -> node.id).toList();
  }

  public List<TestNode> getNodes() {
    return nodes;
  }

  public TestNode getNode(int nodeId) {
    return nodes.get(nodeId - 1);
  }

  public GroupChecker getChecker(int groupId) {
    return checkersByGroupId.computeIfAbsent(
        groupId, id -> new GroupChecker(id, events::getEpochMillis));
  }

  /**
   * Returns whether a replica has reported {@code voters} alone as committed, for the latest
   * target.
   */
  public boolean hasCommittedVoters(int groupId, List<Integer> voters, long version) {
    Membership membership = membershipsByGroupId.get(groupId);
    return membership != null
        && membership.version() == version
        && membership.voters().equals(voters);
  }

  void onMembershipCommitted(int groupId, Membership membership) {
    if (!membership.isJoint()) {
      membershipsByGroupId.merge(
          groupId, membership, (old, next) -> next.version() < old.version() ? old : next);
    }
  }

  public void bootstrap(int groupId, List<TestNode> voters) {
    voters.forEach(node -> node.getHost().bootstrapGroup(groupId, getIds(voters)));
  }

  /** Opens {@link #GROUP} on the new voters, and gives every running replica the target. */
  public void startMove(List<TestNode> voters, long version) {
    startMove(voters, List.of(), version);
  }

  public void startMove(List<TestNode> voters, List<Integer> learnerIds, long version) {
    voters.stream()
        .filter(TestNode::isUp)
        .forEach(node -> node.getHost().joinGroup(GROUP, version));
    nodes.stream()
        .filter(node -> node.hasGroup(GROUP))
        .forEach(
            node -> node.getHost().setTargetMembership(GROUP, getIds(voters), learnerIds, version));
  }

  public void move(List<TestNode> voters, long version) {
    startMove(voters, version);
    waitUntil("the move is committed", () -> hasCommittedVoters(GROUP, getIds(voters), version));
  }

  /** Gives every other node that is up an override that stops its wait for {@code downNodeIds}. */
  public long proceedWithout(Integer... downNodeIds) {
    return applyOverride(List.of(downNodeIds), List.of());
  }

  /** Like {@link #proceedWithout}, and gives up the data of {@code nodeIds}, which may be up. */
  public long acceptDataLoss(Integer... nodeIds) {
    List<Integer> lostIds = List.of(nodeIds);
    return applyOverride(lostIds.stream().filter(id -> !getNode(id).isUp()).toList(), lostIds);
  }

  /** Like {@link #sendOverride}, and runs until the override takes effect. */
  public long applyOverride(List<Integer> downNodeIds, List<Integer> lostNodeIds) {
    long epoch = sendOverride(downNodeIds, lostNodeIds);
    runFor(getOverrideDelayMillis());
    return epoch;
  }

  public long getOverrideDelayMillis() {
    return nodes.stream()
        .filter(TestNode::isUp)
        .mapToLong(node -> node.getHost().getOverrideDelayMillis())
        .max()
        .orElse(0);
  }

  /** Returns the override's history epoch. */
  long sendOverride(List<Integer> downNodeIds, List<Integer> lostNodeIds) {
    List<TestNode> running =
        nodes.stream().filter(node -> node.isUp() && !downNodeIds.contains(node.id)).toList();
    Map<Integer, List<Integer>> holderIdsByGroupId = new HashMap<>();
    for (TestNode node : running) {
      for (int groupId : node.getHost().getGroupIds()) {
        if (node.getStatus(groupId).lastIndex() > 0) {
          holderIdsByGroupId.computeIfAbsent(groupId, _ -> new ArrayList<>()).add(node.id);
        }
      }
    }
    List<Integer> survivingGroupIds = List.copyOf(holderIdsByGroupId.keySet());
    OperatorOverride override =
        new OperatorOverride(
            ++lastHistoryEpoch,
            downNodeIds,
            lostNodeIds,
            getIds(running),
            survivingGroupIds,
            holderIdsByGroupId);
    running.forEach(node -> node.getHost().applyOverride(override));
    return lastHistoryEpoch;
  }

  public void runFor(long durationMillis) {
    events.runUntil(durationMillis, () -> false);
  }

  /** Runs until {@code condition} holds, and returns the simulated milliseconds that it took. */
  public long waitUntil(String description, BooleanSupplier condition) {
    long startMillis = events.getNowMillis();
    if (!events.runUntil(WAIT_TIMEOUT_MILLIS, condition)) {
      throw new AssertionError("timed out before " + description + "\n" + describeReplicas());
    }
    return events.getNowMillis() - startMillis;
  }

  public Optional<TestNode> findLeader(int groupId) {
    return nodes.stream().filter(node -> node.isRunning() && node.isLeading(groupId)).findFirst();
  }

  public TestNode waitForLeader() {
    waitUntil("a leader is elected", () -> findLeader(GROUP).isPresent());
    return findLeader(GROUP).orElseThrow();
  }

  /**
   * Has every running replica that believes it leads, and has capacity, apply {@code operation}.
   */
  public void submit(int groupId, Consumer<HashChainMachine> operation) {
    for (TestNode node : nodes) {
      if (node.isRunning()
          && node.isLeading(groupId)
          && node.getMachine(groupId).getReplica().hasCapacity()) {
        operation.accept(node.getMachine(groupId));
        node.execute(() -> {});
      }
    }
  }

  /** Writes to {@link #GROUP} every {@code intervalMillis} from now on. */
  public void startLoad(long intervalMillis) {
    startLoad(GROUP, intervalMillis);
  }

  public void startLoad(int groupId, long intervalMillis) {
    submit(groupId, HashChainMachine::write);
    events.schedule(
        intervalMillis * EventQueue.NANOS_PER_MILLI, () -> startLoad(groupId, intervalMillis));
  }

  /** Writes until {@code count} more commands are acknowledged; returns the milliseconds taken. */
  public long commitCommands(int count) {
    GroupChecker checker = getChecker(GROUP);
    long startMillis = events.getNowMillis();
    long expectedCount = checker.getAcknowledgementCount() + count;
    while (checker.getAcknowledgementCount() < expectedCount) {
      submit(GROUP, HashChainMachine::write);
      runFor(5);
      if (events.getNowMillis() - startMillis > WAIT_TIMEOUT_MILLIS) {
        throw new AssertionError("timed out before the commands committed\n" + describeReplicas());
      }
    }
    return events.getNowMillis() - startMillis;
  }

  /**
   * Returns whether {@code members} are normal, and hold one state with every acknowledged command.
   */
  public boolean hasConverged(int groupId, List<TestNode> members) {
    long acknowledgedCount = getChecker(groupId).getAcknowledgedCount();
    return members.stream()
            .allMatch(
                node ->
                    node.isNormal(groupId)
                        && node.getMachine(groupId).getCommandCount() >= acknowledgedCount)
        && members.stream().map(node -> node.getMachine(groupId).getHash()).distinct().count() == 1;
  }

  /** Heals the network, and demands new commits that reach all of {@code members}. */
  public void healAndConverge(List<TestNode> members) {
    network.heal();
    commitCommands(3);
    waitUntil("the replicas converge", () -> hasConverged(GROUP, members));
  }

  /** Returns the flagged voters for which any replica of the group reports that it waits. */
  public List<Integer> getBlockingFlaggedIds(int groupId) {
    return nodes.stream()
        .filter(node -> node.hasGroup(groupId))
        .flatMap(node -> node.getStatus(groupId).blockingFlaggedIds().stream())
        .distinct()
        .sorted()
        .toList();
  }

  public String describeReplicas() {
    StringBuilder text = new StringBuilder();
    for (TestNode node : nodes.stream().filter(TestNode::isUp).toList()) {
      for (int groupId : node.getHost().getGroupIds()) {
        text.append("node ")
            .append(node.id)
            .append(": ")
            .append(node.getStatus(groupId))
            .append('\n');
      }
    }
    return text.toString();
  }
}
