package dev.pawl.verify.simulation.modes;

import static java.util.Objects.requireNonNull;

import dev.pawl.protocol.CatalogRequest.CreateTenant;
import dev.pawl.protocol.CatalogRequest.DeployModule;
import dev.pawl.protocol.ClusterStatus;
import dev.pawl.protocol.ClusterStatus.Blocker;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.NodeRequest.ProceedWithout;
import dev.pawl.protocol.Routing;
import dev.pawl.protocol.frames.Frames;
import dev.pawl.protocol.values.ClusterFeature;
import dev.pawl.verify.simulation.cluster.Cluster;
import dev.pawl.verify.simulation.cluster.Environment;
import dev.pawl.verify.simulation.cluster.Invariant;
import dev.pawl.verify.simulation.cluster.Machine;
import dev.pawl.verify.simulation.cluster.Network;
import dev.pawl.verify.simulation.driver.Client;
import dev.pawl.verify.simulation.driver.FaultInjector;
import dev.pawl.verify.simulation.driver.Operator;
import dev.pawl.verify.simulation.driver.Waiter;
import dev.pawl.verify.simulation.model.GuestVersion;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The phases of a run that exceeds the fault bound. In each round, under other faults and often
 * during a change of nodes, one node is cut off and most or all of the others lose their disks. The
 * faults end, the groups that wait must keep waiting, and the operator then runs the command that
 * the cluster's status prints.
 */
public final class DataLossRun {
  private static final long FAULT_MILLIS = 4_000;
  private static final long WAIT_CHECK_MILLIS = 2_000;
  private static final long REPAIR_INTERVAL_MILLIS = 1_000;
  private static final long QUIET_PERIOD_MILLIS = 3_000;

  private final Environment environment;
  private final Cluster cluster;
  private final Operator operator;
  private final FaultInjector faults;
  private final Waiter waiter;
  private final Client client;
  private final DataLossWorkload workload;
  private final DataLossHistory history;
  private boolean isCommandPending;

  public DataLossRun(
      Environment environment,
      Cluster cluster,
      Operator operator,
      FaultInjector faults,
      Waiter waiter) {
    this.environment = environment;
    this.cluster = cluster;
    this.operator = operator;
    this.faults = faults;
    this.waiter = waiter;
    client = new Client(environment, cluster);
    workload = new DataLossWorkload(environment, cluster);
    history = workload.getHistory();
  }

  public long getAcknowledgedCount() {
    return history.getAcknowledgedCount();
  }

  /** With {@code hasRestores}, the first pipeline comes from a backup of a restored one. */
  public void run(boolean hasRestores) {
    operator.disableAddressProbes();
    cluster.getBlobMonitor().allowLoss();
    workload.start();
    repairLostCode();
    waitForAcknowledgement();
    DataLossPipeline pipeline = hasRestores ? createRestoredPipeline() : null;
    for (int remaining = environment.getRandom().nextInt(1, 4); remaining > 0; remaining--) {
      if (pipeline == null) {
        pipeline = new DataLossPipeline(environment, cluster, waiter, "pipeline-" + remaining);
      }
      waitUntilSettled();
      List<Integer> settledIds = operator.getMemberIds();
      if (environment.drawBoolean(0.5)) {
        environment.scheduleWithin(FAULT_MILLIS / 2, operator::changeMembership);
      }
      environment.scheduleWithin(FAULT_MILLIS / 2, () -> loseDisks(settledIds));
      faults.injectFor(FAULT_MILLIS);
      recover();
      pipeline = pipeline.audit() ? pipeline : null;
    }
    int probeCount = workload.getProbes().size();
    waiter.waitUntil(() -> workload.getProbes().size() > probeCount, () -> "no stream is created");
    waitForAcknowledgement();
    workload.stop();
    environment.runFor(QUIET_PERIOD_MILLIS);
    workload.getProbes().forEach(DataLossProbe::startAudit);
    for (DataLossProbe probe : workload.getProbes()) {
      waiter.waitUntil(probe::isFinished, () -> "not read to the end: " + probe);
    }
    cluster.getProbeTimes().checkTimes();
    loseRemovals();
  }

  /**
   * The survivor is cut off from one node only, so it misses the entries of just the groups that
   * this node leads. Half of the time, those include the catalog.
   */
  private void loseRemovals() {
    waitUntilSettled();
    ClusterStatus status = requireNonNull(operator.findStatusSince(0));
    if (status.clusterVersion() < ClusterFeature.LASTING_REMOVALS.getVersion()) {
      return;
    }
    DataLossRemovals removals = new DataLossRemovals(environment, cluster, waiter);
    environment.runFor(QUIET_PERIOD_MILLIS);
    List<Machine> others =
        new ArrayList<>(operator.getMemberIds().stream().map(cluster::getMachine).toList());
    Machine cutOff =
        environment.drawBoolean(0.5)
            ? cluster.getMachine(status.leaderIdsByGroup().get(Routing.CATALOG_GROUP))
            : environment.drawElement(others);
    Machine survivor = environment.drawElement(others.stream().filter(it -> it != cutOff).toList());
    others.remove(survivor);
    List<Network.Route> routes =
        cluster.getNetwork().getRoutes(List.of(survivor), List.of(cutOff), true);
    routes.forEach(cluster.getNetwork()::block);
    removals.startRemovals();
    environment.runFor(environment.drawLogUniform(500, FAULT_MILLIS));

    removals.stopRemovals();
    environment.addTrace("crash " + survivor + ", and wipe the disks of " + others);
    survivor.crash();
    others.forEach(Machine::crash);
    others.forEach(Machine::wipeDisk);
    routes.forEach(cluster.getNetwork()::unblock);
    survivor.start();
    others.forEach(Machine::start);
    recover();
    removals.audit();
  }

  private DataLossPipeline createRestoredPipeline() {
    DataLossPipeline pipeline = new DataLossPipeline(environment, cluster, waiter, "pipeline-0");
    waitUntilSettled();
    BackupOperator backups = new BackupOperator(environment, cluster, waiter);
    if (environment.drawBoolean(0.7)) {
      // Only the restore's marks then show the pipeline at the first loss.
      pipeline.sendLastChains();
    }
    pipeline.replaceByBackup(backups);
    pipeline.replaceByBackup(backups);
    return pipeline;
  }

  /** A survivor that neither votes nor hosts a partition has the catalog, but no code. */
  private void repairLostCode() {
    ClusterStatus status =
        operator.findStatusSince(environment.getNowNanos() - Environment.toNanos(1_000));
    if (status != null
        && status.problems().stream().anyMatch(it -> it.contains("Deploy it again"))) {
      for (byte[] wasm : List.of(GuestVersion.FIRST.getWasm(), DataLossPipeline.GUEST)) {
        if (!cluster.getBlobMonitor().isOnAnyMember(wasm)) {
          // The workloads check the ids of their own streams, and any deploy of the file repairs
          // it.
          var deploy = new DeployModule("repairs", "s" + wasm.length, "m", wasm, false);
          client.callUntilSuccess(
              Routing.CATALOG_GROUP,
              new CreateTenant(deploy.tenant()),
              _ ->
                  client.call(
                      Routing.CATALOG_GROUP,
                      deploy,
                      _ -> environment.addTrace("deployed lost code again"),
                      failure ->
                          Client.requireExpected("the repair", failure, ErrorCode.NOT_FOUND)));
        }
      }
    }
    environment.schedule(Environment.toNanos(REPAIR_INTERVAL_MILLIS), this::repairLostCode);
  }

  private void waitForAcknowledgement() {
    long count = history.getAcknowledgedCount();
    waiter.waitUntil(() -> history.getAcknowledgedCount() > count, () -> "no message is applied");
  }

  /** The survivor is among {@code settledIds}, because a new node may have no catalog yet. */
  private void loseDisks(List<Integer> settledIds) {
    List<Machine> machines =
        new ArrayList<>(operator.getMemberIds().stream().map(cluster::getMachine).toList());
    Collections.shuffle(machines, environment.getRandom());
    Machine survivor =
        machines.stream()
            .filter(machine -> settledIds.contains(machine.getId()))
            .findFirst()
            .orElseThrow();
    machines.remove(survivor);
    int lostCount = environment.getRandom().nextInt(machines.size() / 2 + 1, machines.size() + 1);
    faults.isolateThenWipe(survivor, machines.subList(0, lostCount), FAULT_MILLIS / 2);
  }

  private void recover() {
    long startNanos = environment.getNowNanos();
    while (true) {
      long sinceNanos = environment.getNowNanos();
      waiter.waitUntil(
          () -> operator.hasSettledSince(startNanos) || findLoss(sinceNanos) != null,
          () -> "the cluster neither settles nor reports a loss");
      if (operator.hasSettledSince(startNanos)) {
        history.onRecovered(environment.getNowNanos());
        return;
      }
      environment.runFor(WAIT_CHECK_MILLIS);
      Blocker loss = findLoss(environment.getNowNanos() - Environment.toNanos(1_000));
      if (loss != null) {
        acceptLoss(loss.command());
      }
      Invariant.PROGRESS.require(
          environment.getNowNanos() - startNanos < Environment.toNanos(120_000),
          "the printed command does not end the wait: %s",
          operator);
    }
  }

  private @Nullable Blocker findLoss(long sinceNanos) {
    ClusterStatus status = operator.findStatusSince(sinceNanos);
    return status == null || !status.members().stream().allMatch(ClusterStatus.Member::isUp)
        ? null
        : status.blockers().stream().filter(Blocker::needsAcceptedLoss).findFirst().orElse(null);
  }

  private void acceptLoss(String command) {
    environment.addTrace(command);
    List<Integer> nodeIds =
        Pattern.compile(" ")
            .splitAsStream(command)
            .filter(word -> word.matches("\\d+"))
            .map(Integer::valueOf)
            .toList();
    history.onLossAccepted();
    operator.onLossAccepted();
    cluster.getCommits().allowLoss();
    isCommandPending = true;
    client.callUntilSuccess(
        Frames.NO_GROUP, new ProceedWithout(nodeIds, true), _ -> isCommandPending = false);
    waiter.waitUntil(() -> !isCommandPending, () -> "no answer to " + command);
  }

  private void waitUntilSettled() {
    long startNanos = environment.getNowNanos();
    waiter.waitUntil(
        () -> operator.hasSettledSince(startNanos), () -> "the cluster has not settled");
  }
}
