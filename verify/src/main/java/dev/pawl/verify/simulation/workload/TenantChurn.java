package dev.pawl.verify.simulation.workload;

import static dev.pawl.protocol.PartitionRequest.ALL_STREAMS;
import static java.util.Objects.requireNonNull;

import dev.pawl.protocol.CatalogRequest.CreateSubscription;
import dev.pawl.protocol.CatalogRequest.CreateTenant;
import dev.pawl.protocol.CatalogRequest.DeleteSubscription;
import dev.pawl.protocol.CatalogRequest.RemoveTenant;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.PartitionRequest.GetSourceEpoch;
import dev.pawl.protocol.Quotas;
import dev.pawl.protocol.Routing;
import dev.pawl.protocol.Sources;
import dev.pawl.protocol.StreamDefinition;
import dev.pawl.protocol.Subscription;
import dev.pawl.protocol.frames.TokenSecrets;
import dev.pawl.protocol.wire.WireWriter;
import dev.pawl.verify.simulation.cluster.Environment;
import dev.pawl.verify.simulation.cluster.NodeProcess;
import dev.pawl.verify.simulation.driver.Client;
import dev.pawl.verify.simulation.model.GuestInput;
import dev.pawl.verify.simulation.model.GuestVersion;
import dev.pawl.verify.simulation.model.History;
import dev.pawl.verify.simulation.model.Message;
import dev.pawl.verify.simulation.workload.CatalogSteps.Step;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Several administrators who create, change and remove one tenant and its objects at the same time.
 * Some calls use a token of that tenant. Their answers must fit the sequential model, and their
 * removals must be in force. The tenant's messages are outside the history, but the partitions must
 * end with nothing of it.
 */
public final class TenantChurn {
  /** The name of the tenant, and of its stream. */
  static final String NAME = "temporary";

  private static final int ADMINISTRATOR_COUNT = 3;
  private static final long MAX_INTERVAL_MILLIS = 150;
  private static final int MESSAGE_COUNT = 3;
  private static final List<String> MODULES = List.of("first", "second");
  private static final List<String> SUBSCRIPTIONS = List.of(Subscription.DEFAULT_NAME, "extra");

  /** Eight deploys of this size cost 200 changes, which is the burst that a tenant is allowed. */
  private static final int COSTLY_MODULE_BYTES = 3 << 20;

  private static final int COSTLY_DEPLOY_COUNT = 8;
  private static final GuestVersion VERSION = GuestVersion.FIRST;

  /** One step of the administrator {@code owner}, who makes the call as {@code caller}. */
  private record Turn(Client owner, Caller caller) {}

  private final Workload workload;
  private final @Nullable Integer sliceCount;
  private final Environment environment;
  private final RandomGenerator random;
  private final RemovalProbe probe;
  private final CatalogHistory history;
  private final List<String> secrets = new ArrayList<>();
  private @Nullable StreamDefinition lastSeenStream;
  private @Nullable Caller tenantCaller;

  /** Negative, so that it names no message of the {@link History}. */
  private long lastMessageId;

  private int activeCount;
  private int startedDeployCount;
  private int endedDeployCount;
  private boolean isFinished;

  public TenantChurn(Workload workload) {
    this.workload = workload;
    sliceCount = workload.cluster.drawSliceCount();
    environment = workload.environment;
    random = environment.getRandom();
    history = new CatalogHistory(environment);
    probe = new RemovalProbe(workload);
  }

  public void start() {
    for (; activeCount < ADMINISTRATOR_COUNT; activeCount++) {
      scheduleNextStep(workload.createClient());
    }
  }

  /** Returns whether the workload has stopped, and the tenant is removed. */
  public boolean isFinished() {
    return isFinished;
  }

  public void checkAnswers() {
    history.checkAnswers();
  }

  private void scheduleNextStep(Client client) {
    client.scheduleWithin(
        MAX_INTERVAL_MILLIS,
        () -> {
          if (!workload.isStopped()) {
            runRandomStep(client);
          } else if (activeCount == 1 && history.hasOpenCalls()) {
            // The clean-up is not recorded, so no recorded call may overlap it.
            scheduleNextStep(client);
          } else if (--activeCount == 0) {
            deleteClusterSubscriptions(client, SUBSCRIPTIONS);
          }
        });
  }

  /** Nobody consumes these subscriptions, so they would retain the workload's outputs. */
  private void deleteClusterSubscriptions(Client client, List<String> names) {
    if (names.isEmpty()) {
      removeTenant(client);
      return;
    }
    client.callUntilSuccess(
        Routing.CATALOG_GROUP,
        new CreateSubscription(ALL_STREAMS, names.getFirst(), false),
        _ ->
            client.callUntilSuccess(
                Routing.CATALOG_GROUP,
                new DeleteSubscription(ALL_STREAMS, names.getFirst()),
                _ -> deleteClusterSubscriptions(client, names.subList(1, names.size()))));
  }

  private void removeTenant(Client client) {
    client.callUntilSuccess(
        Routing.CATALOG_GROUP,
        new CreateTenant(NAME),
        _ ->
            client.callUntilSuccess(
                Routing.CATALOG_GROUP, new RemoveTenant(NAME), _ -> isFinished = true));
  }

  private void runRandomStep(Client client) {
    boolean usesTenantToken = tenantCaller != null && environment.drawBoolean(0.5);
    Turn turn =
        new Turn(client, usesTenantToken ? requireNonNull(tenantCaller) : new Caller(client, null));
    switch (random.nextInt(10)) {
      case 0, 1 -> runQuery(turn);
      case 2 -> describeStream(turn);
      case 3, 4 -> runSubscriptionStep(turn);
      default -> runChange(turn);
    }
  }

  private void runQuery(Turn turn) {
    QuerySteps steps = createQuerySteps(turn);
    switch (random.nextInt(7)) {
      case 0 -> run(turn, steps.listTenants());
      case 1 -> run(turn, steps.listTokens());
      case 2, 3 -> run(turn, steps.listStreams(NAME, random.nextBoolean()));
      case 4 -> history.checkVersion(turn.owner(), () -> scheduleNextStep(turn.owner()));
      default -> describeStream(turn);
    }
  }

  private void describeStream(Turn turn) {
    run(
        turn,
        createQuerySteps(turn).describeStream(NAME),
        reply -> fillStream(turn.owner(), reply));
  }

  private QuerySteps createQuerySteps(Turn turn) {
    return new QuerySteps(
        NAME, turn.caller().tokenId() == null ? workload.topology.streams() : List.of());
  }

  private void runSubscriptionStep(Turn turn) {
    SubscriptionSteps steps = new SubscriptionSteps(environment.getNowNanos());
    StreamDefinition stream = environment.drawBoolean(0.3) ? null : lastSeenStream;
    String name = environment.drawElement(SUBSCRIPTIONS);
    switch (random.nextInt(5)) {
      case 0, 1 -> run(turn, steps.createSubscription(stream, name, random.nextBoolean()));
      case 2, 3 -> run(turn, steps.deleteSubscription(stream, name));
      default -> run(turn, steps.listSubscriptions(stream));
    }
  }

  private void runChange(Turn turn) {
    CatalogSteps steps = new CatalogSteps(NAME, environment.getNowNanos());
    String module = environment.drawElement(MODULES);
    StreamDefinition stream = lastSeenStream;
    switch (random.nextInt(stream == null ? 21 : 23)) {
      case 0, 1, 2, 3 -> run(turn, steps.createTenant());
      case 4, 5 -> run(turn, steps.setQuota(drawLimit()));
      case 6 ->
          run(turn, steps.setInvalidQuotas(drawLimit(), new Quotas.Limit(drawLimit().kind(), -1)));
      case 7, 8, 9 -> createToken(turn, steps);
      case 10, 11, 12, 13, 14, 15 -> deployModule(turn, steps, module);
      case 16, 17 -> run(turn, steps.rollBackModule(NAME, module));
      case 18 -> deployInvalidModules(turn, steps, module);
      case 19 ->
          run(
              turn,
              steps.removeTenant(),
              _ -> {
                tenantCaller = null;
                probeStream(stream);
              });
      case 20 -> run(turn, steps.removeStream(NAME), _ -> probeStream(stream));
      case 21 -> removeModule(turn, steps, requireNonNull(stream), module);
      default -> revokeToken(turn, steps, requireNonNull(stream));
    }
  }

  /** The value is above the default, so that it refuses nothing, and unlikely to repeat. */
  private Quotas.Limit drawLimit() {
    Quotas.Limit limit = environment.drawElement(Quotas.DEFAULT.toLimits());
    return new Quotas.Limit(limit.kind(), limit.value() + random.nextInt(1, 1_000_000));
  }

  private void createToken(Turn turn, CatalogSteps steps) {
    String secret = TokenSecrets.generateSecret(random);
    secrets.add(secret);
    run(turn, steps.createToken(secret), _ -> authenticateToken(secret));
  }

  /** Later calls may use the token, if a random node accepts it. */
  private void authenticateToken(String secret) {
    NodeProcess process = environment.drawElement(workload.cluster.getMachines()).findProcess();
    if (process != null) {
      var _ =
          process
              .getNode()
              .authenticate(secret)
              .thenAccept(
                  token ->
                      tenantCaller =
                          new Caller(
                              new Client(environment, workload.cluster, token.principal()),
                              CatalogSteps.getTokenId(secret)));
    }
  }

  /**
   * Uses up the tenant's rate of changes if it has a token, so that its next changes are refused.
   */
  private void deployInvalidModules(Turn turn, CatalogSteps steps, String module) {
    Caller caller = tenantCaller;
    if (caller != null) {
      Step<?> costlyStep = steps.deployInvalidModule(NAME, module, COSTLY_MODULE_BYTES);
      for (int index = 0; index < COSTLY_DEPLOY_COUNT; index++) {
        history.runStep(caller, costlyStep, _ -> {}, _ -> {});
      }
    }
    run(turn, steps.deployInvalidModule(NAME, module, 1));
  }

  private void revokeToken(Turn turn, CatalogSteps steps, StreamDefinition stream) {
    if (secrets.isEmpty()) {
      createToken(turn, steps);
    } else {
      String secret = secrets.removeLast();
      run(
          turn,
          steps.revokeToken(secret),
          _ -> {
            tenantCaller = null;
            probe.probeToken(secret, stream.id());
          });
    }
  }

  /** A custom section makes each binary unique. */
  private void deployModule(Turn turn, CatalogSteps steps, String module) {
    byte[] base = VERSION.getWasm();
    byte[] section = new WireWriter().writeString("deploy-" + ++startedDeployCount).toByteArray();
    byte[] wasm =
        new WireWriter()
            .writeRaw(base, 0, base.length)
            .writeByte(0)
            .writeSized(section)
            .toByteArray();
    run(
        turn,
        steps.deployModule(NAME, module, wasm, environment.drawBoolean(0.3), sliceCount),
        _ -> endedDeployCount++,
        failure -> endedDeployCount += failure.code() == ErrorCode.OUTCOME_UNKNOWN ? 0 : 1);
  }

  private void removeModule(Turn turn, CatalogSteps steps, StreamDefinition stream, String module) {
    int deployCount = endedDeployCount;
    run(
        turn,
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
      workload.cluster.getRoutings().onReply(stream);
      sendMessage(client, stream.id());
    }
  }

  private void sendMessage(Client client, int streamId) {
    String key = workload.topology.drawKey(environment);
    int partition = workload.topology.getPartition(streamId, key);
    long sourceId = Sources.getEphemeralId(random.nextLong());
    GuestInput input = GuestInput.draw(environment, --lastMessageId, workload.scenario);
    workload.cluster.getProbeTimes().addMessage(lastMessageId);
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

  private <R extends Record> void run(Turn turn, Step<R> step) {
    run(turn, step, _ -> {});
  }

  private <R extends Record> void run(Turn turn, Step<R> step, Consumer<R> onReply) {
    run(turn, step, onReply, _ -> {});
  }

  private <R extends Record> void run(
      Turn turn, Step<R> step, Consumer<R> onReply, Consumer<Failure> onFailure) {
    history.runStep(
        turn.caller(),
        step,
        onReply.andThen(_ -> scheduleNextStep(turn.owner())),
        onFailure.andThen(_ -> scheduleNextStep(turn.owner())));
  }
}
