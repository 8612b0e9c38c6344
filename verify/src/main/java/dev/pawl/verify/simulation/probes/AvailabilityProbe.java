package dev.pawl.verify.simulation.probes;

import dev.pawl.verify.simulation.cluster.Cluster;
import dev.pawl.verify.simulation.cluster.Environment;
import dev.pawl.verify.simulation.cluster.Machine;
import dev.pawl.verify.simulation.cluster.Network.Route;
import dev.pawl.verify.simulation.cluster.NodeProcess;
import dev.pawl.verify.simulation.driver.Operator;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Lets one node of a settled cluster die, while one or two others suffer a passing fault. Once
 * those have ended, each group must commit, unless {@link AvailabilityRules} excuses it. A {@link
 * DegradationProbe} follows.
 */
public final class AvailabilityProbe {
  private static final long RESUMPTION_MILLIS = 5_000;
  private static final long POLL_INTERVAL_MILLIS = 50;

  private enum Outage {
    KILL,
    PLANNED_STOP,
    PAUSE,
    ISOLATION,
    REBOOT,
    EMPTY_DISK
  }

  private final Environment environment;
  private final Cluster cluster;
  private final Operator operator;
  private final BiConsumer<BooleanSupplier, Supplier<String>> waitUntil;
  private final long timeoutMillis;
  private int pendingCount;

  public AvailabilityProbe(
      Environment environment,
      Cluster cluster,
      Operator operator,
      BiConsumer<BooleanSupplier, Supplier<String>> waitUntil) {
    this.environment = environment;
    this.cluster = cluster;
    this.operator = operator;
    this.waitUntil = waitUntil;
    timeoutMillis = cluster.getScenario().replication().electionTimeoutMillis();
  }

  /**
   * An operator who overrides every wait, or damage that is found late, would decide the result.
   */
  public void checkAvailability() {
    if (cluster.getScenario().usesOverride()
        || cluster.getMachines().stream().anyMatch(Machine::hasFlippedBit)) {
      return;
    }
    waitUntilSettled();
    environment.runFor(timeoutMillis);
    List<Machine> members =
        new ArrayList<>(operator.getMemberIds().stream().map(cluster::getMachine).toList());
    Collections.shuffle(members, environment.getRandom());
    Machine dead = members.getFirst();
    AvailabilityRules rules = new AvailabilityRules(environment, cluster, dead.getId());
    if (environment.drawBoolean(0.5)) {
      scheduleIndependentFaults(members, rules);
    } else {
      scheduleDeathAfterDemotion(members, rules);
    }
    environment.runUntil(() -> pendingCount == 0, Integer.MAX_VALUE);

    // By then, a leader that has lost its quorum knows it.
    environment.runFor(2 * timeoutMillis);
    List<Integer> stoppedIds =
        new ArrayList<>(
            IntStream.rangeClosed(0, cluster.getScenario().partitionCount()).boxed().toList());
    for (long millis = 2 * timeoutMillis;
        millis < RESUMPTION_MILLIS && !stoppedIds.isEmpty();
        millis += POLL_INTERVAL_MILLIS) {
      environment.runFor(POLL_INTERVAL_MILLIS);
      stoppedIds.removeIf(rules::isCommitting);
    }
    stoppedIds.forEach(rules::requireException);
    dead.start();
    waitUntilSettled();

    new DegradationProbe(environment, cluster, operator, waitUntil::accept).checkProgress();
    waitUntilSettled();
  }

  private void scheduleIndependentFaults(List<Machine> members, AvailabilityRules rules) {
    scheduleStep(drawMillis(), () -> crash(members.getFirst(), rules));
    List<Outage> outages = new ArrayList<>(List.of(Outage.values()));
    for (Machine machine : members.subList(1, environment.getRandom().nextInt(2, 4))) {
      Outage outage = environment.drawElement(outages);
      outages.remove(Outage.EMPTY_DISK);
      scheduleStep(drawMillis(), () -> startOutage(machine, outage, drawMillis(), rules));
    }
  }

  /** Independent faults rarely need a takeover. */
  private void scheduleDeathAfterDemotion(List<Machine> members, AvailabilityRules rules) {
    long deathMillis = 3 * timeoutMillis + drawMillis();
    Outage outage = environment.drawElement(List.of(Outage.PAUSE, Outage.ISOLATION));
    startOutage(members.get(1), outage, deathMillis + drawMillis(), rules);
    scheduleStep(deathMillis, () -> crash(members.getFirst(), rules));
  }

  private static void crash(Machine machine, AvailabilityRules rules) {
    rules.onFault();
    machine.crash();
  }

  private void startOutage(
      Machine machine, Outage outage, long durationMillis, AvailabilityRules rules) {
    environment.addTrace("probe availability: " + outage + " of " + machine);
    NodeProcess process = Objects.requireNonNull(machine.findProcess());
    rules.onFault();
    switch (outage) {
      case KILL -> restart(machine, false, rules);
      case REBOOT -> restart(machine, true, rules);
      case EMPTY_DISK -> {
        restart(machine, true, rules);
        machine.getDisk().wipe();
      }
      case PLANNED_STOP -> {
        rules.onPlannedStop();
        var _ = process.getNode().prepareStop();
        scheduleStep(durationMillis, () -> restart(machine, false, rules));
      }
      case PAUSE -> {
        process.pause(false);
        scheduleStep(durationMillis, process::resume);
      }
      case ISOLATION -> {
        List<Route> routes =
            cluster.getNetwork().getRoutes(List.of(machine), cluster.getMachines(), true);
        routes.forEach(cluster.getNetwork()::block);
        scheduleStep(durationMillis, () -> routes.forEach(cluster.getNetwork()::unblock));
      }
    }
  }

  private void restart(Machine machine, boolean losesPower, AvailabilityRules rules) {
    rules.onStop(machine, losesPower);
    machine.stopProcess(losesPower);
    scheduleStep(drawMillis(), machine::start);
  }

  private void scheduleStep(long delayMillis, Runnable step) {
    pendingCount++;
    environment.schedule(
        Environment.toNanos(delayMillis),
        () -> {
          step.run();
          pendingCount--;
        });
  }

  /** Reaches past a prompt demotion, and stays far below a deferred one. */
  private long drawMillis() {
    return environment.getRandom().nextLong(1, 7 * timeoutMillis);
  }

  private void waitUntilSettled() {
    long startNanos = environment.getNowNanos();
    waitUntil.accept(
        () -> operator.hasSettledSince(startNanos), () -> "the cluster has not settled");
  }
}
