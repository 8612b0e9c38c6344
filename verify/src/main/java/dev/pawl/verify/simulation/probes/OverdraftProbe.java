package dev.pawl.verify.simulation.probes;

import dev.pawl.protocol.CatalogRequest.RemoveTenant;
import dev.pawl.protocol.CatalogRequest.SetQuotas;
import dev.pawl.protocol.PartitionRequest.GetInstance;
import dev.pawl.protocol.Quotas;
import dev.pawl.protocol.Routing;
import dev.pawl.protocol.Sources;
import dev.pawl.protocol.wire.Bytes;
import dev.pawl.verify.simulation.cluster.Environment;
import dev.pawl.verify.simulation.cluster.Invariant;
import dev.pawl.verify.simulation.driver.Client;
import dev.pawl.verify.simulation.driver.Waiter;
import dev.pawl.verify.simulation.model.GuestInput;
import dev.pawl.verify.simulation.model.GuestVersion;
import dev.pawl.verify.simulation.model.Message;
import dev.pawl.verify.simulation.workload.Workload;
import java.util.List;
import java.util.function.Predicate;

/**
 * Forwards messages to a stream that one repeating timer keeps at its timer-count, so that each
 * applies only by an overdraft. One is sent under faults, and one after them, which must also hold
 * the timer. Under faults, the sender may be cut off for longer than a hold.
 */
public final class OverdraftProbe {
  private static final String NAME = "overdrawn";
  private static final int TIMER_PARTITION = 1;

  /** It has no timer, so it is within its share of the quota. */
  private static final int SENDING_PARTITION = 2;

  private static final byte[] TIMER_WASM =
      GuestVersion.compile(GuestVersion.readResource("ticking-guest.wat"));
  private static final long MAX_SEND_DELAY_MILLIS = 10_000;
  private static final long READ_INTERVAL_MILLIS = 500;
  private static final int MAX_READ_COUNT = 240;

  /** The time in which the destination must learn that a message waits. */
  private static final long NOTICE_MILLIS = 2_000;

  private record Counts(long firings, long messages, long firingsBeforeLastMessage) {}

  private final Environment environment;
  private final Waiter waiter;
  private final Client client;
  private final ProbeStream destination;
  private final ProbeStream sender;
  private final GetInstance readRequest;
  private int acknowledgedCount;

  public OverdraftProbe(Workload workload, Waiter waiter) {
    this.waiter = waiter;
    environment = workload.environment;
    client = workload.createClient();
    destination = new ProbeStream(client, waiter, NAME, TIMER_WASM);
    String key = destination.createMessage(TIMER_PARTITION, 0, 0, GuestInput.Action.IGNORE).key;
    String text =
        GuestVersion.readResource("forwarding-guest.wat")
            .replace("${key}", key)
            .replace("${keyLength}", Integer.toString(key.length()));
    sender = new ProbeStream(client, waiter, NAME, "sender", GuestVersion.compile(text));
    workload.probeStreamIds.addAll(List.of(destination.getId(), sender.getId()));
    readRequest = new GetInstance(destination.getId(), NAME, key);
  }

  public void start() {
    sendMessage(destination, TIMER_PARTITION);
    waitForAcknowledgements(1);
    var limit = new Quotas.Limit(Quotas.Kind.TIMER_COUNT, 1);
    destination.callAndWait(Routing.CATALOG_GROUP, new SetQuotas(NAME, List.of(limit)));
    client.scheduleWithin(MAX_SEND_DELAY_MILLIS, () -> sendMessage(sender, SENDING_PARTITION));
  }

  /** Runs after the faults have ended, and removes the tenant. */
  public void finish() {
    waitForAcknowledgements(2);
    waitForCounts(
        counts -> counts.messages() == 2 && counts.firings() > counts.firingsBeforeLastMessage(),
        "first forwarded message, and a firing after it");
    sendMessage(sender, SENDING_PARTITION);
    waitForAcknowledgements(3);
    environment.runFor(NOTICE_MILLIS);
    long heldCount = readCounts().firings();
    Counts applied = waitForCounts(counts -> counts.messages() == 3, "second forwarded message");
    Invariant.FORWARDED_MESSAGES_HOLD_TIMERS.require(
        applied.firingsBeforeLastMessage() <= heldCount,
        "a timer fired %d times while a forwarded message waited",
        applied.firingsBeforeLastMessage() - heldCount);
    destination.callAndWait(Routing.CATALOG_GROUP, new RemoveTenant(NAME));
    client.close();
  }

  private void waitForAcknowledgements(int count) {
    waiter.waitUntil(
        () -> acknowledgedCount == count,
        () -> "message " + count + " of the overdraft probe is not acknowledged");
  }

  private Counts waitForCounts(Predicate<Counts> condition, String description) {
    Counts counts = readCounts();
    for (int readCount = 1; !condition.test(counts); readCount++) {
      Invariant.PROGRESS.require(
          readCount < MAX_READ_COUNT, "the overdraft probe lacks its %s: %s", description, counts);
      environment.runFor(READ_INTERVAL_MILLIS);
      counts = readCounts();
    }
    return counts;
  }

  private Counts readCounts() {
    byte[] state = destination.callAndWait(TIMER_PARTITION, readRequest).state();
    return new Counts(
        Bytes.getLong(state, 0),
        Bytes.getLong(state, Long.BYTES),
        Bytes.getLong(state, 2 * Long.BYTES));
  }

  /** The source is named, because an ephemeral one expires during a long pause. */
  private void sendMessage(ProbeStream stream, int partition) {
    long sourceId = Sources.getNamedId(NAME + environment.getRandom().nextLong());
    sendUntilAcknowledged(
        stream, stream.createMessage(partition, sourceId, 0, GuestInput.Action.IGNORE));
  }

  private void sendUntilAcknowledged(ProbeStream stream, Message message) {
    stream.sendMessage(
        message,
        Sources.createNamedEpoch(1, 0) | Sources.OPEN_ON_DEMAND,
        () -> acknowledgedCount++,
        _ -> client.scheduleRetry(() -> sendUntilAcknowledged(stream, message)));
  }
}
