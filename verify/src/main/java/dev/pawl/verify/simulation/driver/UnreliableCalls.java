package dev.pawl.verify.simulation.driver;

import dev.pawl.client.internal.transport.Call;
import dev.pawl.client.internal.transport.CallEnvironment;
import dev.pawl.control.catalog.EpochStart;
import dev.pawl.engine.changes.ChangeResults;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.Principal;
import dev.pawl.protocol.Request;
import dev.pawl.protocol.Routing;
import dev.pawl.protocol.frames.Frames;
import dev.pawl.protocol.values.ChangeId;
import dev.pawl.protocol.wire.WireWriter;
import dev.pawl.verify.simulation.cluster.Cluster;
import dev.pawl.verify.simulation.cluster.Environment;
import dev.pawl.verify.simulation.cluster.Invariant;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.random.RandomGenerator;

/**
 * Runs the client library's {@link Call} on a simulated {@link Client}. While faults are injected,
 * some attempts arrive seconds after their client has given up on them, and some arrive again after
 * they were answered.
 */
public final class UnreliableCalls implements CallEnvironment {
  private static final double DELAY_PROBABILITY = 0.15;
  private static final double DUPLICATE_PROBABILITY = 0.2;
  private static final long MAX_DELAY_MILLIS = 6_000;
  private static final long MAX_CLOSE_DELAY_MILLIS = 200;

  /** A group remembers more results than this, even if all are failures with long messages. */
  private static final int MIN_REMEMBERED_CHANGE_COUNT = ChangeResults.MAX_COUNT / 4;

  private final Environment environment;
  private final Cluster cluster;
  private final Client client;
  private final int groupId;

  public UnreliableCalls(Environment environment, Cluster cluster, Client client, int groupId) {
    this.environment = environment;
    this.cluster = cluster;
    this.client = client;
    this.groupId = groupId;
  }

  public <R extends Record> void call(
      Request<R> request, long timeoutMillis, Consumer<R> onReply, Consumer<Failure> onFailure) {
    if (request.isChange()) {
      cluster.addChange(groupId);
    }
    // A future would swallow a violation, so the callbacks run as events of their own.
    var _ =
        new Call<>(this, request)
            .start(Duration.ofMillis(timeoutMillis))
            .whenComplete(
                (reply, error) ->
                    executeCallback(
                        error instanceof PawlException failure
                            ? () -> onFailure.accept(failure.toFailure())
                            : () -> onReply.accept(reply)));
  }

  @Override
  public Link selectLink() {
    return (frameType, body, handler) -> {
      byte[] bytes = body.toByteArray();
      LongFunction<byte[]> encoder =
          requestId ->
              Frames.writeHeader(new WireWriter(), frameType, requestId, groupId)
                  .writeRaw(bytes, 0, bytes.length)
                  .toByteArray();
      if (cluster.getNetwork().hasFaults && environment.drawBoolean(DELAY_PROBABILITY)) {
        deliverLate(encoder);
        client.scheduleWithin(
            MAX_CLOSE_DELAY_MILLIS,
            () -> handler.onFailure(Failure.of(ErrorCode.OUTCOME_UNKNOWN, "connection closed")));
      } else {
        send(encoder, handler);
      }
      return null;
    };
  }

  @Override
  public Runnable schedule(Runnable task, long delayMillis) {
    AtomicBoolean isCancelled = new AtomicBoolean();
    environment.schedule(
        Environment.toNanos(delayMillis),
        () -> {
          if (!isCancelled.get() && !client.isClosed()) {
            task.run();
          }
        });
    return () -> isCancelled.set(true);
  }

  @Override
  public void executeCallback(Runnable task) {
    schedule(task, 0);
  }

  @Override
  public RandomGenerator getRandom() {
    return environment.getRandom();
  }

  private void send(LongFunction<byte[]> encoder, AnswerHandler handler) {
    client.send(
        groupId,
        encoder,
        new Client.Exchange() {
          @Override
          public boolean onFrame(byte[] frame) {
            duplicateSometimes(encoder);
            handler.onReply(frame);
            return true;
          }

          @Override
          public void onFailure(Failure failure) {
            checkExpiry(failure, encoder);
            // Any other refusal is about one copy, of which a connection delivers no second.
            if (failure.isFinal() || failure.code() == ErrorCode.OUTCOME_UNKNOWN) {
              duplicateSometimes(encoder);
            }
            handler.onFailure(failure);
          }
        });
  }

  private void checkExpiry(Failure failure, LongFunction<byte[]> encoder) {
    Invariant.NO_UNEXPECTED_ERROR.require(
        !failure.message().equals(Failure.ofExpiredChange().message())
            || cluster.getChangeCount(groupId) > MIN_REMEMBERED_CHANGE_COUNT
            || precedesCatalogEpoch(encoder.apply(0)),
        "group %d answered %s after only %d changes",
        groupId,
        failure,
        cluster.getChangeCount(groupId));
  }

  /** A history epoch may begin with a fetched copy of the catalog, which has no results. */
  private boolean precedesCatalogEpoch(byte[] frame) {
    ChangeId changeId = Frames.decodeRequest(frame, Principal.OPERATOR).changeId();
    return groupId == Routing.CATALOG_GROUP
        && changeId != null
        && EpochStart.getEpochOfVersion(changeId.position()) < cluster.getCatalogEpoch();
  }

  private void duplicateSometimes(LongFunction<byte[]> encoder) {
    if (environment.drawBoolean(DUPLICATE_PROBABILITY)) {
      deliverLate(encoder);
    }
  }

  /** The frame goes to a node that believes it leads, since any other would only refuse it. */
  private void deliverLate(LongFunction<byte[]> encoder) {
    environment.schedule(
        Environment.toNanos(environment.drawLogUniform(10, MAX_DELAY_MILLIS)),
        () -> {
          if (cluster.getNetwork().hasFaults) {
            cluster.getLeaderStatuses().stream()
                .filter(status -> status.groupId() == groupId)
                .forEach(status -> client.sendAndIgnore(status.leaderId(), encoder));
          }
        });
  }
}
