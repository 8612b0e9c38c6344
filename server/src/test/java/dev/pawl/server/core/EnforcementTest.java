package dev.pawl.server.core;

import static dev.pawl.server.core.TestCluster.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.control.catalog.Catalog;
import dev.pawl.control.catalog.CatalogPages;
import dev.pawl.protocol.CatalogRequest.AddNodes;
import dev.pawl.protocol.CatalogRequest.BeginCatalogChange;
import dev.pawl.protocol.CatalogRequest.CreateTenant;
import dev.pawl.protocol.CatalogRequest.CreateToken;
import dev.pawl.protocol.CatalogRequest.DescribeStream;
import dev.pawl.protocol.CatalogRequest.DrainNodes;
import dev.pawl.protocol.CatalogRequest.ListNodes;
import dev.pawl.protocol.CatalogRequest.NodePlacement;
import dev.pawl.protocol.CatalogRequest.RemoveModule;
import dev.pawl.protocol.CatalogRequest.RemoveStream;
import dev.pawl.protocol.CatalogRequest.RevokeToken;
import dev.pawl.protocol.CatalogRequest.Token;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.NodeRequest;
import dev.pawl.protocol.NodeRequest.AwaitCatalog;
import dev.pawl.protocol.NodeRequest.FindStream;
import dev.pawl.protocol.NodeRequest.GetClusterStatus;
import dev.pawl.protocol.NodeRequest.GetNodeStatus;
import dev.pawl.protocol.NodeRequest.GetRouting;
import dev.pawl.protocol.NodeRequest.ProceedWithout;
import dev.pawl.protocol.NodeRequest.ProposeNodeAddress;
import dev.pawl.protocol.NodeRequest.ReadCatalog;
import dev.pawl.protocol.NodeRequest.ReadCatalogBinary;
import dev.pawl.protocol.PartitionRequest.GetInstance;
import dev.pawl.protocol.PartitionRequest.GetUsage;
import dev.pawl.protocol.Principal;
import dev.pawl.protocol.node.Definitions;
import dev.pawl.protocol.routing.StreamRouting;
import dev.pawl.protocol.values.ChangeId;
import dev.pawl.protocol.values.ClusterFeature;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a successful change means on nodes that are cut off, dead or restarting. */
@Tag("slow")
class EnforcementTest {
  private static final int PARTITION_COUNT = 14;

  private TestCluster cluster;
  private int leaderId;
  private int streamId;
  private CreateToken tokenRequest;
  private Token token;

  /** With 3 nodes the node that is cut off is a voter of the catalog, and with 7 a learner. */
  @ParameterizedTest
  @ValueSource(ints = {3, 7})
  void changesReachANodeThatHasNoLinkToTheLeader(int nodeCount) {
    createCluster(nodeCount);
    int nodeId = findOtherNode(nodeCount == 3);
    cluster.cutLink(leaderId, nodeId);

    assertChangesAreInForceOn(nodeId);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void changesReachANodeWhoseLinkWorksInOneDirection(boolean hearsLeader) {
    createCluster(7);
    int nodeId = findOtherNode(false);
    cluster.cutDirection(hearsLeader ? nodeId : leaderId, hearsLeader ? leaderId : nodeId);

    assertChangesAreInForceOn(nodeId);
  }

  @Test
  void revocationReachesANodeWithoutPartitionsThroughAPeer() {
    createCluster(7);
    int nodeId = findOtherNode(false);
    cluster.callNode(leaderId, new DrainNodes(List.of(nodeId), true));
    cluster.waitUntil(status -> status.members().get(nodeId - 1).replicaCount() == 0);
    Authentication session = authenticate(nodeId, tokenRequest.secret());
    cluster.cutLink(leaderId, nodeId);

    cluster.callNode(leaderId, new RevokeToken(token.id()));

    assertThat(cluster.findProcess(nodeId).node.isValid(session)).isFalse();
  }

  @Test
  void catalogOfSeveralPagesIsFetchedWhole() {
    createCluster(3, ClusterFeature.LAST_AUTOMATIC_VERSION);
    int nodeId = findOtherNode(true);
    cluster.cutLink(leaderId, nodeId);
    IntStream.range(0, 12_000)
        .mapToObj(index -> new CreateTenant("%064d".formatted(index)))
        .map(request -> cluster.submit(leaderId, Principal.OPERATOR, request))
        .toList()
        .forEach(cluster::await);

    cluster.callNode(leaderId, new RevokeToken(token.id()));

    Catalog fetched = (Catalog) getDefinitions(nodeId);
    assertThat(new CatalogPages(fetched).readPage(0).nextOffset()).isPositive();
    assertThat(fetched.getTenants()).hasSize(12_001);
    assertThat(fetched.getReferencedBinaries())
        .isNotEmpty()
        .allMatch(sha256 -> fetched.findBinary(sha256) != null);
  }

  /** The tenants' syncs time out during the replay, and then no tenant calls again. */
  @Test
  void wipedNodeBecomesCurrentAfterASlowReplay() {
    createCluster(7);
    int nodeId = findOtherNode(false);
    cluster.wipe(nodeId);
    IntStream.rangeClosed(1, 7).forEach(peerId -> cluster.cutDirection(nodeId, peerId));
    cluster.start(nodeId);
    Node node = cluster.findProcess(nodeId).node;
    cluster.events.runUntil(
        () -> {
          var _ = node.authenticate(tokenRequest.secret());
          return node.getLoop(0).getReplicaStatuses().stream()
              .anyMatch(status -> status.leaderId() != 0);
        },
        10_000);

    cluster.events.runFor(3_000);
    assertThat(node.isCatalogCurrent()).isFalse();
    cluster.heal();

    assertThat(cluster.waitUntilHealthy().members().get(nodeId - 1).replicaCount()).isPositive();
  }

  @Test
  void newTokenAndStreamWorkOnANodeThatHasNoLinkToTheLeader() {
    createCluster(7);
    int nodeId = findOtherNode(false);
    int partition = findLedPartition(nodeId);
    cluster.cutLink(leaderId, nodeId);
    cluster.events.runFor(2_000);

    // FindStream may be stale, but a copy of the catalog that has the token has the stream too.
    cluster.callNode(leaderId, cluster.createDeploy("new", false));
    CreateToken request = cluster.createTokenRequest("acme", Principal.Role.READ);
    String tokenId = cluster.callNode(leaderId, request).id();

    assertThat(authenticate(nodeId, request.secret()).tokenId()).isEqualTo(tokenId);
    int newId = cluster.callNode(nodeId, new FindStream("acme", "new")).id();
    assertFails(
        ErrorCode.NOT_FOUND,
        "has no instance",
        () -> cluster.callPartition(nodeId, partition, createRead(newId, partition)));
  }

  @Test
  void changesSucceedBesideADeadNodeWhichNeverAcceptsTheRevokedToken() {
    createCluster(3);
    int nodeId = findOtherNode(true);
    cluster.events.runFor(60_000);
    cluster.kill(nodeId);
    cluster.callNode(leaderId, new RevokeToken(token.id()));
    cluster.callNode(leaderId, new RemoveStream("acme", "s"));

    cluster.isolate(List.of(nodeId));
    cluster.start(nodeId);
    cluster.events.runFor(5_000);

    assertThat(getDefinitions(nodeId).findStream(streamId)).as("the stored stream").isNotNull();
    assertThat(cluster.findProcess(nodeId).node.isCatalogCurrent()).isFalse();
    assertFails(
        ErrorCode.UNAVAILABLE, "caught up", () -> authenticate(nodeId, tokenRequest.secret()));
    assertFails(
        ErrorCode.UNAVAILABLE,
        "caught up",
        () -> cluster.callNode(nodeId, new FindStream("acme", "s")));
    cluster.heal();
    cluster.waitUntilHealthy();
    assertTokenIsRevokedOn(nodeId);
  }

  @Test
  void wipedNodeRebuildsWhileTenantsCallItAndNeverAcceptsTheRevokedToken() {
    createCluster(3);
    int nodeId = findOtherNode(true);
    cluster.callNode(leaderId, new RevokeToken(token.id()));
    cluster.wipe(nodeId);
    cluster.isolate(List.of(nodeId));
    cluster.start(nodeId);
    List<CompletableFuture<Authentication>> attempts = new ArrayList<>();

    for (int millis = 0; millis < 5_000; millis++) {
      if (millis == 1_500) {
        cluster.heal();
      }
      attempts.add(cluster.findProcess(nodeId).node.authenticate(tokenRequest.secret()));
      cluster.events.runFor(1);
    }

    assertThat(cluster.waitUntilHealthy().members())
        .allMatch(member -> member.replicaCount() == PARTITION_COUNT);
    cluster.events.runFor(3_000);
    assertThat(attempts).allMatch(CompletableFuture::isCompletedExceptionally);
  }

  @Test
  void changeBesideUnavailablePartitionsIsUnknownUntilTheClusterHasFinishedIt() {
    createCluster(7);
    List<Integer> replicaIds =
        cluster.callNode(1, new GetRouting()).replicaIdsByGroup().stream()
            .skip(1)
            .filter(ids -> !ids.contains(leaderId))
            .findFirst()
            .orElseThrow();
    cluster.isolate(replicaIds.subList(0, 2));
    ChangeId changeId =
        cluster.await(cluster.submit(leaderId, Principal.OPERATOR, new BeginCatalogChange()));
    RevokeToken revocation = new RevokeToken(token.id());
    Runnable attempt =
        () ->
            cluster.await(cluster.submitChange(leaderId, Principal.OPERATOR, revocation, changeId));

    assertFails(ErrorCode.OUTCOME_UNKNOWN, "partitions, among them [", attempt);
    assertFails(ErrorCode.OUTCOME_UNKNOWN, "partitions", attempt);
    assertFails(
        ErrorCode.OUTCOME_UNKNOWN, "partitions", () -> cluster.callNode(leaderId, revocation));
    cluster.callNode(leaderId, new CreateTenant("unaffected"));

    cluster.heal();
    cluster.waitUntilHealthy();
    cluster.kill(leaderId);
    int survivorId = replicaIds.getFirst();
    cluster.events.runUntil(
        () -> !((Catalog) getDefinitions(survivorId)).getEnforcement().isPending(), 20_000);
    cluster.attemptChange(revocation, changeId);
    replicaIds.forEach(this::assertTokenIsRevokedOn);
  }

  @Test
  void restartedNodeCatchesUpFromAPeerWhileTheCatalogIsDown() {
    createCluster(7);
    int nodeId = findOtherNode(false);
    cluster.events.runFor(60_000);
    cluster.kill(nodeId);
    cluster.callNode(leaderId, new RevokeToken(token.id()));
    CreateToken request = cluster.createTokenRequest("acme", Principal.Role.SEND);
    String tokenId = cluster.callNode(leaderId, request).id();
    cluster.events.runFor(100);
    cluster.callNode(leaderId, new ListNodes()).nodes().stream()
        .filter(NodePlacement::isCatalogVoter)
        .limit(3)
        .forEach(voter -> cluster.kill(voter.id()));

    cluster.start(nodeId);
    cluster.events.runFor(5_000);

    assertThat(authenticate(nodeId, request.secret()).tokenId()).isEqualTo(tokenId);
    assertFails(ErrorCode.UNAVAILABLE, "token", () -> authenticate(nodeId, tokenRequest.secret()));
  }

  @Test
  void onlyTheLeaderSaysWhetherANodeIsStillAMember() {
    createCluster(3);
    int staleId = findOtherNode(true);
    cluster.isolate(List.of(staleId));
    cluster.start(4);
    cluster.callNode(leaderId, new AddNodes(List.of(TestCluster.getSpec(4))));

    assertThat(cluster.callNode(staleId, new GetClusterStatus()).members()).hasSize(3);
    assertFails(ErrorCode.NOT_LEADER, "lead", () -> cluster.callNode(staleId, new ListNodes()));
    assertThat(cluster.callNode(leaderId, new ListNodes()).nodes()).hasSize(4);
    cluster.isolate(List.of(leaderId));
    assertFails(ErrorCode.NOT_LEADER, "lead", () -> cluster.callNode(leaderId, new ListNodes()));
  }

  @Test
  void isolatedNodeServesNoOverrideAndNoCatalogToARevokedToken() {
    createCluster(3);
    int nodeId = findOtherNode(true);
    CreateToken request = cluster.createTokenRequest(null, Principal.Role.ADMIN);
    cluster.callNode(leaderId, request);
    Authentication session = authenticate(nodeId, request.secret());
    ProceedWithout override = new ProceedWithout(leaderId, false);
    assertFails(
        ErrorCode.INVALID_ARGUMENT, "is up", () -> cluster.callNode(nodeId, session, override));
    cluster.isolate(List.of(nodeId));
    cluster.callNode(leaderId, new RevokeToken(session.tokenId()));

    for (NodeRequest<?> refused : List.of(override, new ProposeNodeAddress(leaderId, "other:1"))) {
      assertFails(
          ErrorCode.UNAVAILABLE,
          "operator-token",
          () -> cluster.callNode(nodeId, session, refused));
    }
    for (NodeRequest<?> refused :
        List.of(new AwaitCatalog(0), new ReadCatalog(0, 0), new ReadCatalogBinary(0, ""))) {
      assertFails(
          ErrorCode.PERMISSION_DENIED, "node", () -> cluster.callNode(nodeId, session, refused));
    }
    assertThat(cluster.callNode(nodeId, new GetNodeStatus()).highestHistoryEpoch()).isZero();
    cluster.await(cluster.submit(nodeId, Principal.OPERATOR, override));
    assertThat(cluster.callNode(nodeId, new GetNodeStatus()).highestHistoryEpoch()).isPositive();

    cluster.heal();
    assertFails(
        ErrorCode.UNAUTHENTICATED,
        "revoked",
        () -> {
          cluster.waitUntilHealthy();
          cluster.callNode(nodeId, session, override);
        });
  }

  @Test
  void revocationSucceedsBesideANodeThatAnswersButCannotJoin() {
    createCluster(3);
    int nodeId = findOtherNode(true);
    cluster.wipe(nodeId);
    cluster.start(nodeId, TestCluster.LOOP_COUNT + 1);
    cluster.events.runFor(3_000);

    cluster.callNode(leaderId, new RevokeToken(token.id()));

    assertFails(
        ErrorCode.UNAVAILABLE, "caught up", () -> authenticate(nodeId, tokenRequest.secret()));
  }

  @Test
  void isolatedNodeRefusesARevokedToken() {
    createCluster(3);
    int nodeId = findOtherNode(true);
    authenticate(nodeId, tokenRequest.secret());
    cluster.isolate(List.of(nodeId));
    cluster.callNode(leaderId, new RevokeToken(token.id()));
    cluster.events.runFor(20_000);

    CompletableFuture<Authentication> attempt =
        cluster.findProcess(nodeId).node.authenticate(tokenRequest.secret());
    cluster.events.runFor(10_000);

    assertThat(attempt).as("authentication with the revoked token").isCompletedExceptionally();
  }

  @Test
  void reconnectingNodeNeverAcceptsARevokedToken() {
    createCluster(3);
    int nodeId = findOtherNode(true);
    cluster.isolate(List.of(nodeId));
    cluster.callNode(leaderId, new RevokeToken(token.id()));
    cluster.events.runFor(20_000);

    cluster.heal();
    for (int peerId = 1; peerId <= 3; peerId++) {
      if (peerId != nodeId) {
        cluster.cutDirection(nodeId, peerId);
      }
    }

    for (int step = 0; step < 500; step++) {
      cluster.events.runFor(10);
      assertThat(cluster.findProcess(nodeId).node.authenticate(tokenRequest.secret()).state())
          .isNotEqualTo(Future.State.SUCCESS);
    }
  }

  @Test
  void isolatedNodeAcceptsAValidTokenOnceItReachesAPeer() {
    createCluster(3);
    int nodeId = findOtherNode(true);
    Node node = cluster.findProcess(nodeId).node;
    cluster.isolate(List.of(nodeId));
    cluster.events.runFor(20_000);
    assertThat(node.authenticate(tokenRequest.secret()).exceptionNow())
        .hasMessageContaining("reached no majority");

    cluster.heal();
    cluster.events.runFor(2_000);

    assertThat(node.authenticate(tokenRequest.secret())).isCompleted();
  }

  private void assertChangesAreInForceOn(int nodeId) {
    Authentication session = authenticate(nodeId, tokenRequest.secret());

    cluster.callNode(leaderId, new RevokeToken(token.id()));
    assertThat(cluster.findProcess(nodeId).node.isValid(session)).isFalse();
    assertThat(cluster.findProcess(nodeId).revocationCount).isPositive();

    // A callback of the tenant's first stream may send to this one at once.
    cluster.callNode(leaderId, cluster.createDeploy("destination", false));
    assertThat(getDefinitions(nodeId).findStream("acme", "destination")).isNotNull();

    cluster.callNode(leaderId, new RemoveModule("acme", "s", "m"));
    assertThat(getDefinitions(nodeId).findStream(streamId).modules()).isEmpty();

    cluster.callNode(leaderId, cluster.createDeploy("s", false));
    cluster.callNode(leaderId, new RemoveStream("acme", "s"));
    assertThat(getDefinitions(nodeId).findStream(streamId)).isNull();
    int partition = findLedPartition(nodeId);
    assertFails(
        ErrorCode.NOT_FOUND,
        "no stream",
        () -> cluster.callPartition(nodeId, partition, new GetUsage(streamId)));
  }

  private void createCluster(int nodeCount) {
    createCluster(nodeCount, ClusterFeature.LATEST_VERSION);
  }

  private void createCluster(int nodeCount, int clusterVersion) {
    cluster = TestCluster.createHealthy(nodeCount, PARTITION_COUNT, clusterVersion);
    cluster.callCatalog(new CreateTenant("acme"));
    cluster.callCatalog(cluster.createDeploy("s", false));
    streamId = cluster.callCatalog(new DescribeStream("acme", "s")).id();
    tokenRequest = cluster.createTokenRequest("acme", Principal.Role.SEND);
    token = cluster.callCatalog(tokenRequest);
    cluster.events.runFor(15_000);
    leaderId = cluster.getCatalogLeaderId();
  }

  private int findOtherNode(boolean isVoter) {
    return cluster.callNode(leaderId, new ListNodes()).nodes().stream()
        .filter(node -> node.id() != leaderId && node.isCatalogVoter() == isVoter)
        .findFirst()
        .orElseThrow()
        .id();
  }

  private int findLedPartition(int nodeId) {
    return cluster.callNode(nodeId, new GetNodeStatus()).ledGroupIds().getFirst();
  }

  private GetInstance createRead(int targetStreamId, int partition) {
    StreamRouting routing = getDefinitions(leaderId).getStreamRouting(targetStreamId);
    String key =
        IntStream.iterate(0, index -> index + 1)
            .mapToObj(Integer::toString)
            .filter(text -> routing.getPartition(text) == partition)
            .findFirst()
            .orElseThrow();
    return new GetInstance(targetStreamId, "m", key);
  }

  private void assertTokenIsRevokedOn(int nodeId) {
    assertFails(
        ErrorCode.UNAUTHENTICATED, "revoked", () -> authenticate(nodeId, tokenRequest.secret()));
  }

  private Authentication authenticate(int nodeId, String secret) {
    return cluster.await(cluster.findProcess(nodeId).node.authenticate(secret));
  }

  private Definitions getDefinitions(int nodeId) {
    return cluster.findProcess(nodeId).node.findDefinitions();
  }
}
