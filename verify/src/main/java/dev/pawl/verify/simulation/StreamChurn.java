package dev.pawl.verify.simulation;

import static java.util.Objects.requireNonNull;

import dev.pawl.protocol.CatalogRequest.CreateTenant;
import dev.pawl.protocol.CatalogRequest.RemoveTenant;
import dev.pawl.protocol.CatalogRequest.RollBackModule;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.Frames;
import dev.pawl.protocol.PartitionRequest.GetSourceEpoch;
import dev.pawl.protocol.Quotas;
import dev.pawl.protocol.Sources;
import dev.pawl.protocol.StreamDefinition;
import dev.pawl.protocol.TokenSecrets;
import dev.pawl.protocol.WireWriter;
import dev.pawl.verify.simulation.CatalogSteps.Step;
import dev.pawl.verify.simulation.catalog.Command;
import dev.pawl.verify.simulation.catalog.CompletedCall;
import dev.pawl.verify.simulation.catalog.LinearizabilityChecker;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Several administrators who create, change and remove one tenant and its objects at the same time.
 * Their answers must fit the sequential model, and their removals must be in force. The tenant's
 * messages are outside the history, but the partitions must end with nothing of it.
 */
final class StreamChurn {
  /** The name of the tenant, and of its stream. */
  static final String NAME = "temporary";

  private static final int ADMINISTRATOR_COUNT = 3;
  private static final long MAX_INTERVAL_MILLIS = 300;
  private static final int MESSAGE_COUNT = 3;
  private static final List<String> MODULES = List.of("first", "second");
  private static final GuestVersion VERSION =
      new GuestVersion(1, GuestVersion.Upgrade.CONVERTS, false);

  private final Workload workload;
  private final Environment environment;
  private final RandomGenerator random;
  private final RemovalProbe probe;
  private final List<CompletedCall> calls = new ArrayList<>();
  private final List<String> secrets = new ArrayList<>();
  private @Nullable StreamDefinition lastSeenStream;
  private int activeCount;
  private int startedDeployCount;
  private int endedDeployCount;
  private boolean isFinished;

  StreamChurn(Workload workload) {
    this.workload = workload;
    environment = workload.environment;
    random = environment.getRandom();
    probe = new RemovalProbe(workload);
  }

  void start() {
    for (; activeCount < ADMINISTRATOR_COUNT; activeCount++) {
      scheduleNextStep(workload.createClient());
    }
  }

  /** Returns whether the workload has stopped, and the tenant is removed. */
  boolean isFinished() {
    return isFinished;
  }

  void checkAnswers() {
    CompletedCall untrue = LinearizabilityChecker.findUntrueAnswer(calls);
    if (untrue != null) {
      throw Invariant.ANSWERS_ARE_TRUE.createViolation(
          "no order of the calls explains %s%n%s",
          describe(untrue),
          calls.stream()
              .filter(call -> call.startNanos() <= untrue.endNanos())
              .map(StreamChurn::describe)
              .collect(Collectors.joining("\n")));
    }
  }

  private void scheduleNextStep(Client client) {
    client.scheduleWithin(
        MAX_INTERVAL_MILLIS,
        () -> {
          if (!workload.isStopped()) {
            runRandomStep(client);
          } else if (--activeCount == 0) {
            removeTenant(client);
          }
        });
  }

  private void removeTenant(Client client) {
    client.callUntilSuccess(
        Frames.CATALOG_GROUP,
        new CreateTenant(NAME),
        _ ->
            client.callUntilSuccess(
                Frames.CATALOG_GROUP, new RemoveTenant(NAME), _ -> isFinished = true));
  }

  private void runRandomStep(Client client) {
    CatalogSteps steps = new CatalogSteps(NAME, environment.getNowNanos());
    String module = environment.drawElement(MODULES);
    String subscription = environment.drawElement(List.of("default", "extra"));
    StreamDefinition stream = lastSeenStream;
    switch (random.nextInt(stream == null ? 17 : 22)) {
      case 0, 1, 2 -> run(client, steps.createTenant());
      case 3, 4 -> run(client, steps.setQuota(drawLimit()));
      case 5 -> createToken(client, steps);
      case 6 -> run(client, steps.listTokens());
      case 7, 8, 9, 10 -> deployModule(client, steps, module);
      case 11 -> run(client, steps.rollBackModule(NAME, module));
      case 12, 13, 14 ->
          run(client, steps.describeStream(NAME), reply -> fillStream(client, reply));
      case 15 -> run(client, steps.removeTenant(), _ -> probeStream(stream));
      case 16 -> run(client, steps.removeStream(NAME), _ -> probeStream(stream));
      case 17 -> run(client, steps.createSubscription(requireNonNull(stream), subscription));
      case 18 -> run(client, steps.deleteSubscription(requireNonNull(stream), subscription));
      case 19 -> removeModule(client, steps, requireNonNull(stream), module);
      default -> revokeToken(client, steps, requireNonNull(stream));
    }
  }

  /** The value is above the default, so that it refuses nothing, and unlikely to repeat. */
  private Quotas.Limit drawLimit() {
    Quotas.Limit limit = environment.drawElement(Quotas.DEFAULT.toLimits());
    return new Quotas.Limit(limit.kind(), limit.value() + random.nextInt(1, 1_000_000));
  }

  private void createToken(Client client, CatalogSteps steps) {
    secrets.add(TokenSecrets.generateSecret(random));
    run(client, steps.createToken(secrets.getLast()));
  }

  private void revokeToken(Client client, CatalogSteps steps, StreamDefinition stream) {
    if (secrets.isEmpty()) {
      createToken(client, steps);
    } else {
      String secret = secrets.removeLast();
      run(client, steps.revokeToken(secret), _ -> probe.probeToken(secret, stream.id()));
    }
  }

  /** A custom section makes each binary unique. */
  private void deployModule(Client client, CatalogSteps steps, String module) {
    byte[] base = VERSION.getWasm();
    byte[] section = new WireWriter().writeString("deploy-" + ++startedDeployCount).toByteArray();
    byte[] wasm =
        new WireWriter()
            .writeRaw(base, 0, base.length)
            .writeByte(0)
            .writeSized(section)
            .toByteArray();
    run(
        client,
        steps.deployModule(NAME, module, wasm, environment.drawBoolean(0.3)),
        _ -> endedDeployCount++,
        failure -> endedDeployCount += failure.code() == ErrorCode.OUTCOME_UNKNOWN ? 0 : 1);
  }

  private void removeModule(
      Client client, CatalogSteps steps, StreamDefinition stream, String module) {
    int deployCount = endedDeployCount;
    run(
        client,
        steps.removeModule(NAME, module),
        _ -> probe.probeModule(stream.id(), module, () -> startedDeployCount == deployCount));
  }

  /** The stream was seen before the removal began, so it is gone, whichever request removed it. */
  private void probeStream(@Nullable StreamDefinition stream) {
    if (stream != null) {
      stream.modules().forEach(module -> probe.probeModule(stream.id(), module.name(), () -> true));
    }
  }

  private void fillStream(Client client, StreamDefinition stream) {
    lastSeenStream = stream;
    for (int index = 0; index < MESSAGE_COUNT; index++) {
      sendMessage(client, stream.id());
    }
  }

  private void sendMessage(Client client, int streamId) {
    String key = workload.topology.drawKey(environment);
    int partition = workload.topology.getPartition(streamId, key);
    long sourceId = Sources.getEphemeralId(random.nextLong());
    GuestInput input = GuestInput.draw(environment, 0, workload.scenario.maxStateBytes());
    Message message =
        new Message(streamId, sourceId, partition, Sources.NO_SEQUENCE, 0, key, input);
    client.callUntilSuccess(
        partition,
        new GetSourceEpoch(),
        issued -> sendOnce(client, message, issued.elapsedMillis()));
  }

  private void sendOnce(Client client, Message message, long epoch) {
    client.send(
        message.partition,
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

  private <R extends Record> void run(Client client, Step<R> step) {
    run(client, step, _ -> {});
  }

  private <R extends Record> void run(Client client, Step<R> step, Consumer<R> onReply) {
    run(client, step, onReply, _ -> {});
  }

  private <R extends Record> void run(
      Client client, Step<R> step, Consumer<R> onReply, Consumer<Failure> onFailure) {
    long startNanos = environment.getNowNanos();
    client.callWithRetries(
        Frames.CATALOG_GROUP,
        step.request(),
        reply -> {
          record(step.toCommand(reply), startNanos, step.renderer().apply(reply));
          onReply.accept(reply);
          scheduleNextStep(client);
        },
        failure -> {
          Client.requireExpected(
              step.request(), failure, ErrorCode.NOT_FOUND, ErrorCode.INVALID_ARGUMENT);
          if (failure.code() == ErrorCode.OUTCOME_UNKNOWN) {
            record(step.toCommand(null), startNanos, null);
          } else if (failure.code() == ErrorCode.NOT_FOUND
              && !(step.request() instanceof RollBackModule)) {
            record(step.toCommand(null), startNanos, Command.NOT_FOUND);
          }
          onFailure.accept(failure);
          scheduleNextStep(client);
        });
  }

  private void record(Command command, long startNanos, @Nullable String answer) {
    calls.add(new CompletedCall(command, startNanos, environment.getNowNanos(), answer));
  }

  private static String describe(CompletedCall call) {
    return "%s to %s: %s -> %s"
        .formatted(
            Environment.formatTime(call.startNanos()),
            Environment.formatTime(call.endNanos()),
            call.command().description(),
            call.answer() == null ? "unknown" : call.answer());
  }
}
