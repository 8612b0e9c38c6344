package dev.pawl.verify.simulation;

import dev.pawl.protocol.CatalogRequest;
import dev.pawl.protocol.CatalogRequest.CreateTenant;
import dev.pawl.protocol.CatalogRequest.DeployModule;
import dev.pawl.protocol.CatalogRequest.DescribeStream;
import dev.pawl.protocol.CatalogRequest.RemoveModule;
import dev.pawl.protocol.CatalogRequest.RemoveStream;
import dev.pawl.protocol.CatalogRequest.RemoveTenant;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.Frames;
import dev.pawl.protocol.Request.Done;
import dev.pawl.protocol.Sources;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * Creates a stream, fills it, and removes its module, itself or its tenant, over and over. Its
 * messages are outside the history: what is checked is that removals disturb no other stream, and
 * that the partitions end with nothing of it.
 */
final class StreamChurn {
  static final String NAME = "temporary";
  private static final long MAX_STEP_INTERVAL_MILLIS = 1_000;
  private static final int MESSAGE_COUNT = 8;
  private static final GuestVersion VERSION =
      new GuestVersion(1, GuestVersion.Upgrade.CONVERTS, false);

  private final Workload workload;
  private final Environment environment;
  private final Client client;
  private boolean isFinished;

  StreamChurn(Workload workload) {
    this.workload = workload;
    this.environment = workload.environment;
    this.client = workload.createClient();
  }

  void start() {

    call(
        new CreateTenant(NAME),
        _ ->
            call(
                new DeployModule(NAME, NAME, NAME, VERSION.getWasm(), false),
                _ -> call(new DescribeStream(NAME, NAME), stream -> fillStream(stream.id()))));
  }

  /** Returns whether the workload has stopped, and the tenant is removed. */
  boolean isFinished() {
    return isFinished;
  }

  private void fillStream(int streamId) {
    for (int index = 0; index < MESSAGE_COUNT; index++) {
      sendMessage(streamId);
    }
    List<CatalogRequest<Done>> removals =
        List.of(
            new RemoveModule(NAME, NAME, NAME),
            new RemoveStream(NAME, NAME),
            new RemoveTenant(NAME));
    client.scheduleWithin(
        MAX_STEP_INTERVAL_MILLIS,
        () -> call(environment.drawElement(removals), _ -> startNextRound()));
  }

  private void sendMessage(int streamId) {
    RandomGenerator random = environment.getRandom();
    String key = workload.topology.drawKey(environment);
    int partition = workload.topology.getPartition(streamId, key);
    long sourceId = Sources.getEphemeralId(random.nextLong());
    long epoch = Sources.createEpoch(environment.getEpochMillis(), 0);
    GuestInput input = GuestInput.draw(environment, 0, workload.scenario.maxStateBytes());
    Message message =
        new Message(streamId, sourceId, partition, Sources.NO_SEQUENCE, 0, key, input);
    client.send(
        partition,
        requestId -> Message.encodeSend(requestId, epoch, List.of(message)),
        new Client.Exchange() {
          @Override
          public boolean onFrame(byte[] frame) {
            return true;
          }

          @Override
          public void onFailure(Failure failure) {
            Client.requireExpected(message, failure);
          }
        });
  }

  private void startNextRound() {
    if (workload.isStopped()) {
      call(new CreateTenant(NAME), _ -> call(new RemoveTenant(NAME), _ -> isFinished = true));
    } else {
      client.scheduleWithin(MAX_STEP_INTERVAL_MILLIS, this::start);
    }
  }

  private <R extends Record> void call(CatalogRequest<R> request, Consumer<R> onReply) {
    client.call(Frames.CATALOG_GROUP, request, onReply, this::onFailure);
  }

  /** An unanswered removal may take effect in any later round. */
  private void onFailure(Failure failure) {
    Client.requireExpected("a request for " + NAME, failure, ErrorCode.NOT_FOUND);
    client.scheduleRetry(this::startNextRound);
  }
}
