package dev.pawl.replication;

import dev.pawl.protocol.time.Clock;
import dev.pawl.replication.host.ReplicaHost;
import dev.pawl.replication.quorum.Membership;
import dev.pawl.replication.quorum.SettledMembership;
import dev.pawl.replication.transport.PeerTransport;
import dev.pawl.storage.GroupLog;
import dev.pawl.storage.LogEntry;
import dev.pawl.storage.Storage;
import dev.pawl.storage.simulated.SimulatedDisk;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;

/** One simulated process with one event loop, and its disk. */
public final class TestNode implements Clock, ReplicaListener {
  private static final long MAX_TURN_DELAY_NANOS = 200_000;

  public final int id;
  public final SimulatedDisk disk;
  private final TestCluster cluster;
  private final ArrayDeque<Runnable> inbox = new ArrayDeque<>();
  private final Map<Integer, HashChainMachine> machinesByGroupId = new TreeMap<>();
  private Storage storage;
  private ReplicaHost host;
  private long turnNanos = Long.MAX_VALUE;
  private long clockSkewMillis;
  private long diskClockSkewMillis;
  private int createdMachineCount;
  private long cpuNanos;
  private int turnCount;
  private boolean isPaused;

  TestNode(TestCluster cluster, int id) {
    this.cluster = cluster;
    this.id = id;
    disk = new SimulatedDisk(cluster.random, new DiskScheduler());
  }

  /** Starts a new boot, which opens the groups that it finds on the disk. */
  public void start() {
    storage = disk.createLoopStorage(this::execute);
    host =
        new ReplicaHost(
            id,
            cluster.random.nextLong(),
            cluster.config,
            this,
            cluster.random,
            storage,
            new Transport(),
            this::createMachine,
            this);
    if (cluster.hasProvenRestarts) {
      host.enableProvenRestarts();
    }
    host.deferDemotions(cluster.lateDemotionIds);
    if (cluster.arbiter != null) {
      host.setArbiters(_ -> null);
    }
    storage.getRecoveredGroupIds().forEach(getHost()::openGroup);
  }

  /** Cuts the power, which the peers notice only as silence. */
  public void powerOff() {
    disk.crash();
    endProcess();
  }

  /** Ends the process, but not its machine, so the restart marker stays. */
  void killProcess() {
    disk.kill();
    endProcess();
    closeConnections();
  }

  /** Like {@link #killProcess}; see {@link SimulatedDisk#moveToOtherMachine}. */
  SimulatedDisk.Copy moveToOtherMachine() {
    killProcess();
    return disk.moveToOtherMachine();
  }

  private void endProcess() {
    host = null;
    isPaused = false;
    inbox.clear();
    machinesByGroupId.clear();
  }

  /** Cuts the power, and closes the process's connections. */
  public void kill() {
    powerOff();
    closeConnections();
  }

  private void closeConnections() {
    cluster.getNodes().forEach(peer -> cluster.network.closeConnection(id, peer.id));
  }

  public void restart() {
    kill();
    start();
  }

  public void restartProcess() {
    killProcess();
    start();
  }

  public void restartWithDisk(SimulatedDisk.Copy copy) {
    if (cluster.keepsMarkerBesideOldDisk) {
      killProcess();
    } else {
      kill();
    }
    disk.restore(copy);
    start();
  }

  void restartWithEmptyDisk() {
    kill();
    disk.wipe();
    start();
  }

  /** Restarts with an empty disk, and opens the group as a server does for an assigned replica. */
  public void loseDisk(int groupId) {
    restartWithEmptyDisk();
    getHost().openGroup(groupId);
  }

  /** Has the storage treat a group as damaged, so that an empty replica replaces it. */
  void reportDamage(int groupId) {
    execute(() -> storage.openLog(groupId).reportMissingEntries(1, 1));
  }

  public void setPaused(boolean isPaused) {
    this.isPaused = isPaused;
    scheduleTurn(0);
  }

  /** Keeps the loop busy in one task, while the other nodes run. */
  void runLongTask(long durationMillis) {
    setPaused(true);
    cluster.runFor(durationMillis);
    cpuNanos += durationMillis * EventQueue.NANOS_PER_MILLI;
    setPaused(false);
  }

  public void setClockSkewMillis(long clockSkewMillis) {
    this.clockSkewMillis = clockSkewMillis;
  }

  public void setDiskClockSkewMillis(long skewMillis) {
    diskClockSkewMillis = skewMillis;
  }

  boolean isUp() {
    return host != null;
  }

  boolean isRunning() {
    return isUp() && !isPaused;
  }

  boolean hasGroup(int groupId) {
    return isUp() && host.hasGroup(groupId);
  }

  public boolean isLeading(int groupId) {
    return hasGroup(groupId)
        && machinesByGroupId.containsKey(groupId)
        && machinesByGroupId.get(groupId).isLeading();
  }

  public boolean isNormal(int groupId) {
    return hasGroup(groupId) && !getStatus(groupId).isRecovering();
  }

  public ReplicaStatus getStatus(int groupId) {
    return host.getStatus(groupId);
  }

  /** Returns the host for a call, which a turn follows. */
  public ReplicaHost getHost() {
    scheduleTurn(0);
    return host;
  }

  /** Returns a group's latest state machine, or null. */
  public HashChainMachine getMachine(int groupId) {
    return machinesByGroupId.get(groupId);
  }

  public int getCreatedMachineCount() {
    return createdMachineCount;
  }

  /** Runs {@code task} in the next turn, unless the node is down. */
  public void execute(Runnable task) {
    if (isUp()) {
      inbox.add(task);
      scheduleTurn(cluster.random.nextLong(MAX_TURN_DELAY_NANOS));
    }
  }

  /** Runs {@code action} once everything that the node has logged so far is durable. */
  void afterSync(Runnable action) {
    execute(() -> storage.sync(action));
  }

  long getBaseIndex(int groupId) {
    return storage.openLog(groupId).getBaseIndex();
  }

  /** Runs the cluster while it reads an entry of the log or its history; null if there is none. */
  public LogEntry readEntry(int groupId, long index) {
    AtomicReference<LogEntry> result = new AtomicReference<>();
    AtomicBoolean isDone = new AtomicBoolean();
    GroupLog.HistoryVisitor visitor =
        new GroupLog.HistoryVisitor() {
          @Override
          public boolean visit(LogEntry entry) {
            result.set(entry);
            return false;
          }

          @Override
          public void onDamage(String description) {
            throw new AssertionError(description);
          }
        };
    storage.openLog(groupId).readHistory(index, visitor, () -> isDone.set(true));
    cluster.waitUntil("entry " + index + " is read", isDone::get);
    return result.get();
  }

  void receiveFrame(int senderId, byte[] frame) {
    if (isUp() && !host.tryDeferFrame(senderId, frame)) {
      execute(() -> host.onFrame(senderId, frame));
    }
  }

  int getTurnCount() {
    return turnCount;
  }

  @Override
  public long getMonotonicNanos() {
    return cluster.events.getNowNanos();
  }

  @Override
  public long getThreadCpuNanos() {
    return cpuNanos;
  }

  @Override
  public long getEpochMillis() {
    return cluster.events.getNowMillis() + clockSkewMillis;
  }

  @Override
  public void onLeaderChanged(int groupId, int leaderId, long term) {
    if (leaderId != Replica.NO_NODE) {
      cluster.getChecker(groupId).checkLeader(term, leaderId);
    }
  }

  @Override
  public void onMembershipCommitted(int groupId, Membership membership) {
    cluster.onMembershipCommitted(groupId, membership);
  }

  private final class Transport implements PeerTransport {
    @Override
    public void send(int receiverId, byte[] frame) {
      cluster.network.send(id, receiverId, frame);
    }

    @Override
    public void resetConnection(int receiverId) {
      cluster.network.resetConnection(TestNode.this, receiverId);
    }
  }

  private final class DiskScheduler implements dev.pawl.storage.simulated.Scheduler {
    @Override
    public void schedule(long delayNanos, Runnable task) {
      cluster.events.schedule(delayNanos, task);
    }

    @Override
    public long getMonotonicNanos() {
      return cluster.events.getMonotonicNanos();
    }

    @Override
    public long getEpochMillis() {
      return cluster.events.getEpochMillis() + diskClockSkewMillis;
    }
  }

  private StateMachine createMachine(int groupId, Replica replica) {
    createdMachineCount++;
    machinesByGroupId.put(
        groupId,
        new HashChainMachine(
            replica,
            () -> getStatus(groupId).getHistoryEpoch(),
            () -> cluster.usesReferences,
            cluster.getChecker(groupId),
            cluster.random));
    return machinesByGroupId.get(groupId);
  }

  /** Stands in for a catalog that supersedes no membership. */
  private void confirmMembership(int groupId) {
    if (!host.getUnconfirmedVoterIds(groupId).isEmpty() || cluster.hasCatalog) {
      host.confirmMembership(groupId, SettledMembership.INITIAL);
    }
  }

  private void scheduleTurn(long delayNanos) {
    long timeNanos = getMonotonicNanos() + delayNanos;
    if (timeNanos < turnNanos) {
      turnNanos = timeNanos;
      cluster.events.schedule(delayNanos, this::runTurnIfDue);
    }
  }

  private void runTurnIfDue() {
    if (turnNanos != getMonotonicNanos()) {
      return;
    }
    turnNanos = Long.MAX_VALUE;
    if (!isRunning()) {
      return;
    }
    while (!inbox.isEmpty()) {
      inbox.remove().run();
    }
    host.getGroupIds().forEach(this::confirmMembership);
    turnCount++;
    host.endTurn();
    scheduleTurn(
        Math.max(host.getNextDeadlineNanos() - getMonotonicNanos(), MAX_TURN_DELAY_NANOS / 4));
  }
}
