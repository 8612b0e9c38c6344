package dev.pawl.server;

import static dev.pawl.server.TenantFixture.KEY;
import static dev.pawl.server.TenantFixture.MODULE;
import static dev.pawl.server.TenantFixture.SOURCE;
import static dev.pawl.server.TenantFixture.STREAM;
import static dev.pawl.server.TenantFixture.SUBSCRIPTION;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.client.Admin;
import dev.pawl.client.ClientOptions;
import dev.pawl.client.Cursor;
import dev.pawl.client.PawlClient;
import dev.pawl.client.Producer;
import dev.pawl.protocol.CatalogRequest;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Operation;
import dev.pawl.protocol.PartitionRequest;
import dev.pawl.protocol.PartitionRequest.Change;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.Principal.Role;
import dev.pawl.protocol.Quotas;
import dev.pawl.protocol.Request;
import dev.pawl.protocol.Routing;
import dev.pawl.protocol.Subscription;
import dev.pawl.protocol.values.ConnectorBinding.SinkName;
import dev.pawl.protocol.values.ConnectorBinding.SourceStart;
import dev.pawl.server.RequestProxy.Action;
import dev.pawl.server.local.LocalCluster;
import dev.pawl.server.local.LocalClusterSpec;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Runs every administrative command while each of its requests in turn is delayed or fails. */
@Timeout(120)
@Tag("slow")
class CommandTargetTest {
  /** Prepares a tenant, and returns the command for a client that goes through the proxy. */
  interface Command {
    Consumer<PawlClient> prepare(TenantFixture tenant);
  }

  /** {@code lookupCount} is the number of requests that the command needs to resolve its target. */
  record Scenario(
      String name, int lookupCount, Consumer<TenantFixture> replaceTarget, Command command) {
    @Override
    public String toString() {
      return name;
    }
  }

  private static final byte[] OTHER_WASM = TenantFixture.compileModule("(func) (func)");
  private static final AtomicInteger TENANT_COUNT = new AtomicInteger();

  private static LocalCluster cluster;
  private static RequestProxy proxy;
  private static PawlClient directClient;
  private static PawlClient proxiedClient;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster =
        LocalCluster.startTemporary(
            LocalClusterSpec.ofNodes(1).withSmallFootprint().withPartitionCount(2));
    ClientOptions options = cluster.getClientOptions();
    proxy = new RequestProxy(options.addresses().getFirst());
    directClient = cluster.connect();
    proxiedClient =
        PawlClient.connect(ClientOptions.of(List.of(proxy.getAddress()), options.token()));
  }

  @AfterAll
  static void stopCluster() throws IOException {
    proxiedClient.close();
    directClient.close();
    proxy.close();
    cluster.close();
  }

  static List<Scenario> listScenarios() {
    Consumer<TenantFixture> replaceRollout =
        tenant -> {
          tenant.replaceModule();
          tenant.startRollout();
        };
    BiConsumer<Admin, String> deploy =
        (admin, tenant) -> admin.deployModule(tenant, STREAM, MODULE, OTHER_WASM, true);
    return List.of(
        createScenario(
            "remove tenant",
            TenantFixture::replaceTenant,
            (admin, tenant) -> admin.removeTenant(tenant, /* discardsUnread= */ true)),
        createScenario("accept loss", TenantFixture::replaceTenant, Admin::acceptLoss),
        createScenario("resume tokens", TenantFixture::replaceTenant, Admin::resumeTokens),
        createScenario(
            "set quota",
            TenantFixture::replaceTenant,
            (admin, tenant) -> setQuota(admin, tenant, Quotas.Kind.TIMER_COUNT, 7)),
        createScenario(
            "create token",
            TenantFixture::replaceTenant,
            (admin, tenant) -> admin.createToken(tenant, Role.READ)),
        new Scenario(
            "revoke token",
            0,
            tenant -> {
              tenant.replaceTenant();
              tenant.admin.createToken(tenant.name, Role.READ);
            },
            tenant -> {
              String tokenId = tenant.admin.createToken(tenant.name, Role.READ).token().id();
              return client -> client.getAdmin().revokeToken(tokenId);
            }),
        createScenario(
            "remove stream",
            TenantFixture::replaceStream,
            (admin, tenant) ->
                admin.removeStream(tenant, STREAM, false, /* discardsUnread= */ true)),
        createScenario("deploy to a replaced module", TenantFixture::replaceModule, deploy),
        createScenario("deploy to a removed module", TenantFixture::removeModule, deploy),
        createScenario("deploy to a removed stream", TenantFixture::removeStream, deploy),
        createScenario(
            "set config",
            TenantFixture::replaceModule,
            (admin, tenant) -> admin.setModuleConfig(tenant, STREAM, MODULE, new byte[1])),
        createScenario(
            "remove module",
            TenantFixture::replaceModule,
            (admin, tenant) -> admin.removeModule(tenant, STREAM, MODULE)),
        new Scenario(
            "roll back",
            1,
            replaceRollout,
            runDuringRollout((admin, tenant) -> admin.rollBackModule(tenant, STREAM, MODULE, 0))),
        new Scenario(
            "roll back beside a deploy",
            2,
            tenant -> {
              tenant.admin.promoteRollout(tenant.name, STREAM, MODULE, 100);
              tenant.admin.setModuleConfig(tenant.name, STREAM, MODULE, new byte[7]);
            },
            runDuringRollout((admin, tenant) -> admin.rollBackModule(tenant, STREAM, MODULE, 0))),
        new Scenario(
            "promote",
            1,
            replaceRollout,
            runDuringRollout((admin, tenant) -> admin.promoteRollout(tenant, STREAM, MODULE, 100))),
        new Scenario(
            "abort",
            1,
            replaceRollout,
            runDuringRollout((admin, tenant) -> admin.abortRollout(tenant, STREAM, MODULE))),
        createScenario(
            "delete instance of a replaced module",
            TenantFixture::replaceModule,
            changeInstance(Change.DELETE)),
        createScenario(
            "evict instance", TenantFixture::replaceModule, changeInstance(Change.EVICT)),
        new Scenario(
            "delete instance",
            2,
            TenantFixture::replaceInstance,
            runByName(changeInstance(Change.DELETE))),
        new Scenario(
            "reset instance",
            2,
            TenantFixture::replaceInstance,
            runByName(changeInstance(Change.RESET))),
        createScenario(
            "put",
            TenantFixture::replaceModule,
            (admin, tenant) -> admin.putInstance(tenant, STREAM, MODULE, KEY, new byte[9], null)),
        createScenario(
            "migrate",
            TenantFixture::replaceModule,
            (admin, tenant) -> admin.migrateInstances(tenant, STREAM, MODULE)),
        createScenario(
            "evict all",
            TenantFixture::replaceModule,
            (admin, tenant) -> admin.evictInstances(tenant, STREAM, MODULE)),
        createScenario(
            "rebuild",
            TenantFixture::replaceModule,
            (admin, tenant) -> admin.rebuildInstance(tenant, STREAM, MODULE, KEY, false)),
        createScenario(
            "rebuild all",
            TenantFixture::replaceModule,
            (admin, tenant) -> admin.rebuildInstances(tenant, STREAM, MODULE, false, _ -> {})),
        createScenario(
            "erase key",
            TenantFixture::replaceStream,
            (admin, tenant) -> admin.eraseKey(tenant, STREAM, KEY)),
        new Scenario(
            "discard dead letter",
            0,
            TenantFixture::replaceStream,
            tenant -> {
              String id =
                  tenant
                      .admin
                      .listDeadLetters(tenant.name, STREAM, null)
                      .deadLetters()
                      .getFirst()
                      .getId();
              return client -> client.getAdmin().discardDeadLetter(tenant.name, STREAM, id);
            }),
        new Scenario(
            "delete subscription",
            1,
            TenantFixture::replaceSubscriptions,
            tenant ->
                client -> client.getAdmin().deleteSubscription(tenant.streamId, SUBSCRIPTION)),
        new Scenario(
            "replace default subscription",
            1,
            TenantFixture::replaceSubscriptions,
            tenant ->
                client -> client.getAdmin().createSubscription(tenant.streamId, "other", true)),
        new Scenario(
            "set webhook",
            1,
            TenantFixture::replaceSubscriptions,
            tenant ->
                client ->
                    client
                        .getAdmin()
                        .setWebhook(
                            tenant.streamId, SUBSCRIPTION, "http://a.invalid", false, false)),
        new Scenario(
            "commit", 0, TenantFixture::replaceSubscriptions, commitCursorOf(SUBSCRIPTION)),
        new Scenario(
            "commit a cursor of no subscription",
            1,
            TenantFixture::replaceSubscriptions,
            commitCursorOf(null)),
        new Scenario(
            "delete source",
            4,
            TenantFixture::replaceSource,
            runByName((admin, tenant) -> admin.deleteSource(tenant, STREAM, SOURCE))),
        new Scenario("open source", 0, TenantFixture::replaceStream, tenant -> tenant::openSource),
        new Scenario(
            "open source group",
            0,
            TenantFixture::replaceStream,
            runProducer(
                (producer, streamId) ->
                    PawlClient.await(producer.openSourceGroup(streamId, SOURCE)))),
        new Scenario(
            "record completion",
            1,
            TenantFixture::replaceStream,
            runByName(
                (admin, tenant) ->
                    admin
                        .withIdempotencyKey("key", tenant)
                        .applyOnce(tenant, STREAM, new byte[0], true, () -> true))),
        new Scenario(
            "bind connectors",
            0,
            TenantFixture::replaceStream,
            tenant -> {
              int streamId = tenant.streamId;
              List<CatalogRequest<?>> requests =
                  List.of(
                      new CatalogRequest.ResolveRoute(tenant.name, STREAM, SOURCE, true),
                      new CatalogRequest.SetSourceStart(
                          new SourceStart(streamId, SOURCE, 1, true, 0, false)),
                      new CatalogRequest.RegisterSink(
                          new SinkName(streamId, SUBSCRIPTION, "sink", 0)));
              return client ->
                  requests.forEach(
                      request -> PawlClient.await(client.call(Routing.CATALOG_GROUP, request)));
            }),
        new Scenario(
            "claim idempotency key",
            0,
            TenantFixture::replaceStream,
            runProducer(
                (producer, streamId) ->
                    producer.sendIdempotent(streamId, "key", List.of()).join())));
  }

  /** A cluster-wide operation that names no tenant takes only ids, which are never reused. */
  @Test
  void scenariosCoverEveryOperationWithAnEffect() {
    Set<Class<?>> sentTypes = ConcurrentHashMap.newKeySet();
    for (Scenario scenario : listScenarios()) {
      runCommand(
          scenario.command().prepare(createTenant()),
          request -> {
            sentTypes.add(request.getClass());
            return Action.FORWARD;
          });
    }

    assertThat(sentTypes)
        .containsAll(
            Stream.<Class<?>>of(CatalogRequest.class, PartitionRequest.class)
                .flatMap(type -> Stream.of(type.getPermittedSubclasses()))
                .filter(
                    type -> type.getAnnotation(Operation.class).effect() != Operation.Effect.NONE)
                .filter(
                    type ->
                        !type.getAnnotation(Operation.class).isClusterWide()
                            || CatalogRequest.TenantChange.class.isAssignableFrom(type))
                .toList());
  }

  @ParameterizedTest
  @MethodSource("listScenarios")
  void delayedRequestLeavesAReplacementUnchanged(Scenario scenario) {
    int index = scenario.lookupCount();
    while (checkDelayedRequest(scenario, index)) {
      index++;
    }
    assertThat(index).isGreaterThan(scenario.lookupCount());
  }

  @ParameterizedTest
  @MethodSource("listScenarios")
  void definiteErrorHadNoEffect(Scenario scenario) {
    for (Action action : List.of(Action.REFUSE, Action.LOSE_ANSWER)) {
      int index = 0;
      while (checkFailedRequest(scenario, index, action)) {
        index++;
      }
      assertThat(index).isPositive();
    }
  }

  @Test
  void delayedDeletionAtAQuotaLeavesALaterLifetimeUnchanged() {
    byte[] upgrade =
        TenantFixture.compileModule(
            "(func (export \"state_version\") (result i32) (i32.const 2)) (func (export \"on_upgrade\") (param i32))");
    Scenario scenario =
        new Scenario(
            "delete unconverted instance",
            2,
            tenant -> {
              setQuota(tenant.admin, tenant.name, Quotas.Kind.BACKLOG_BYTES, 1 << 20);
              tenant.replaceInstance();
            },
            tenant -> {
              tenant.admin.deployModule(tenant.name, STREAM, MODULE, upgrade, false);
              setQuota(tenant.admin, tenant.name, Quotas.Kind.BACKLOG_BYTES, 1);
              return runByName(changeInstance(Change.DELETE)).prepare(tenant);
            });

    assertThat(checkDelayedRequest(scenario, 2)).isTrue();
    assertThat(runCommand(scenario.command().prepare(createTenant()), _ -> Action.FORWARD))
        .isNull();
  }

  @Test
  void concurrentDeletionsKeepTheLastSubscriptionOfUnreadOutputs() {
    TenantFixture tenant = createTenant();
    ErrorCode code =
        runCommand(
            client -> client.getAdmin().deleteSubscription(tenant.streamId, SUBSCRIPTION),
            request -> {
              if (request.isChange()) {
                tenant.admin.deleteSubscription(tenant.streamId, Subscription.DEFAULT_NAME);
              }
              return Action.FORWARD;
            });

    assertThat(code).isEqualTo(ErrorCode.CONFIRMATION_REQUIRED);
    tenant.admin.commitCursor(tenant.streamId, SUBSCRIPTION, tenant.readOutputs(SUBSCRIPTION));
    tenant.admin.deleteSubscription(tenant.streamId, SUBSCRIPTION);
    assertThat(tenant.admin.listSubscriptions(tenant.streamId)).isEmpty();
  }

  @Test
  void removalOfAStreamDiscardsItsForwardedMessagesOnlyIfConfirmed() {
    TenantFixture tenant = createTenant();
    tenant.admin.deployModule(tenant.name, "next", MODULE, OTHER_WASM, false);
    tenant.admin.removeModule(tenant.name, "next", MODULE);
    ErrorCode code =
        runCommand(
            client ->
                client
                    .getAdmin()
                    .removeStream(tenant.name, STREAM, false, /* discardsUnread= */ true),
            request -> {
              if (request.isChange()) {
                tenant.sendMessage(KEY, 2);
              }
              return Action.FORWARD;
            });

    assertThat(code).isEqualTo(ErrorCode.CONFIRMATION_REQUIRED);
    tenant.sendMessage(KEY, 0);
    tenant.admin.deployModule(tenant.name, "idle", MODULE, OTHER_WASM, false);
    tenant.admin.removeStream(tenant.name, "idle", false, /* discardsUnread= */ true);
    tenant.admin.removeStream(
        tenant.name, STREAM, /* discardsForwarded= */ true, /* discardsUnread= */ true);
    assertThat(tenant.admin.listStreams(tenant.name)).hasSize(1);
  }

  @Test
  void cursorOfAnotherSubscriptionCanBeCommitted() {
    TenantFixture tenant = createTenant();
    tenant.admin.commitCursor(
        tenant.streamId, SUBSCRIPTION, tenant.readOutputs(Subscription.DEFAULT_NAME));

    assertThat(tenant.admin.describeSubscriptions(tenant.streamId))
        .map(status -> status.lag().pendingCount())
        .containsExactly(2L, 0L);
  }

  /** Returns false if the command has no request with this index. */
  private static boolean checkDelayedRequest(Scenario scenario, int delayedIndex) {
    TenantFixture tenant = createTenant();
    AtomicInteger requestCount = new AtomicInteger();
    FutureTask<List<Object>> replacement =
        new FutureTask<>(
            () -> {
              scenario.replaceTarget().accept(tenant);
              return tenant.describeObjects();
            });
    runCommand(
        scenario.command().prepare(tenant),
        request -> {
          // Only a lookup that has timed out sends a CheckStream.
          if (!(request instanceof PartitionRequest.CheckStream)
              && requestCount.getAndIncrement() == delayedIndex) {
            replacement.run();
          }
          return Action.FORWARD;
        });
    if (replacement.isDone()) {
      assertThat(replacement)
          .as("request %d was delayed", delayedIndex)
          .succeedsWithin(Duration.ZERO)
          .isEqualTo(tenant.describeObjects());
    }
    return requestCount.get() > delayedIndex;
  }

  /** Fails a request that has an effect. After a lost answer, every further request is refused. */
  private static boolean checkFailedRequest(Scenario scenario, int failedIndex, Action action) {
    TenantFixture tenant = createTenant();
    Consumer<PawlClient> command = scenario.command().prepare(tenant);
    List<Object> expected = tenant.describeObjects();
    AtomicInteger requestCount = new AtomicInteger();
    ErrorCode code =
        runCommand(
            command,
            request -> {
              if (request.getOperation().effect() == Operation.Effect.NONE) {
                return Action.FORWARD;
              }
              int index = requestCount.getAndIncrement();
              if (index == failedIndex) {
                return action;
              }
              return index > failedIndex && action == Action.LOSE_ANSWER
                  ? Action.REFUSE
                  : Action.FORWARD;
            });
    if (code != null && code != ErrorCode.OUTCOME_UNKNOWN) {
      assertThat(tenant.describeObjects())
          .as("%s after %s of request %d", code, action, failedIndex)
          .isEqualTo(expected);
    }
    return requestCount.get() > failedIndex;
  }

  /** Returns the code of the command's error, or null. */
  private static ErrorCode runCommand(
      Consumer<PawlClient> command, Function<Request<?>, Action> interceptor) {
    proxy.interceptor = interceptor;
    try {
      command.accept(proxiedClient);
      return null;
    } catch (PawlException e) {
      return e.getCode();
    }
  }

  private static TenantFixture createTenant() {
    return new TenantFixture(directClient, "tenant-" + TENANT_COUNT.incrementAndGet());
  }

  private static Scenario createScenario(
      String name, Consumer<TenantFixture> replaceTarget, BiConsumer<Admin, String> command) {
    return new Scenario(name, 1, replaceTarget, runByName(command));
  }

  private static Command runByName(BiConsumer<Admin, String> command) {
    return tenant -> client -> command.accept(client.getAdmin(), tenant.name);
  }

  private static Command runDuringRollout(BiConsumer<Admin, String> command) {
    return tenant -> {
      tenant.startRollout();
      return runByName(command).prepare(tenant);
    };
  }

  private static Command runProducer(BiConsumer<Producer, Integer> command) {
    return tenant ->
        client -> {
          try (Producer producer = client.createProducer()) {
            command.accept(producer, tenant.streamId);
          }
        };
  }

  private static Command commitCursorOf(String readSubscription) {
    return tenant -> {
      Cursor cursor = tenant.readOutputs(readSubscription);
      return client ->
          client
              .getAdmin()
              .commitCursor(tenant.streamId, SUBSCRIPTION, Cursor.parse(cursor.encode()));
    };
  }

  private static BiConsumer<Admin, String> changeInstance(Change change) {
    return (admin, tenant) -> admin.changeInstance(tenant, STREAM, MODULE, KEY, change, null);
  }

  private static void setQuota(Admin admin, String tenant, Quotas.Kind kind, long value) {
    admin.changeQuotas(tenant, List.of(new Quotas.Limit(kind, value)));
  }
}
