package dev.pawl.verify.simulation.probes;

import dev.pawl.protocol.PartitionRequest.GetSourceEpoch;
import dev.pawl.protocol.Sources;
import dev.pawl.verify.simulation.cluster.ClockFaults;
import dev.pawl.verify.simulation.cluster.Cluster;
import dev.pawl.verify.simulation.cluster.Environment;
import dev.pawl.verify.simulation.driver.Client;
import dev.pawl.verify.simulation.driver.Waiter;
import dev.pawl.verify.simulation.model.GuestInput;
import dev.pawl.verify.simulation.model.Message;

/**
 * Keeps an ephemeral source active for longer than the retention of its mark, so that it expires
 * unless each message renews the mark. The other sources of a run restart within seconds.
 */
public final class SourceRenewalProbe {
  private static final int PARTITION = 1;
  private static final int MESSAGE_COUNT = 3;
  private static final long IDLE_MILLIS = Sources.MARK_RETENTION_MILLIS * 9 / 10;

  /** A leader looks for expired marks in one of 30 checks, and each skip causes one check. */
  private static final int SKIP_COUNT = 40;

  private static final long SKIP_INTERVAL_MILLIS = 100;

  private final Environment environment;
  private final Cluster cluster;
  private final Waiter waiter;
  private final Client client;
  private final ProbeStream stream;

  public SourceRenewalProbe(Environment environment, Cluster cluster, Waiter waiter) {
    this.environment = environment;
    this.cluster = cluster;
    this.waiter = waiter;
    client = new Client(environment, cluster);
    stream = new ProbeStream(client, waiter, "renewing");
  }

  public void checkRenewal() {
    long sourceId = Sources.getEphemeralId(environment.getRandom().nextLong());
    long epoch = stream.callAndWait(PARTITION, new GetSourceEpoch()).elapsedMillis();
    for (int sequence = 0; sequence < MESSAGE_COUNT; sequence++) {
      for (int count = 0; sequence > 0 && count < SKIP_COUNT; count++) {
        ClockFaults.skipTime(environment, cluster, IDLE_MILLIS / SKIP_COUNT);
        environment.runFor(SKIP_INTERVAL_MILLIS);
      }
      Message message =
          stream.createMessage(PARTITION, sourceId, sequence, GuestInput.Action.IGNORE);
      sendUntilAcknowledged(message, epoch);
      waiter.waitUntil(message::isAcknowledged, () -> "pending: " + message);
    }
  }

  private void sendUntilAcknowledged(Message message, long epoch) {
    stream.sendMessage(
        message,
        epoch,
        () -> message.acknowledgedAtNanos = environment.getNowNanos(),
        failure -> {
          Client.requireExpected("an active source's " + message, failure);
          client.scheduleRetry(() -> sendUntilAcknowledged(message, epoch));
        });
  }
}
