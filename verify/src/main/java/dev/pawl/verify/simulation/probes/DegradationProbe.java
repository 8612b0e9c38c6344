package dev.pawl.verify.simulation.probes;

import dev.pawl.protocol.PartitionRequest.GetSourceEpoch;
import dev.pawl.protocol.Sources;
import dev.pawl.replication.quorum.Role;
import dev.pawl.verify.simulation.cluster.Cluster;
import dev.pawl.verify.simulation.cluster.Environment;
import dev.pawl.verify.simulation.cluster.Invariant;
import dev.pawl.verify.simulation.cluster.Machine;
import dev.pawl.verify.simulation.cluster.Network;
import dev.pawl.verify.simulation.cluster.Network.Route;
import dev.pawl.verify.simulation.driver.Client;
import dev.pawl.verify.simulation.driver.Operator;
import dev.pawl.verify.simulation.driver.Waiter;
import dev.pawl.verify.simulation.model.GuestInput;
import dev.pawl.verify.simulation.model.Message;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * Degrades one leader's node under load, and demands while that fault lasts that every partition
 * serves as soon as it would beside a dead node.
 */
final class DegradationProbe {
  private static final long RESUMPTION_MILLIS = 5_000;
  private static final long WARM_UP_MILLIS = 200;
  private static final long SEND_INTERVAL_MILLIS = 40;
  private static final int SOURCES_PER_PARTITION = 4;

  /** Larger inputs would be compressed. */
  private static final int PADDING_BYTES = 900;

  /** One source sends these in turn, so a partition that takes 250 ms for each is too slow. */
  private static final int MESSAGE_COUNT = 20;

  private enum Degradation {
    SLOW_DISK,
    SLOW_LINK,
    FULL_VOLUME,
    CUT_LINK
  }

  private final Environment environment;
  private final Cluster cluster;
  private final Operator operator;
  private final Waiter waiter;
  private final List<Sender> senders = new ArrayList<>();

  DegradationProbe(Environment environment, Cluster cluster, Operator operator, Waiter waiter) {
    this.environment = environment;
    this.cluster = cluster;
    this.operator = operator;
    this.waiter = waiter;
  }

  void checkProgress() {
    List<Integer> partitions = cluster.listOriginalPartitions();
    Client client = new Client(environment, cluster);
    client.setMinTimeoutMillis(RESUMPTION_MILLIS);
    ProbeStream stream = new ProbeStream(client, waiter, "degraded");
    for (int partition : partitions) {
      long epoch = stream.callAndWait(partition, new GetSourceEpoch()).elapsedMillis();
      for (int index = 0; index < SOURCES_PER_PARTITION; index++) {
        senders.add(new Sender(client, stream, partition, epoch));
      }
    }
    senders.forEach(Sender::sendMessage);
    environment.runFor(WARM_UP_MILLIS);

    Degradation degradation = environment.drawElement(List.of(Degradation.values()));
    Machine machine = findLeader(environment.drawElement(partitions));
    environment.addTrace("probe degradation: " + degradation + " of " + machine);
    Runnable repair = startFault(degradation, machine);
    senders.forEach(sender -> sender.remainingCount = MESSAGE_COUNT);
    Invariant.MAJORITY_COMMITS.require(
        environment.runUntil(() -> listStalledPartitions().isEmpty(), RESUMPTION_MILLIS),
        "%d ms after the %s of %s, partitions %s do not serve; leaders: %s",
        RESUMPTION_MILLIS,
        degradation,
        machine,
        listStalledPartitions(),
        cluster.getLeaderStatuses());

    client.close();
    repair.run();
  }

  /** Returns the action that ends the fault. */
  private Runnable startFault(Degradation degradation, Machine machine) {
    Network network = cluster.getNetwork();
    return switch (degradation) {
      case SLOW_DISK -> {
        long latencyMillis = environment.drawLogUniform(200, 10_000);
        machine.getDisk().setExtraLatencyNanos(Environment.toNanos(latencyMillis));
        yield () -> machine.getDisk().setExtraLatencyNanos(0);
      }
      case SLOW_LINK -> {
        List<Machine> all = cluster.getMachines();
        List<Route> routes =
            environment.drawBoolean(0.5)
                ? network.getRoutes(List.of(machine), all, environment.drawBoolean(0.5))
                : network.getRoutes(all, List.of(machine), environment.drawBoolean(0.5));
        long bytesPerSecond = environment.drawLogUniform(2_000, 50_000);
        environment.addTrace("the link carries " + bytesPerSecond + " bytes per second");
        routes.forEach(route -> route.bytesPerSecond = bytesPerSecond);
        yield () -> routes.forEach(route -> route.bytesPerSecond = Route.UNLIMITED);
      }
      case FULL_VOLUME -> {
        machine.getDisk().setFull(true);
        yield () -> machine.getDisk().setFull(false);
      }
      case CUT_LINK -> {
        List<Integer> peerIds = new ArrayList<>(operator.getMemberIds());
        peerIds.removeIf(id -> id == machine.getId());
        Machine peer = cluster.getMachine(environment.drawElement(peerIds));
        List<Route> routes = network.getRoutes(List.of(machine), List.of(peer), true);
        routes.forEach(network::block);
        yield () -> routes.forEach(network::unblock);
      }
    };
  }

  /** Returns any member if the partition is between two leaders. */
  private Machine findLeader(int partition) {
    return cluster.getMachines().stream()
        .filter(
            machine ->
                Objects.requireNonNull(machine.findProcess()).getReplicaStatuses().stream()
                    .anyMatch(it -> it.groupId() == partition && it.role() == Role.LEADER))
        .findFirst()
        .orElse(cluster.getMachine(operator.getMemberIds().getFirst()));
  }

  private List<Integer> listStalledPartitions() {
    return senders.stream()
        .filter(sender -> sender.remainingCount > 0)
        .map(sender -> sender.partition)
        .distinct()
        .toList();
  }

  /** A source with one message in flight. */
  private final class Sender {
    private final Client client;
    private final ProbeStream stream;
    private final int partition;
    private final long epoch;
    private final long sourceId = Sources.getEphemeralId(environment.getRandom().nextLong());
    private long sequence;
    private int remainingCount;

    Sender(Client client, ProbeStream stream, int partition, long epoch) {
      this.client = client;
      this.stream = stream;
      this.partition = partition;
      this.epoch = epoch;
    }

    void sendMessage() {
      GuestInput input = new GuestInput(1, GuestInput.Action.IGNORE, 64, 0, PADDING_BYTES);
      Message message = stream.createMessage(partition, sourceId, sequence, input);
      stream.sendMessage(
          message,
          epoch,
          () -> {
            sequence++;
            remainingCount--;
            client.scheduleWithin(SEND_INTERVAL_MILLIS, this::sendMessage);
          },
          failure -> {
            Client.requireExpected(message, failure);
            client.scheduleRetry(this::sendMessage);
          });
    }
  }
}
