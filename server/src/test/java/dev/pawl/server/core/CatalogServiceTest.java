package dev.pawl.server.core;

import static dev.pawl.server.core.TestCluster.assertFails;
import static dev.pawl.server.core.TestCluster.compile;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pawl.protocol.CatalogBackup;
import dev.pawl.protocol.CatalogRequest;
import dev.pawl.protocol.CatalogRequest.AddNodes;
import dev.pawl.protocol.CatalogRequest.CreateSubscription;
import dev.pawl.protocol.CatalogRequest.CreateTenant;
import dev.pawl.protocol.CatalogRequest.CreateToken;
import dev.pawl.protocol.CatalogRequest.DeleteSubscription;
import dev.pawl.protocol.CatalogRequest.DeployModule;
import dev.pawl.protocol.CatalogRequest.Deployment;
import dev.pawl.protocol.CatalogRequest.DescribeStream;
import dev.pawl.protocol.CatalogRequest.DrainNodes;
import dev.pawl.protocol.CatalogRequest.GetCatalogVersion;
import dev.pawl.protocol.CatalogRequest.IssuedToken;
import dev.pawl.protocol.CatalogRequest.ListNodes;
import dev.pawl.protocol.CatalogRequest.ListStreams;
import dev.pawl.protocol.CatalogRequest.ListSubscriptions;
import dev.pawl.protocol.CatalogRequest.ListTenants;
import dev.pawl.protocol.CatalogRequest.ListTokens;
import dev.pawl.protocol.CatalogRequest.RemoveModule;
import dev.pawl.protocol.CatalogRequest.RemoveNodes;
import dev.pawl.protocol.CatalogRequest.RemoveStream;
import dev.pawl.protocol.CatalogRequest.RemoveTenant;
import dev.pawl.protocol.CatalogRequest.RevokeToken;
import dev.pawl.protocol.CatalogRequest.RollBackModule;
import dev.pawl.protocol.CatalogRequest.SetQuotas;
import dev.pawl.protocol.CatalogRequest.Tenant;
import dev.pawl.protocol.CatalogRequest.Token;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.NodeRequest.FindStream;
import dev.pawl.protocol.NodeRequest.GetClusterStatus;
import dev.pawl.protocol.NodeRequest.GetNodeStatus;
import dev.pawl.protocol.NodeRequest.ProceedWithout;
import dev.pawl.protocol.PartitionRequest;
import dev.pawl.protocol.Principal;
import dev.pawl.protocol.Quotas;
import dev.pawl.protocol.Request;
import dev.pawl.protocol.Routing;
import dev.pawl.protocol.StreamDefinition;
import dev.pawl.protocol.StreamOrigin;
import dev.pawl.protocol.frames.Frames;
import dev.pawl.protocol.values.ChangeId;
import dev.pawl.protocol.values.Limits;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class CatalogServiceTest {
  private final TestCluster cluster = TestCluster.createHealthy(3, 12);

  @BeforeEach
  void createTenant() {
    cluster.callCatalog(new CreateTenant("acme"));
  }

  @Test
  void invalidOrOversizedModuleIsRefusedWithTheReason() {
    byte[] wasm =
        compile("(module (import \"wasi\" \"clock\" (func)) (memory (export \"memory\") 1))");
    assertFails(
        ErrorCode.INVALID_MODULE,
        "wasi",
        () -> cluster.callCatalog(new DeployModule("acme", "s", "m", wasm, false)));
    byte[] large = new byte[Limits.MAX_MODULE_BYTES + 1];
    assertFails(
        ErrorCode.TOO_LARGE,
        "limit",
        () -> cluster.callCatalog(new DeployModule("acme", "s", "m", large, false)));
    assertThat(cluster.callCatalog(new ListStreams(null)).streams()).isEmpty();
  }

  @Test
  void everyNodeSeesTheHoldBeforeTheNewVersion() {
    cluster.callCatalog(createDeploy("s"));
    int leaderId = cluster.getCatalogLeaderId();

    var replacement = cluster.submit(leaderId, Principal.OPERATOR, createDeploy("s"));
    cluster.events.runUntil(
        () -> IntStream.rangeClosed(1, 3).allMatch(nodeId -> getStream(nodeId).isHeld()), 1_000);

    assertThat(getStream(leaderId).modules().getFirst().versions()).hasSize(1);
    assertThat(cluster.await(replacement).module().versions()).hasSize(2);
    assertThat(cluster.callCatalog(new DescribeStream("acme", "s")).isHeld()).isFalse();
  }

  /** Each request has one attempt, so a retry cannot hide that one kind starves the other. */
  @Test
  void checkedRemovalsAndCreationsOfStreamsTakeTurns() {
    List<String> streams = IntStream.range(0, 20).mapToObj(index -> "s" + index).toList();
    streams.forEach(stream -> cluster.callCatalog(createDeploy(stream)));
    int leaderId = cluster.getCatalogLeaderId();
    List<CatalogRequest<?>> requests = new ArrayList<>();
    for (String stream : streams) {
      requests.add(new RemoveStream("acme", stream, true, true));
      requests.add(createDeploy("new-" + stream));
    }
    List<ChangeId> changeIds = requests.stream().map(_ -> cluster.beginChange()).toList();

    List<CompletableFuture<?>> replies = new ArrayList<>();
    for (int index = 0; index < requests.size(); index++) {
      replies.add(
          cluster.submitChange(
              leaderId, Principal.OPERATOR, requests.get(index), changeIds.get(index)));
      cluster.events.runFor(1);
    }
    replies.forEach(cluster::await);

    assertThat(cluster.callCatalog(new ListStreams(null)).streams())
        .hasSameSizeAs(streams)
        .allMatch(stream -> stream.name().startsWith("new-"));
  }

  @Test
  void concurrentChangesShareARoundAndARetryChangesNothing() {
    List<String> streams = IntStream.range(0, 20).mapToObj(index -> "s" + index).toList();
    streams.forEach(stream -> cluster.callCatalog(createDeploy(stream)));
    int leaderId = cluster.getCatalogLeaderId();
    long revisionBefore = cluster.findProcess(leaderId).node.findDefinitions().getRevision();
    List<DeployModule> requests = streams.stream().map(this::createDeploy).toList();
    List<ChangeId> changeIds = streams.stream().map(_ -> cluster.beginChange()).toList();

    var replies =
        IntStream.range(0, 2 * streams.size())
            .map(index -> index % streams.size())
            .mapToObj(
                index ->
                    cluster.submitChange(
                        leaderId, Principal.OPERATOR, requests.get(index), changeIds.get(index)))
            .toList();

    assertThat(replies).allMatch(reply -> cluster.await(reply).module().versions().size() == 2);
    // A round of its own would cost each change three revisions.
    assertThat(cluster.findProcess(leaderId).node.findDefinitions().getRevision() - revisionBefore)
        .isLessThan(2L * streams.size());
  }

  /** The last deploy would need no counts, if the one before it were not in the same round. */
  @Test
  void deployChecksTheLayoutsAfterAnEarlierDeployOfItsRound() {
    cluster.callCatalog(createScriptDeploy(""));
    int streamId = cluster.callCatalog(new DescribeStream("acme", "s")).id();
    int leaderId = cluster.getCatalogLeaderId();
    int partition =
        cluster
            .findProcess(leaderId)
            .node
            .findDefinitions()
            .getStreamRouting(streamId)
            .getPartition("k");
    var state = new PartitionRequest.InstanceState("k", "{\"a\":1}".getBytes(UTF_8));
    int ownerId = cluster.waitUntilHealthy().leaderIdsByGroup().get(partition);
    var put = new PartitionRequest.PutInstances(streamId, "m", List.of(state), null);
    ChangeId putId =
        cluster.callPartition(ownerId, partition, new PartitionRequest.BeginPartitionChange());
    cluster.await(
        cluster.submitFrame(
            ownerId, Principal.OPERATOR, Frames.encodeChange(1, partition, put, putId)));
    List<DeployModule> requests =
        List.of(
            createScriptDeploy("// The first build."),
            createScriptDeploy("export const stateVersion = 2; export function onUpgrade() {}"),
            createScriptDeploy("// The next build."));
    List<ChangeId> changeIds = requests.stream().map(_ -> cluster.beginChange()).toList();

    // A silent node keeps the first deploy's round open, while the others join the next in order.
    cluster.cutLink(leaderId, leaderId % 3 + 1);
    List<CompletableFuture<Deployment>> replies = new ArrayList<>();
    for (int index = 0; index < requests.size(); index++) {
      replies.add(
          cluster.submitChange(
              leaderId, Principal.OPERATOR, requests.get(index), changeIds.get(index)));
      cluster.events.runFor(50);
    }
    assertThat(replies).noneMatch(CompletableFuture::isDone);
    cluster.heal();

    assertThat(cluster.await(replies.get(1)).isChanged()).isTrue();
    assertThatThrownBy(() -> cluster.await(replies.get(2))).hasMessageContaining("1 with layout 1");
  }

  private static DeployModule createScriptDeploy(String exports) {
    return new DeployModule(
        "acme", "s", "m", ("export function onMessage() {} " + exports).getBytes(UTF_8), false);
  }

  @Test
  void floodOfChangesIsRefusedOnlyForItsTenantAndNeverBlocksARevocation() {
    Principal acme = createAdministrator("acme");
    Principal other = createAdministrator("other");
    int leaderId = cluster.getCatalogLeaderId();
    Token issued = cluster.await(cluster.submit(leaderId, acme, createToken("acme")));

    assertFails(
        ErrorCode.QUOTA_EXCEEDED,
        "catalog changes per second",
        () ->
            IntStream.range(0, 300)
                .forEach(_ -> cluster.await(cluster.submit(leaderId, acme, createToken("acme")))));

    assertFails(
        ErrorCode.QUOTA_EXCEEDED,
        "catalog changes per second",
        () -> cluster.await(cluster.submit(leaderId, acme, createDeploy("s"))));
    assertThat(cluster.await(cluster.submit(leaderId, acme, new ListStreams("acme"))).streams())
        .isEmpty();
    cluster.await(cluster.submit(leaderId, acme, new RevokeToken(issued.id())));
    cluster.await(cluster.submit(leaderId, other, createToken("other")));
    cluster.callCatalog(createToken("acme"));
    cluster.events.runFor(1_000);
    assertThat(cluster.await(cluster.submit(leaderId, acme, createDeploy("s"))).module().versions())
        .hasSize(1);
  }

  private CreateToken createToken(String tenant) {
    return cluster.createTokenRequest(tenant, Principal.Role.SEND);
  }

  private Principal createAdministrator(String tenant) {
    return new Principal(cluster.callCatalog(new CreateTenant(tenant)).id(), Principal.Role.ADMIN);
  }

  @Test
  void newLeaderAbortsAnUnfinishedRound() {
    cluster.callCatalog(createDeploy("s"));
    int leaderId = cluster.getCatalogLeaderId();
    int followerId = leaderId % 3 + 1;
    DeployModule replacement = createDeploy("s");
    var _ = cluster.submit(leaderId, Principal.OPERATOR, replacement);
    cluster.events.runUntil(() -> getStream(followerId).isHeld(), 1_000);

    cluster.kill(leaderId);
    cluster.events.runUntil(() -> !getStream(followerId).isHeld(), 10_000);

    assertThat(getStream(followerId).modules().getFirst().versions()).hasSize(1);
    assertThat(cluster.callCatalog(replacement).module().versions()).hasSize(2);
  }

  @Test
  void restoreIsDiscardedOnceItsCommandIsSilent() {
    var tenant = new CatalogBackup.SavedTenant(1, "restored", Quotas.DEFAULT, List.of());
    var origin = new StreamOrigin(1, 1, 0, 1, 2, List.of());
    var ids =
        cluster.callCatalog(new CatalogRequest.BeginRestore(List.of(tenant), List.of(origin)));
    int id = ids.firstTenantId();
    var stream =
        new StreamDefinition(
            ids.firstStreamIds().getFirst(), id, "restored", "s", false, List.of(), List.of());
    cluster.callCatalog(
        new CatalogRequest.RestoreObjects(id, List.of(), List.of(stream), List.of()));
    Node node = cluster.findProcess(1).node;
    var renewal = new CatalogRequest.RestoreObjects(id, List.of(), List.of(), List.of());
    for (int count = 0; count < 3; count++) {
      cluster.events.runFor(40_000);
      cluster.callCatalog(renewal);
    }

    assertThat(node.findDefinitions().findStream(stream.id())).isNotNull();

    cluster.events.runFor(62_000);

    assertThat(node.findDefinitions().findStream(stream.id())).isNull();
    assertThat(cluster.callCatalog(new CatalogRequest.ExportCatalog()).restoringTenants())
        .containsExactly("restored");
    assertFails(
        ErrorCode.NOT_FOUND,
        "discarded",
        () -> cluster.callCatalog(new CatalogRequest.FinishRestore(id, null)));
  }

  @Test
  void restoreOfACommandWithoutRenewalsMayTakeMinutes() {
    var tenant = new CatalogBackup.SavedTenant(1, "restored", Quotas.DEFAULT, List.of());
    var ids =
        cluster.callCatalog(new CatalogRequest.BeginRestore(List.of(tenant), List.of(), false, 0));

    cluster.events.runFor(120_000);

    cluster.callCatalog(new CatalogRequest.FinishRestore(ids.firstTenantId(), null));
    assertThat(cluster.callCatalog(new CatalogRequest.ExportCatalog()).tenants())
        .anyMatch(saved -> saved.name().equals("restored"));
  }

  @Test
  void restoreOfACommandWithoutRenewalsMayTakeMinutesAfterAFailover() {
    var tenant = new CatalogBackup.SavedTenant(1, "restored", Quotas.DEFAULT, List.of());
    var ids =
        cluster.callCatalog(new CatalogRequest.BeginRestore(List.of(tenant), List.of(), false, 0));

    cluster.kill(cluster.getCatalogLeaderId());
    cluster.events.runFor(120_000);

    cluster.callCatalog(new CatalogRequest.FinishRestore(ids.firstTenantId(), null));
    assertThat(cluster.callCatalog(new CatalogRequest.ExportCatalog()).tenants())
        .anyMatch(saved -> saved.name().equals("restored"));
  }

  @Test
  void unavailablePartitionAbortsAReplacementAndLeavesARemovalUnconfirmed() {
    TestCluster large = TestCluster.createHealthy(5, 30);
    large.callCatalog(new CreateTenant("acme"));
    large.callCatalog(createDeploy("s"));
    large.kill(4);
    large.kill(5);

    assertFails(
        ErrorCode.UNAVAILABLE, "nothing was changed", () -> large.callCatalog(createDeploy("s")));

    StreamDefinition stream = large.callCatalog(new DescribeStream("acme", "s"));
    assertThat(stream.isHeld()).isFalse();
    assertThat(stream.modules().getFirst().versions()).hasSize(1);
    assertFails(
        ErrorCode.OUTCOME_UNKNOWN,
        "did not answer",
        () -> large.callCatalog(createDeploy("new-stream")));
    assertFails(
        ErrorCode.OUTCOME_UNKNOWN,
        "did not answer",
        () -> large.callCatalog(new CreateSubscription(stream.id(), "audit", false)));
    assertFails(
        ErrorCode.OUTCOME_UNKNOWN,
        "did not answer",
        () -> large.callCatalog(new RemoveStream("acme", "s")));
    assertThat(large.callCatalog(new ListStreams("acme")).streams())
        .extracting(StreamDefinition::name)
        .containsExactly("new-stream");
  }

  @Test
  void tokenWorksAtOnceOnEveryNodeUntilItIsRevoked() {
    int leaderId = cluster.getCatalogLeaderId();
    int followerId = leaderId % 3 + 1;
    cluster.kill(followerId);
    CreateToken request = createToken("acme");
    IssuedToken issued = new IssuedToken(cluster.callCatalog(request), request.secret());
    cluster.start(followerId);
    TestProcess follower = cluster.findProcess(followerId);

    Authentication authentication = cluster.await(follower.node.authenticate(issued.secret()));
    assertThat(authentication.principal().role()).isEqualTo(Principal.Role.SEND);
    assertThat(follower.node.isValid(authentication)).isTrue();

    cluster.callCatalog(new RevokeToken(issued.token().id()));
    cluster.events.runUntil(() -> follower.revocationCount > 0, 1_000);
    assertThat(follower.node.isValid(authentication)).isFalse();
    for (String token : List.of(issued.secret(), "", "wrong")) {
      assertFails(
          ErrorCode.UNAUTHENTICATED,
          "unknown",
          () -> cluster.await(follower.node.authenticate(token)));
    }
    assertThat(cluster.await(follower.node.authenticate(TestCluster.OPERATOR_TOKEN)).principal())
        .isEqualTo(Principal.OPERATOR);
  }

  @Test
  void tenantTokenCannotTellAnotherTenantFromAMissingOne() {
    Principal outsider =
        new Principal(cluster.callCatalog(new CreateTenant("other")).id(), Principal.Role.ADMIN);
    cluster.callCatalog(createDeploy("s"));
    int streamId = cluster.callCatalog(new DescribeStream("acme", "s")).id();
    String tokenId = cluster.callCatalog(createToken("acme")).id();
    cluster.callCatalog(createToken(null));
    List<Request<?>> requests =
        List.of(
            new CreateTenant("acme"),
            new RemoveTenant("acme"),
            new SetQuotas("acme", Quotas.DEFAULT.toLimits()),
            new SetQuotas("other", Quotas.DEFAULT.toLimits()),
            createToken("acme"),
            createToken(null),
            new RevokeToken(tokenId),
            new ListTokens("acme"),
            createDeploy("s"),
            new RollBackModule("acme", "s", "m", 1),
            new RemoveModule("acme", "s", "m"),
            new RemoveStream("acme", "s"),
            new DescribeStream("acme", "s"),
            new FindStream("acme", "s"),
            new ListStreams("acme"),
            new CreateSubscription(streamId, "x", false),
            new CreateSubscription(PartitionRequest.ALL_STREAMS, "x", false),
            new DeleteSubscription(streamId, "default"),
            new ListSubscriptions(streamId),
            new ListSubscriptions(PartitionRequest.ALL_STREAMS),
            new AddNodes(List.of(TestCluster.getSpec(9))),
            new DrainNodes(List.of(1), false),
            new RemoveNodes(List.of(1)),
            new ListNodes(),
            new GetCatalogVersion(),
            new GetNodeStatus(),
            new GetClusterStatus(),
            new ProceedWithout(1, false),
            TestCluster.createInit(1, 1));
    int leaderId = cluster.getCatalogLeaderId();
    assertThat(cluster.await(cluster.submit(leaderId, outsider, new ListTenants())).tenants())
        .extracting(Tenant::name)
        .containsExactly("other");
    assertThat(cluster.await(cluster.submit(leaderId, outsider, new ListStreams(null))).streams())
        .isEmpty();
    assertThat(cluster.await(cluster.submit(leaderId, outsider, new ListTokens(null))).tokens())
        .isEmpty();

    List<Failure> whileExisting =
        requests.stream().map(request -> getFailure(leaderId, outsider, request)).toList();
    cluster.callCatalog(new RemoveTenant("acme"));
    List<Failure> whileMissing =
        requests.stream().map(request -> getFailure(leaderId, outsider, request)).toList();

    assertThat(whileExisting)
        .isEqualTo(whileMissing)
        .extracting(Failure::code)
        .containsOnly(ErrorCode.PERMISSION_DENIED, ErrorCode.NOT_FOUND);
  }

  @Test
  void malformedRequestGetsAFailure() {
    byte[] call = Frames.encodeCall(7, Routing.CATALOG_GROUP, new ListStreams("truncated"));

    byte[] answer =
        cluster.await(
            cluster.submitFrame(1, Principal.OPERATOR, Arrays.copyOf(call, call.length - 1)));

    assertThat(Frames.decodeFailure(answer).code()).isEqualTo(ErrorCode.INVALID_ARGUMENT);
  }

  @Test
  void wipedNodeRebuildsTheCatalogOfManyTenants() {
    int leaderId = cluster.getCatalogLeaderId();
    byte[] wasm = createDeploy("s").wasm();
    for (int index = 0; index < 3_000; index++) {
      cluster.callNode(leaderId, new CreateTenant("t" + index));
      cluster.callNode(leaderId, new DeployModule("t" + index, "s", "m", wasm, false));
    }
    cluster.events.runFor(20_000);
    int followerId = leaderId % 3 + 1;

    cluster.wipe(followerId);
    cluster.start(followerId);

    cluster.waitUntilHealthy();
    assertThat(cluster.callNode(followerId, new FindStream("t2999", "s")).id()).isEqualTo(3_000);
  }

  private Failure getFailure(int nodeId, Principal principal, Request<?> request) {
    byte[] frame =
        request.isChange()
            ? Frames.encodeChange(1, Routing.CATALOG_GROUP, request, cluster.beginChange())
            : Frames.encodeCall(1, Routing.CATALOG_GROUP, request);
    byte[] answer = cluster.await(cluster.submitFrame(nodeId, principal, frame));
    assertThat(Frames.getType(answer)).as("the answer to %s", request).isEqualTo(Frames.FAILURE);
    return Frames.decodeFailure(answer);
  }

  /** Returns the first stream, as a node's copy of the catalog has it. */
  private StreamDefinition getStream(int nodeId) {
    return cluster.findProcess(nodeId).node.findDefinitions().findStream(1);
  }

  private DeployModule createDeploy(String stream) {
    return cluster.createDeploy(stream, false);
  }
}
