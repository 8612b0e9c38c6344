package dev.pawl.verify.simulation.driver;

import dev.pawl.protocol.Routing;
import dev.pawl.replication.ReplicaStatus;
import dev.pawl.storage.simulated.SimulatedDisk;
import dev.pawl.verify.simulation.cluster.ClockFaults;
import dev.pawl.verify.simulation.cluster.Cluster;
import dev.pawl.verify.simulation.cluster.Environment;
import dev.pawl.verify.simulation.cluster.Fault;
import dev.pawl.verify.simulation.cluster.Machine;
import dev.pawl.verify.simulation.cluster.Network;
import dev.pawl.verify.simulation.cluster.Network.Route;
import dev.pawl.verify.simulation.cluster.NodeProcess;
import dev.pawl.verify.simulation.cluster.Scenario;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Starts random faults, which overlap, and ends each after a random time. It stays within the fault
 * bound: only one node has lost data and not yet recovered, and only one clock jumps.
 */
public final class FaultInjector {
  private final Environment environment;
  private final Cluster cluster;
  private final Network network;
  private final Operator operator;
  private final Machine faultyClockMachine;
  private final Map<Integer, Runnable> repairsByFaultNumber = new TreeMap<>();
  private final Map<Machine, List<SimulatedDisk.Copy>> diskCopies = new HashMap<>();
  private final Map<Machine, SimulatedDisk.Copy> firstDiskCopies = new LinkedHashMap<>();
  private IntConsumer resumptionListener = _ -> {};
  private @Nullable Machine lastDataLossMachine;
  private long lastDataLossNanos;
  private int faultCount;
  private @Nullable Runnable nextTask;
  private long endNanos;

  public FaultInjector(Environment environment, Cluster cluster, Operator operator) {
    this.environment = environment;
    this.cluster = cluster;
    this.network = cluster.getNetwork();
    this.operator = operator;
    this.faultyClockMachine = environment.drawElement(cluster.getMachines());
  }

  public int getFaultCount() {
    return faultCount;
  }

  /** {@code listener} gets the id of a deposed leader, whose clients can reach it again. */
  public void setResumptionListener(IntConsumer listener) {
    resumptionListener = listener;
  }

  /** Runs the simulation under faults for {@code durationMillis}, and then ends them all. */
  public void injectFor(long durationMillis) {
    Runnable task = nextTask;
    if (task != null) {
      nextTask = null;
      injectDuring(durationMillis, task);
      return;
    }
    startFaults(durationMillis);
    environment.runFor(durationMillis);
    endFaults();
  }

  /** Has the next {@link #injectFor} run {@code task} under its faults. */
  public void setNextTask(Runnable task) {
    nextTask = task;
  }

  /** Like {@link #injectFor}, while {@code task} runs the simulation. Waits for both to end. */
  public void injectDuring(long durationMillis, Runnable task) {
    startFaults(durationMillis);
    environment.schedule(Environment.toNanos(durationMillis), this::endFaults);
    task.run();
    environment.runUntil(() -> !network.hasFaults, durationMillis + 1);
  }

  private void startFaults(long durationMillis) {
    endNanos = environment.getNowNanos() + Environment.toNanos(durationMillis);
    cluster
        .getMachines()
        .subList(0, Scenario.REPLICA_COUNT)
        .forEach(machine -> firstDiskCopies.put(machine, machine.getDisk().copy()));
    scheduleFault(environment.drawLogUniform(10, 1_000), this::injectAndRepeat);
    network.hasFaults = true;
    if (!operator.isChanging() && cluster.removeVersionLimit()) {
      for (Machine machine : cluster.getMachines()) {
        if (machine.findProcess() != null) {
          machine.stopProcess(false);
          machine.start();
        }
      }
      environment.scheduleWithin(durationMillis / 2, operator::upgradeCluster);
    }
  }

  private void endFaults() {
    network.hasFaults = false;
    environment.addTrace("end all faults");
    List.copyOf(repairsByFaultNumber.keySet()).forEach(this::repair);
  }

  /** Exceeds the fault bound: {@code survivor} misses entries, and the others lose their disks. */
  public void isolateThenWipe(Machine survivor, List<Machine> wiped, long maxDelayMillis) {
    List<Machine> others = new ArrayList<>(cluster.getMachines());
    others.remove(survivor);
    int faultNumber = partition(List.of(survivor), others, true, maxDelayMillis);
    environment.scheduleWithin(
        maxDelayMillis,
        () -> {
          for (Machine machine : wiped) {
            crash(machine);
            environment.addTrace("wipe the disk of " + machine);
            machine.wipeDisk();
          }
          repair(faultNumber);
        });
  }

  private void injectAndRepeat() {
    inject(environment.drawElement(cluster.getScenario().faults()));
    scheduleFault(cluster.getScenario().faultIntervalMillis(), this::injectAndRepeat);
  }

  private void inject(Fault fault) {
    List<Machine> machines = new ArrayList<>(cluster.getMachines());
    Collections.shuffle(machines, environment.getRandom());
    Machine target = machines.getFirst();
    List<Machine> others = machines.subList(1, machines.size());
    int splitIndex = environment.getRandom().nextInt(1, machines.size());
    List<Machine> left = machines.subList(0, splitIndex);
    List<Machine> right = machines.subList(splitIndex, machines.size());
    diskCopies.computeIfAbsent(target, _ -> new ArrayList<>()).add(target.getDisk().copy());
    switch (fault) {
      case CRASH_ONE -> crash(target);
      case PLANNED_STOP -> stopAsPlanned(target);
      case CRASH_MAJORITY -> machines.subList(0, machines.size() / 2 + 1).forEach(this::crash);
      case CRASH_ALL -> machines.forEach(this::crash);
      case ISOLATE_THEN_CRASH_OTHERS ->
          isolateThen(target, others, () -> others.forEach(this::crash));
      case EMPTY_DISK -> loseData(target, true);
      case OLD_DISK -> loseData(target, false);
      case ISOLATE_THEN_LOSE_DATA ->
          isolateThen(
              target,
              others,
              () -> {
                loseData(others.getFirst(), environment.drawBoolean(0.3));
                pause(others.getLast(), false);
              });
      case STALE_MARKER -> moveAndRollBack(target, others);
      case ISOLATE_TWO_IN_TURN -> isolateTwoInTurn();
      case PAUSE -> pause(target, false);
      case REPEATED_PAUSES -> pauseRepeatedly(target, environment.getRandom().nextInt(2, 12));
      case PAUSE_ONE_LOOP -> pauseLoop(target);
      case SUSPEND -> {
        pause(target, true);
        blockEachLink(target, others);
      }
      case STALE_LEADER -> deposeLeader(false);
      case STALE_LEADER_AND_OLD_DISK -> deposeLeader(true);
      case ISOLATE -> partition(List.of(target), others, true);
      case HALF_OPEN_CONNECTIONS -> {
        others.forEach(other -> cluster.reportDisconnect(target, other));
        blockEachLink(target, others);
      }
      case PARTITION -> partition(left, right, true);
      case ONE_WAY_PARTITION -> partition(left, right, false);
      case PARTIAL_PARTITION -> partition(List.of(target), right, true);
      case CUT_CATALOG_LINK -> cutCatalogLink(target);
      case CONNECTION_RESET -> resetConnections(target, others.getFirst());
      case SLOW_NETWORK -> {
        long delayNanos = Environment.toNanos(environment.drawLogUniform(5, 800));
        degradeRoutes(fault, left, (route, isOn) -> route.extraDelayNanos = isOn ? delayNanos : 0);
      }
      case LOSSY_NETWORK -> {
        double probability = environment.getRandom().nextDouble(0.5);
        degradeRoutes(fault, left, (route, isOn) -> route.lossProbability = isOn ? probability : 0);
      }
      case SLOW_DISK -> {
        long nanos = Environment.toNanos(environment.drawLogUniform(5, 500));
        degradeDisks(fault, left, (disk, isOn) -> disk.setExtraLatencyNanos(isOn ? nanos : 0));
      }
      case HUNG_DISK -> degradeDisks(fault, left, SimulatedDisk::setHung);
      case FULL_DISK -> degradeDisks(fault, left, SimulatedDisk::setFull);
      case OUT_OF_SPACE -> {
        long freeBytes = environment.getRandom().nextLong(100_000);
        degradeDisks(fault, left, (disk, isOn) -> disk.setFreeBytes(isOn ? freeBytes : 1L << 40));
      }
      case FAILED_FSYNC -> failFsync(target);
      case FLIPPED_BIT -> flipBit(target);
      case CLOCK_JUMP -> jumpClock(faultyClockMachine);
      case ALL_CLOCKS_JUMP ->
          addFault(fault.name(), ClockFaults.jumpAllClocks(environment, cluster));
      case LONG_OUTAGE -> {
        machines.forEach(this::crash);
        ClockFaults.skipMarkRetention(environment, cluster);
      }
      case LONG_PAUSE -> {
        faultCount++;
        ClockFaults.skipMarkRetention(environment, cluster);
      }
      case MEMBERSHIP_CHANGE -> {
        faultCount++;
        operator.changeMembership();
      }
      case REMOVED_NODES_ON_OLD_DISKS -> restoreRemovedNodes();
    }
  }

  private void crash(Machine machine) {
    machine.crash();
    addFault("stop " + machine, machine::start);
  }

  private void stopAsPlanned(Machine machine) {
    NodeProcess process = machine.findProcess();
    if (process == null) {
      return;
    }
    Runnable exit =
        () -> {
          if (process.isRunning()) {
            machine.crash();
          }
        };
    var _ = process.getNode().prepareStop().thenRun(() -> environment.schedule(0, exit));
    addFault(
        "stop " + machine + " as planned",
        () -> {
          exit.run();
          machine.start();
        });
  }

  private void pause(Machine machine, boolean stopsClock) {
    NodeProcess process = machine.findProcess();
    if (process != null) {
      process.pause(stopsClock);
      addFault((stopsClock ? "suspend " : "pause ") + machine, process::resume);
    }
  }

  private void pauseLoop(Machine machine) {
    NodeProcess process = machine.findProcess();
    if (process != null) {
      int loopIndex = environment.getRandom().nextInt(cluster.getScenario().loopCount());
      process.pauseLoop(loopIndex);
      addFault("pause loop " + loopIndex + " of " + machine, process::resume);
    }
  }

  private void pauseRepeatedly(Machine machine, int pauseCount) {
    NodeProcess process = machine.findProcess();
    if (process != null && pauseCount > 0) {
      process.pause(false);
      addFault(
          "pause " + machine,
          environment.drawLogUniform(60, 200),
          () -> {
            process.resume();
            scheduleFault(50, () -> pauseRepeatedly(machine, pauseCount - 1));
          });
    }
  }

  private void failFsync(Machine machine) {
    machine.failNextFsync();
    addFault(
        "fail an fsync of " + machine,
        () -> {
          machine.crash();
          machine.start();
        });
  }

  private void flipBit(Machine machine) {
    if (tryReserveDataLoss(machine)) {
      faultCount++;
      machine.flipBit();
    }
  }

  private void loseData(Machine machine, boolean isEmpty) {
    if (!tryReserveDataLoss(machine)) {
      return;
    }
    crash(machine);
    List<SimulatedDisk.Copy> copies = diskCopies.getOrDefault(machine, List.of());
    if (isEmpty || copies.isEmpty()) {
      environment.addTrace("wipe the disk of " + machine);
      machine.wipeDisk();
    } else {
      environment.addTrace("restore an old disk of " + machine);
      machine.restoreDisk(environment.drawElement(copies));
    }
  }

  /**
   * One peer misses the entries that the moved node confirms, and another is paused at its return.
   */
  private void moveAndRollBack(Machine machine, List<Machine> others) {
    SimulatedDisk.Copy firstMachine = machine.moveToOtherMachine();
    addFault("stop " + machine, environment.drawLogUniform(1, 300), machine::start);
    List<Machine> connected = new ArrayList<>(cluster.getMachines());
    connected.remove(others.getFirst());
    Runnable rollBack =
        () -> {
          if (tryReserveDataLoss(machine)) {
            restartWithDisk(machine, firstMachine);
            pause(others.getLast(), false);
          }
        };
    scheduleFault(1_500, () -> isolateThen(others.getFirst(), connected, rollBack));
  }

  private void isolateTwoInTurn() {
    long timeoutMillis = cluster.getScenario().replication().electionTimeoutMillis();
    long demotionMillis = 2 * timeoutMillis + environment.drawLogUniform(100, 1_000);
    long takeoverMillis = 2 * timeoutMillis + environment.drawLogUniform(500, 2_500);
    List<ReplicaStatus> leaders =
        cluster.getLeaderStatuses().stream()
            .filter(it -> it.membership().voters().size() == Scenario.REPLICA_COUNT)
            .toList();
    if (leaders.isEmpty()
        || environment.getNowNanos() + Environment.toNanos(demotionMillis + takeoverMillis)
            >= endNanos) {
      return;
    }
    List<Integer> voterIds =
        new ArrayList<>(environment.drawElement(leaders).membership().voters());
    Collections.shuffle(voterIds, environment.getRandom());
    Machine demoted = cluster.getMachine(voterIds.get(0));
    Machine silent = cluster.getMachine(voterIds.get(1));
    Machine winner = cluster.getMachine(voterIds.get(2));
    isolate(demoted, demotionMillis);
    environment.schedule(
        Environment.toNanos(demotionMillis) - 1,
        () -> {
          SimulatedDisk.Copy oldDisk = winner.getDisk().copy();
          isolate(silent, takeoverMillis);
          environment.schedule(
              Environment.toNanos(takeoverMillis) - 1,
              () -> {
                if (environment.drawBoolean(0.5) && tryReserveDataLoss(winner)) {
                  isolate(demoted, 1_000 + drawDurationMillis());
                  restartWithDisk(winner, oldDisk);
                }
              });
        });
  }

  private void isolate(Machine machine, long durationMillis) {
    List<Machine> others = new ArrayList<>(cluster.getMachines());
    others.remove(machine);
    partition(List.of(machine), others, true, durationMillis);
  }

  /** Nodes that have left are in no group, so their loss of data is within the fault bound. */
  private void restoreRemovedNodes() {
    List<Machine> removed = List.copyOf(firstDiskCopies.keySet());
    if (operator.replaceNodes(removed.stream().map(Machine::getId).toList())) {
      List<Machine> others = new ArrayList<>(cluster.getMachines());
      others.removeAll(removed);
      partition(removed, others, true);
      removed.forEach(
          machine ->
              restartWithDisk(machine, Objects.requireNonNull(firstDiskCopies.get(machine))));
    }
  }

  private void restartWithDisk(Machine machine, SimulatedDisk.Copy copy) {
    machine.crash();
    environment.addTrace("restore an old disk of " + machine);
    machine.restoreDisk(copy);
    machine.start();
  }

  /** A flipped bit may empty a replica at any later time. */
  private boolean tryReserveDataLoss(Machine machine) {
    if (!machine.equals(lastDataLossMachine)
        && (cluster.getMachines().stream().anyMatch(Machine::hasFlippedBit)
            || !operator.hasRecoveredSince(lastDataLossNanos))) {
      return false;
    }
    lastDataLossMachine = machine;
    lastDataLossNanos = environment.getNowNanos();
    return true;
  }

  /**
   * Suspends a leader, and resumes it unaware of its successor. Writes are delayed past the first
   * reads, which would otherwise wait behind them for a commit.
   */
  private void deposeLeader(boolean rollsBackVoter) {
    long timeoutMillis = cluster.getScenario().replication().electionTimeoutMillis();
    long suspensionMillis = timeoutMillis + environment.drawLogUniform(300, 1_500);
    long isolationMillis = suspensionMillis + 3 * timeoutMillis;
    List<ReplicaStatus> leaders = cluster.getLeaderStatuses();
    if (leaders.isEmpty()
        || environment.getNowNanos() + Environment.toNanos(isolationMillis) > endNanos) {
      return;
    }
    ReplicaStatus status = environment.drawElement(leaders);
    Machine leader = cluster.getMachine(status.leaderId());
    Machine voter = cluster.getMachine(environment.drawElement(status.followers()).nodeId());
    NodeProcess process = Objects.requireNonNull(leader.findProcess());
    SimulatedDisk.Copy oldDisk = voter.getDisk().copy();
    List<Machine> others = new ArrayList<>(cluster.getMachines());
    others.removeAll(List.of(leader, voter));

    process.pause(true);
    long writeDelayMillis = suspensionMillis + timeoutMillis / 4;
    process.setMinRequestArrivalNanos(
        environment.getNowNanos() + Environment.toNanos(writeDelayMillis));
    cluster.getMachines().forEach(peer -> cluster.reportDisconnect(leader, peer));
    partition(List.of(leader), others, true, isolationMillis);
    int voterLink = partition(List.of(leader), List.of(voter), true, isolationMillis);
    addFault(
        "suspend " + leader,
        suspensionMillis,
        () -> {
          if (rollsBackVoter && tryReserveDataLoss(voter)) {
            partition(List.of(voter), others, true, isolationMillis - suspensionMillis);
            restartWithDisk(voter, oldDisk);
            repair(voterLink);
          }
          process.setMinRequestArrivalNanos(0);
          resumptionListener.accept(leader.getId());
          process.resume();
        });
  }

  /** Ends the isolation at the moment of {@code nextFault}, when the stale node matters most. */
  private void isolateThen(Machine target, List<Machine> others, Runnable nextFault) {
    others.forEach(
        other ->
            diskCopies.computeIfAbsent(other, _ -> new ArrayList<>()).add(other.getDisk().copy()));
    int faultNumber = partition(List.of(target), others, true);
    scheduleFault(
        drawDurationMillis(),
        () -> {
          nextFault.run();
          repair(faultNumber);
        });
  }

  private int partition(List<Machine> senders, List<Machine> receivers, boolean isSymmetric) {
    return partition(senders, receivers, isSymmetric, drawDurationMillis());
  }

  private int partition(
      List<Machine> senders, List<Machine> receivers, boolean isSymmetric, long durationMillis) {
    List<Route> routes = network.getRoutes(senders, receivers, isSymmetric);
    routes.forEach(network::block);
    return addFault(
        "block " + senders + (isSymmetric ? " <-> " : " -> ") + receivers,
        durationMillis,
        () -> routes.forEach(network::unblock));
  }

  /** The links return one by one, so a deposed leader may reach a follower before its successor. */
  private void blockEachLink(Machine target, List<Machine> others) {
    others.forEach(other -> partition(List.of(target), List.of(other), true));
  }

  private void cutCatalogLink(Machine target) {
    for (ReplicaStatus status : cluster.getLeaderStatuses()) {
      if (status.groupId() == Routing.CATALOG_GROUP && status.leaderId() != target.getId()) {
        Machine leader = cluster.getMachine(status.leaderId());
        partition(List.of(leader), List.of(target), true, environment.drawLogUniform(500, 10_000));
      }
    }
  }

  private void resetConnections(Machine first, Machine second) {
    cluster.reportDisconnect(first, second);
    cluster.reportDisconnect(second, first);
    int faultNumber = partition(List.of(first), List.of(second), true);
    environment.scheduleWithin(10, () -> repair(faultNumber));
  }

  private void degradeRoutes(
      Fault fault, List<Machine> senders, BiConsumer<Route, Boolean> setter) {
    List<Route> routes =
        network.getRoutes(senders, cluster.getMachines(), environment.drawBoolean(0.5));
    routes.forEach(route -> setter.accept(route, true));
    addFault(fault + " " + senders, () -> routes.forEach(route -> setter.accept(route, false)));
  }

  private void degradeDisks(
      Fault fault, List<Machine> machines, BiConsumer<SimulatedDisk, Boolean> setter) {
    machines.forEach(machine -> setter.accept(machine.getDisk(), true));
    addFault(
        fault + " " + machines,
        () -> machines.forEach(machine -> setter.accept(machine.getDisk(), false)));
  }

  private void jumpClock(Machine machine) {
    long jumpMillis =
        environment.drawLogUniform(100, 100_000_000) * (environment.drawBoolean(0.5) ? 1 : -1);
    machine.setClockJumpMillis(jumpMillis);
    addFault(
        "move the clock of " + machine + " by " + jumpMillis + " ms",
        () -> machine.setClockJumpMillis(0));
  }

  private int addFault(String description, Runnable repair) {
    return addFault(description, drawDurationMillis(), repair);
  }

  /** Schedules the repair of a fault that has begun, and returns the fault's number. */
  private int addFault(String description, long durationMillis, Runnable repair) {
    int faultNumber = ++faultCount;
    environment.addTrace("fault " + faultNumber + ": " + description);
    repairsByFaultNumber.put(faultNumber, repair);
    environment.schedule(Environment.toNanos(durationMillis), () -> repair(faultNumber));
    return faultNumber;
  }

  private void repair(int faultNumber) {
    Runnable repair = repairsByFaultNumber.remove(faultNumber);
    if (repair != null) {
      environment.addTrace("end fault " + faultNumber);
      repair.run();
    }
  }

  private long drawDurationMillis() {
    return environment.drawLogUniform(
        environment.drawBoolean(0.2) ? 1 : 100, environment.drawBoolean(0.1) ? 10_000 : 3_000);
  }

  private void scheduleFault(long maxDelayMillis, Runnable fault) {
    long delayNanos = environment.getRandom().nextLong(Environment.toNanos(maxDelayMillis));
    if (environment.getNowNanos() + delayNanos < endNanos) {
      environment.schedule(delayNanos, fault);
    }
  }
}
