package dev.pawl.verify.simulation.probes;

import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.NodeRequest.ProceedWithout;
import dev.pawl.protocol.frames.Frames;
import dev.pawl.replication.ReplicaStatus;
import dev.pawl.replication.ReplicationConfig;
import dev.pawl.storage.simulated.SimulatedDisk;
import dev.pawl.verify.simulation.cluster.Cluster;
import dev.pawl.verify.simulation.cluster.Environment;
import dev.pawl.verify.simulation.cluster.Machine;
import dev.pawl.verify.simulation.cluster.Network.Route;
import dev.pawl.verify.simulation.driver.Client;
import dev.pawl.verify.simulation.driver.Operator;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Moves one node of a settled cluster to another machine, and overrides its wait for an isolated
 * node. It then returns to its first disk and marker, and reaches only the skipped node. The commit
 * monitor fails if those two commit.
 */
public final class StaleMarkerProbe {
  private final Environment environment;
  private final Cluster cluster;
  private final Operator operator;
  private final BiConsumer<BooleanSupplier, Supplier<String>> waitUntil;

  public StaleMarkerProbe(
      Environment environment,
      Cluster cluster,
      Operator operator,
      BiConsumer<BooleanSupplier, Supplier<String>> waitUntil) {
    this.environment = environment;
    this.cluster = cluster;
    this.operator = operator;
    this.waitUntil = waitUntil;
  }

  /** Other overrides, or damage that is found late, would exceed the fault bound. */
  public void checkReturnToStaleMarker() {
    if (cluster.getScenario().usesOverride()
        || cluster.getMachines().stream().anyMatch(Machine::hasFlippedBit)
        || !environment.drawBoolean(0.25)) {
      return;
    }
    ReplicationConfig config = cluster.getScenario().replication();
    long timeoutMillis = config.electionTimeoutMillis();
    waitUntilSettled();
    environment.runFor(timeoutMillis);
    List<Machine> others =
        new ArrayList<>(operator.getMemberIds().stream().map(cluster::getMachine).toList());
    Collections.shuffle(others, environment.getRandom());
    Machine moved = others.removeLast();
    Machine skipped = others.removeLast();

    List<Route> routes = blockRoutes(List.of(skipped), cluster.getMachines());
    SimulatedDisk.Copy firstMachine = moved.moveToOtherMachine();
    moved.start();
    environment.runFor(2 * timeoutMillis);
    Client client = new Client(environment, cluster);
    client.setLeader(Frames.NO_GROUP, moved.getId());
    sendOverride(client, new ProceedWithout(skipped.getId(), false));
    environment.runUntil(() -> hasRecovered(moved), 2 * config.getMarkerExpiryWaitMillis());
    client.close();
    environment.runFor(timeoutMillis);

    routes.forEach(cluster.getNetwork()::unblock);
    routes = blockRoutes(List.of(moved, skipped), others);
    moved.stopProcess(false);
    environment.addTrace("return " + moved + " to its first machine");
    moved.restoreDisk(firstMachine);
    moved.start();
    environment.runFor(10 * timeoutMillis);
    routes.forEach(cluster.getNetwork()::unblock);
    waitUntilSettled();
  }

  private void sendOverride(Client client, ProceedWithout request) {
    client.call(
        Frames.NO_GROUP,
        request,
        _ -> environment.addTrace(request + " done"),
        failure -> {
          Client.requireExpected(request, failure, ErrorCode.INVALID_ARGUMENT);
          client.scheduleRetry(() -> sendOverride(client, request));
        });
  }

  private static boolean hasRecovered(Machine machine) {
    return Objects.requireNonNull(machine.findProcess()).getReplicaStatuses().stream()
        .noneMatch(ReplicaStatus::isRecovering);
  }

  private List<Route> blockRoutes(List<Machine> left, List<Machine> right) {
    List<Route> routes = cluster.getNetwork().getRoutes(left, right, true);
    routes.forEach(cluster.getNetwork()::block);
    return routes;
  }

  private void waitUntilSettled() {
    long startNanos = environment.getNowNanos();
    waitUntil.accept(
        () -> operator.hasSettledSince(startNanos), () -> "the cluster has not settled");
  }
}
