package dev.pawl.verify.simulation.probes;

import static java.util.Objects.requireNonNull;

import dev.pawl.protocol.PartitionRequest.GetSourceEpoch;
import dev.pawl.protocol.Sources;
import dev.pawl.verify.simulation.cluster.Cluster;
import dev.pawl.verify.simulation.cluster.Environment;
import dev.pawl.verify.simulation.cluster.Invariant;
import dev.pawl.verify.simulation.cluster.NodeProcess;
import dev.pawl.verify.simulation.driver.Client;
import dev.pawl.verify.simulation.driver.Waiter;
import dev.pawl.verify.simulation.model.GuestInput;
import dev.pawl.verify.simulation.model.Message;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Loads all partitions at once after the faults have ended. The other checks of progress run once
 * the workload has stopped, so they pass if a partition only waits for the others to be idle. A
 * pause of one loop comes first, because the restarts of a run reset the drift between loops.
 */
public final class SteadyLoadProbe {
  private static final long SEND_INTERVAL_MILLIS = 50;
  private static final long PAUSE_MILLIS = 1_000;

  /** Every partition must acknowledge this many messages while all are loaded. */
  private static final int MESSAGE_COUNT = 10;

  /** Less than the time after which a leader without progress hands over. */
  private static final long TIMEOUT_MILLIS = 10_000;

  private final Environment environment;
  private final Cluster cluster;
  private final Client client;
  private final ProbeStream stream;
  private final Map<Integer, Long> acknowledgedCountsByPartition = new TreeMap<>();
  private boolean isStopped;

  public SteadyLoadProbe(Environment environment, Cluster cluster, Waiter waiter) {
    this.environment = environment;
    this.cluster = cluster;
    client = new Client(environment, cluster);
    stream = new ProbeStream(client, waiter, "steady");
  }

  public void checkProgress(List<Integer> partitions) {
    pauseOneLoopOfEachNode();
    long sourceId = Sources.getEphemeralId(environment.getRandom().nextLong());
    for (int partition : partitions) {
      acknowledgedCountsByPartition.put(partition, 0L);
      client.callUntilSuccess(
          partition,
          new GetSourceEpoch(),
          issued -> sendMessage(partition, sourceId, issued.elapsedMillis(), 0));
    }
    boolean hasProgressed =
        environment.runUntil(
            () ->
                acknowledgedCountsByPartition.values().stream().allMatch(it -> it >= MESSAGE_COUNT),
            TIMEOUT_MILLIS);
    isStopped = true;
    Invariant.NO_STARVATION.require(
        hasProgressed,
        "in %d ms of load without a fault, the partitions acknowledged %s messages",
        TIMEOUT_MILLIS,
        acknowledgedCountsByPartition);
  }

  private void pauseOneLoopOfEachNode() {
    int loopIndex = environment.getRandom().nextInt(1, cluster.getScenario().loopCount());
    List<NodeProcess> processes =
        cluster.getMachines().stream().map(it -> requireNonNull(it.findProcess())).toList();
    processes.forEach(process -> process.pauseLoop(loopIndex));
    environment.runFor(PAUSE_MILLIS);
    processes.forEach(NodeProcess::resume);
  }

  private void sendMessage(int partition, long sourceId, long epoch, long sequence) {
    if (isStopped) {
      return;
    }
    Message message = stream.createMessage(partition, sourceId, sequence, GuestInput.Action.IGNORE);
    stream.sendMessage(
        message,
        epoch,
        () -> {
          acknowledgedCountsByPartition.put(partition, sequence + 1);
          client.scheduleWithin(
              SEND_INTERVAL_MILLIS, () -> sendMessage(partition, sourceId, epoch, sequence + 1));
        },
        failure -> {
          Client.requireExpected(message, failure);
          client.scheduleRetry(() -> sendMessage(partition, sourceId, epoch, sequence));
        });
  }
}
