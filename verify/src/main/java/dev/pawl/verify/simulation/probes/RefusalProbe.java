package dev.pawl.verify.simulation.probes;

import dev.pawl.protocol.CatalogRequest.RemoveTenant;
import dev.pawl.protocol.CatalogRequest.SetQuotas;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.PartitionRequest.GetInstance;
import dev.pawl.protocol.PartitionRequest.GetSourceEpoch;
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
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;

/**
 * Keeps a tenant at its timer-count with one repeating timer, and sends it a message now and then.
 * For 10 s from the send of each refused message, the timer's count of firings must not rise.
 */
public final class RefusalProbe {
  private static final String NAME = "refused";
  private static final int PARTITION = 1;
  private static final byte[] WASM =
      GuestVersion.compile(GuestVersion.readResource("ticking-guest.wat"));
  private static final long HOLD_MILLIS = 10_000;
  private static final long MAX_SEND_INTERVAL_MILLIS = 8_000;
  private static final long MAX_READ_INTERVAL_MILLIS = 500;

  private final Workload workload;
  private final Environment environment;
  private final Waiter waiter;
  private final Client client;
  private final ProbeStream stream;
  private final GetInstance readRequest;
  private boolean hasTimer;

  public RefusalProbe(Workload workload, Waiter waiter) {
    this.workload = workload;
    this.waiter = waiter;
    environment = workload.environment;
    client = workload.createClient();
    stream = new ProbeStream(client, waiter, NAME, WASM);
    workload.probeStreamIds.add(stream.getId());
    readRequest = new GetInstance(stream.getId(), NAME, createMessage().key);
  }

  public void start() {
    startTimer();
    waiter.waitUntil(() -> hasTimer, () -> "the refusal probe has no timer");
    var limit = new Quotas.Limit(Quotas.Kind.TIMER_COUNT, 1);
    stream.callAndWait(Routing.CATALOG_GROUP, new SetQuotas(NAME, List.of(limit)));
    sendPeriodically();
  }

  /** Requires that the timer resumes after the workload has stopped, and removes the tenant. */
  public void finish() {
    long heldCount = Bytes.getLong(stream.callAndWait(PARTITION, readRequest).state(), 0);
    boolean[] hasResumed = {false};
    readUntil(count -> hasResumed[0] = count > heldCount);
    waiter.waitUntil(() -> hasResumed[0], () -> "the refusal probe's timer has not resumed");
    stream.callAndWait(Routing.CATALOG_GROUP, new RemoveTenant(NAME));
    client.close();
  }

  private void startTimer() {
    sendMessage(_ -> client.scheduleRetry(this::startTimer));
  }

  private void sendPeriodically() {
    if (workload.isStopped()) {
      return;
    }
    long holdEndMillis = environment.getEpochMillis() + HOLD_MILLIS;
    sendMessage(
        failure -> {
          if (failure.code() == ErrorCode.QUOTA_EXCEEDED) {
            readCount(heldCount -> readUntil(count -> checkHold(heldCount, count, holdEndMillis)));
          }
        });
    client.scheduleWithin(MAX_SEND_INTERVAL_MILLIS, this::sendPeriodically);
  }

  /** Returns whether the hold has ended. */
  private boolean checkHold(long heldCount, long count, long holdEndMillis) {
    long remainingMillis = holdEndMillis - environment.getEpochMillis();
    Invariant.REFUSALS_HOLD_TIMERS.require(
        remainingMillis <= 0 || count == heldCount,
        "a timer fired %d times after a refusal, %d ms or more before the end of its hold",
        count - heldCount,
        remainingMillis);
    return remainingMillis <= 0;
  }

  private void readUntil(LongPredicate isLastCount) {
    readCount(
        count -> {
          if (!isLastCount.test(count)) {
            client.scheduleWithin(MAX_READ_INTERVAL_MILLIS, () -> readUntil(isLastCount));
          }
        });
  }

  private void readCount(LongConsumer onCount) {
    client.call(
        PARTITION,
        readRequest,
        instance -> onCount.accept(Bytes.getLong(instance.state(), 0)),
        failure -> {
          // The tenant is removed at the end.
          Client.requireExpected(readRequest, failure, ErrorCode.NOT_FOUND);
          client.scheduleRetry(() -> readCount(onCount));
        });
  }

  private Message createMessage() {
    long sourceId = Sources.getEphemeralId(environment.getRandom().nextLong());
    return stream.createMessage(PARTITION, sourceId, 0, GuestInput.Action.IGNORE);
  }

  private void sendMessage(Consumer<Failure> onRejected) {
    client.callUntilSuccess(
        PARTITION,
        new GetSourceEpoch(),
        issued ->
            stream.sendMessage(
                createMessage(), issued.elapsedMillis(), () -> hasTimer = true, onRejected));
  }
}
