package dev.pawl.verify.simulation.probes;

import dev.pawl.protocol.CatalogRequest;
import dev.pawl.protocol.CatalogRequest.CreateSubscription;
import dev.pawl.protocol.CatalogRequest.DeleteSubscription;
import dev.pawl.protocol.CatalogRequest.RemoveStream;
import dev.pawl.protocol.CatalogRequest.RemoveTenant;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.PartitionRequest;
import dev.pawl.protocol.PartitionRequest.CommitCursor;
import dev.pawl.protocol.PartitionRequest.GetUsage;
import dev.pawl.protocol.PartitionRequest.OutputPage;
import dev.pawl.protocol.PartitionRequest.ReadOutputs;
import dev.pawl.protocol.PartitionRequest.StreamUsage;
import dev.pawl.protocol.Routing;
import dev.pawl.protocol.Sources;
import dev.pawl.protocol.Subscription;
import dev.pawl.verify.simulation.cluster.Environment;
import dev.pawl.verify.simulation.cluster.Invariant;
import dev.pawl.verify.simulation.driver.Client;
import dev.pawl.verify.simulation.driver.Waiter;
import dev.pawl.verify.simulation.model.GuestInput;
import dev.pawl.verify.simulation.model.GuestVersion;
import dev.pawl.verify.simulation.model.Message;
import dev.pawl.verify.simulation.workload.Workload;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Repeats one removal without a confirmation until it succeeds, while messages flow through two
 * stages to a slow consumer. Each acknowledged message yields one output, so each must have been
 * read in the end, or be a dead letter of the first stage.
 */
public final class ConservationProbe {
  private enum Removal {
    STREAM,
    TENANT,
    SUBSCRIPTION,
    REPLACED_DEFAULT
  }

  /** As long as the name of the stream to which the first stage's guest sends. */
  private static final String NAME = "conserved";

  private static final String SENDER_NAME = "sender";
  private static final String SECOND_SUBSCRIPTION = "skipping";
  private static final int OUTPUT_PARTITION = 1;
  private static final int MESSAGE_COUNT = 30;
  private static final long MAX_SEND_INTERVAL_MILLIS = 200;
  private static final long MAX_READ_INTERVAL_MILLIS = 1_000;
  private static final long MAX_REMOVAL_INTERVAL_MILLIS = 300;
  private static final long POLL_INTERVAL_MILLIS = 500;
  private static final int MAX_POLL_COUNT = 120;
  private static final byte[] EMITTING_WASM =
      GuestVersion.compile(GuestVersion.readResource("emitting-guest.wat"));

  private final Environment environment;
  private final Waiter waiter;
  private final Client client;
  private final ProbeStream destination;
  private final ProbeStream sender;
  private final int sendingPartition;
  private final Removal removal;
  private final Set<Long> readSequences = new HashSet<>();
  private int acknowledgedCount;
  private boolean isSending = true;
  private boolean isRemoved;

  public ConservationProbe(Workload workload, int partitionCount, Waiter waiter) {
    this.waiter = waiter;
    environment = workload.environment;
    client = workload.createClient();
    sendingPartition = partitionCount;
    destination = new ProbeStream(client, waiter, NAME, EMITTING_WASM);
    String key = destination.createMessage(OUTPUT_PARTITION, 0, 0, GuestInput.Action.IGNORE).key;
    String text =
        GuestVersion.readResource("forwarding-guest.wat")
            .replace("overdrawn", NAME)
            .replace("${key}", key)
            .replace("${keyLength}", Integer.toString(key.length()));
    sender = new ProbeStream(client, waiter, NAME, SENDER_NAME, GuestVersion.compile(text));
    workload.probeStreamIds.addAll(List.of(destination.getId(), sender.getId()));
    removal = environment.drawElement(List.of(Removal.values()));
  }

  public void start() {
    if (isOfSubscription()) {
      moveSecondSubscriptionAhead();
    }
    sendMessages(Sources.getNamedId(NAME), 0);
    client.scheduleWithin(MAX_READ_INTERVAL_MILLIS, this::readOutputs);
    client.scheduleWithin(MESSAGE_COUNT * MAX_SEND_INTERVAL_MILLIS / 2, this::tryRemoval);
  }

  /** Runs after the faults have ended, and removes the tenant. */
  public void finish() {
    waiter.waitUntil(
        () -> isRemoved && !isSending, () -> "the removal " + removal + " has not succeeded");
    for (int pollCount = 0; countConserved() < acknowledgedCount; pollCount++) {
      Invariant.REMOVALS_CONSERVE_DATA.require(
          pollCount < MAX_POLL_COUNT,
          "the removal %s was not confirmed, but only %d of %d messages are read or retained",
          removal,
          countConserved(),
          acknowledgedCount);
      environment.runFor(POLL_INTERVAL_MILLIS);
    }
    if (removal != Removal.TENANT) {
      callCatalog(new RemoveTenant(NAME));
    }
    client.close();
  }

  private boolean isOfSubscription() {
    return removal == Removal.SUBSCRIPTION || removal == Removal.REPLACED_DEFAULT;
  }

  /** It commits an output that the default subscription has yet to read. */
  private void moveSecondSubscriptionAhead() {
    callCatalog(new CreateSubscription(destination.getId(), SECOND_SUBSCRIPTION, false));
    long sourceId = Sources.getNamedId(SECOND_SUBSCRIPTION);
    sendMessage(
        destination,
        destination.createMessage(OUTPUT_PARTITION, sourceId, 0, GuestInput.Action.IGNORE),
        () -> {});
    waiter.waitUntil(() -> acknowledgedCount == 1, () -> "the first message is not acknowledged");
    long cursor =
        destination.callAndWait(OUTPUT_PARTITION, createRead(SECOND_SUBSCRIPTION)).nextCursor();
    destination.callAndWait(
        OUTPUT_PARTITION, new CommitCursor(destination.getId(), SECOND_SUBSCRIPTION, cursor));
  }

  private long countConserved() {
    if (isOfSubscription()) {
      addOutputs(destination.callAndWait(OUTPUT_PARTITION, createRead(SECOND_SUBSCRIPTION)));
    }
    return readSequences.size()
        + (removal == Removal.STREAM
            ? sender.callAndWait(sendingPartition, new GetUsage(sender.getId())).streams().stream()
                .mapToLong(StreamUsage::deadLetterCount)
                .sum()
            : 0);
  }

  private void sendMessages(long sourceId, int sequence) {
    if (sequence == MESSAGE_COUNT) {
      isSending = false;
      return;
    }
    sendMessage(
        sender,
        sender.createMessage(sendingPartition, sourceId, sequence, GuestInput.Action.IGNORE),
        () ->
            client.scheduleWithin(
                MAX_SEND_INTERVAL_MILLIS, () -> sendMessages(sourceId, sequence + 1)));
  }

  private void sendMessage(ProbeStream stream, Message message, Runnable onAcknowledged) {
    stream.sendMessage(
        message,
        Sources.createNamedEpoch(1, 0) | Sources.OPEN_ON_DEMAND,
        () -> {
          acknowledgedCount++;
          onAcknowledged.run();
        },
        _ -> {
          if (isRemoved && removal == Removal.TENANT) {
            isSending = false;
          } else {
            client.scheduleRetry(() -> sendMessage(stream, message, onAcknowledged));
          }
        });
  }

  private void readOutputs() {
    if (isRemoved) {
      return;
    }
    Runnable scheduleNext =
        () -> client.scheduleWithin(MAX_READ_INTERVAL_MILLIS, this::readOutputs);
    client.call(
        OUTPUT_PARTITION,
        createRead(Subscription.DEFAULT_NAME),
        page -> {
          addOutputs(page);
          client.call(
              OUTPUT_PARTITION,
              new CommitCursor(destination.getId(), Subscription.DEFAULT_NAME, page.nextCursor()),
              _ -> scheduleNext.run(),
              _ -> scheduleNext.run());
        },
        _ -> scheduleNext.run());
  }

  private ReadOutputs createRead(String subscription) {
    return new ReadOutputs(destination.getId(), subscription, PartitionRequest.STORED_CURSOR, 0);
  }

  private void addOutputs(OutputPage page) {
    page.outputs().forEach(output -> readSequences.add(output.sequence()));
  }

  private void tryRemoval() {
    int streamId = destination.getId();
    CatalogRequest<?> request =
        switch (removal) {
          case STREAM -> new RemoveStream(NAME, NAME, true, true);
          case TENANT -> new RemoveTenant(NAME, true);
          case SUBSCRIPTION -> new DeleteSubscription(streamId, Subscription.DEFAULT_NAME, true);
          case REPLACED_DEFAULT ->
              new CreateSubscription(streamId, SECOND_SUBSCRIPTION, true, true);
        };
    client.callUntilDecided(
        Routing.CATALOG_GROUP,
        request,
        _ -> isRemoved = true,
        failure -> {
          Client.requireExpected(request, failure, ErrorCode.CONFIRMATION_REQUIRED);
          client.scheduleWithin(MAX_REMOVAL_INTERVAL_MILLIS, this::tryRemoval);
        });
  }

  private <R extends Record> R callCatalog(CatalogRequest<R> request) {
    return destination.callAndWait(Routing.CATALOG_GROUP, request);
  }
}
