package dev.pawl.server.core;

import static dev.pawl.server.core.TestCluster.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.protocol.CatalogRequest;
import dev.pawl.protocol.CatalogRequest.AddNodes;
import dev.pawl.protocol.CatalogRequest.CreateSubscription;
import dev.pawl.protocol.CatalogRequest.CreateTenant;
import dev.pawl.protocol.CatalogRequest.CreateToken;
import dev.pawl.protocol.CatalogRequest.DeleteSubscription;
import dev.pawl.protocol.CatalogRequest.DeployModule;
import dev.pawl.protocol.CatalogRequest.DescribeStream;
import dev.pawl.protocol.CatalogRequest.ListNodes;
import dev.pawl.protocol.CatalogRequest.ListSubscriptions;
import dev.pawl.protocol.CatalogRequest.ListTenants;
import dev.pawl.protocol.CatalogRequest.ListTokens;
import dev.pawl.protocol.CatalogRequest.NodePlacement;
import dev.pawl.protocol.CatalogRequest.RemoveModule;
import dev.pawl.protocol.CatalogRequest.RemoveNodes;
import dev.pawl.protocol.CatalogRequest.RemoveStream;
import dev.pawl.protocol.CatalogRequest.RemoveTenant;
import dev.pawl.protocol.CatalogRequest.RevokeToken;
import dev.pawl.protocol.CatalogRequest.SetQuotas;
import dev.pawl.protocol.CatalogRequest.Token;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.NodeSpec;
import dev.pawl.protocol.PartitionRequest;
import dev.pawl.protocol.Principal;
import dev.pawl.protocol.Quotas;
import dev.pawl.protocol.values.ChangeId;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Attempts of a change that arrive twice, late, or at another leader. */
class DelayedChangeTest {
  private static final int ALL_STREAMS = PartitionRequest.ALL_STREAMS;

  private final TestCluster cluster = TestCluster.createHealthy(3, 6);

  @BeforeEach
  void createObjects() {
    cluster.callCatalog(new CreateTenant("acme"));
    cluster.callCatalog(cluster.createDeploy("s", false));
    cluster.callCatalog(new CreateSubscription(ALL_STREAMS, "audit", false));
  }

  static List<CatalogRequest<?>> listRemovals() {
    return List.of(
        new RemoveTenant("acme"),
        new RemoveStream("acme", "s"),
        new RemoveModule("acme", "s", "m"),
        new DeleteSubscription(ALL_STREAMS, "audit"));
  }

  @ParameterizedTest
  @MethodSource("listRemovals")
  void lateCopyOfARemovalGetsTheFirstResultFromAnyLeader(CatalogRequest<?> removal) {
    ChangeId changeId = cluster.beginChange();
    Record first = cluster.attemptChange(removal, changeId);
    createObjects();
    List<Record> expected = describeObjects();
    restartLeader();

    assertThat((Record) cluster.attemptChange(removal, changeId)).isEqualTo(first);
    assertThat(describeObjects()).isEqualTo(expected);
  }

  @ParameterizedTest
  @MethodSource("listRemovals")
  void removalThatNeverArrivedLeavesANamesakeAlone(CatalogRequest<?> removal) {
    ChangeId abandonedId = cluster.beginChange();
    cluster.callCatalog(removal);
    createObjects();
    List<Record> expected = describeObjects();

    assertFails(
        ErrorCode.NOT_FOUND,
        "after this request began",
        () -> cluster.attemptChange(removal, abandonedId));
    assertThat(describeObjects()).isEqualTo(expected);
  }

  @Test
  void isolatedLeaderGivesNoFinalRefusalOfAnInvalidModule() {
    int leaderId = cluster.getCatalogLeaderId();
    ChangeId changeId = cluster.beginChange();
    DeployModule invalid = new DeployModule("acme", "s", "m", new byte[] {0, 'a', 's', 'm'}, false);
    cluster.isolate(List.of(leaderId));

    assertFails(
        ErrorCode.OUTCOME_UNKNOWN,
        "leader",
        () -> cluster.await(cluster.submitChange(leaderId, Principal.OPERATOR, invalid, changeId)));

    cluster.heal();
    assertFails(ErrorCode.INVALID_MODULE, "", () -> cluster.callCatalog(invalid));
  }

  @Test
  void resetThatNeverArrivedLeavesALaterModuleAlone() {
    ChangeId abandonedId = cluster.beginChange();
    cluster.callCatalog(cluster.createDeploy("s", true));
    List<Record> expected = describeObjects();

    assertFails(
        ErrorCode.GENERATION_MISMATCH,
        "after this request began",
        () -> cluster.attemptChange(cluster.createDeploy("s", true), abandonedId));
    assertThat(describeObjects()).isEqualTo(expected);
  }

  @Test
  void concurrentFirstDeploysOfOneBinaryBothSucceed() {
    DeployModule deploy = cluster.createDeploy("other", false);
    ChangeId concurrentId = cluster.beginChange();
    cluster.callCatalog(deploy);

    assertThat(cluster.attemptChange(deploy, concurrentId).isChanged()).isFalse();
  }

  @Test
  void lateCopyOfARefusedChangeIsRefusedToo() {
    cluster.callCatalog(createQuotaChange(Quotas.Kind.MODULE_BYTES, 0));
    ChangeId changeId = cluster.beginChange();
    DeployModule reset = cluster.createDeploy("s", true);
    assertFails(ErrorCode.QUOTA_EXCEEDED, "quota", () -> cluster.attemptChange(reset, changeId));
    cluster.callCatalog(createQuotaChange(Quotas.Kind.MODULE_BYTES, 1 << 20));
    List<Record> expected = describeObjects();

    assertFails(ErrorCode.QUOTA_EXCEEDED, "quota", () -> cluster.attemptChange(reset, changeId));
    assertThat(describeObjects()).isEqualTo(expected);
  }

  @Test
  void retryOfAnAppliedResetSucceedsAtTheRateLimit() {
    Principal admin =
        new Principal(cluster.callCatalog(new CreateTenant("acme")).id(), Principal.Role.ADMIN);
    int leaderId = cluster.getCatalogLeaderId();
    ChangeId changeId = cluster.beginChange();
    DeployModule reset = cluster.createDeploy("s", true);
    Record first = cluster.await(cluster.submitChange(leaderId, admin, reset, changeId));
    assertFails(
        ErrorCode.QUOTA_EXCEEDED,
        "per second",
        () ->
            IntStream.range(0, 300)
                .forEach(_ -> cluster.await(cluster.submit(leaderId, admin, createToken()))));

    assertThat(cluster.await(cluster.submitChange(leaderId, admin, reset, changeId)))
        .isEqualTo(first);
  }

  @Test
  void lateCopyNeitherCreatesASecondTokenNorRevivesARevokedOne() {
    ChangeId changeId = cluster.beginChange();
    CreateToken request = createToken();
    Token token = cluster.attemptChange(request, changeId);

    assertThat(cluster.attemptChange(request, changeId)).isEqualTo(token);
    assertThat(cluster.callCatalog(new ListTokens("acme")).tokens()).containsExactly(token);
    cluster.callCatalog(new RevokeToken(token.id()));
    cluster.attemptChange(request, changeId);
    assertThat(cluster.callCatalog(new ListTokens("acme")).tokens()).isEmpty();
  }

  @Test
  void quotaChangesNeitherRepeatNorOverwriteEachOther() {
    ChangeId firstId = cluster.beginChange();
    ChangeId concurrentId = cluster.beginChange();
    SetQuotas first = createQuotaChange(Quotas.Kind.TIMER_COUNT, 1);
    cluster.attemptChange(first, firstId);
    cluster.callCatalog(createQuotaChange(Quotas.Kind.TIMER_COUNT, 2));
    cluster.attemptChange(createQuotaChange(Quotas.Kind.STATE_BYTES, 3), concurrentId);
    cluster.attemptChange(first, firstId);

    Quotas actual = cluster.callCatalog(new ListTenants()).tenants().getFirst().quotas();
    assertThat(actual.timerCount()).isEqualTo(2);
    assertThat(actual.stateBytes()).isEqualTo(3);
    assertThat(actual.backlogBytes()).isEqualTo(Quotas.DEFAULT.backlogBytes());
  }

  @Test
  void changeThatIsOlderThanEveryRememberedResultIsRefused() {
    ChangeId changeId = cluster.beginChange();
    SetQuotas oldest = createQuotaChange(Quotas.Kind.TIMER_COUNT, 1);
    cluster.attemptChange(oldest, changeId);
    cluster.callCatalog(createQuotaChange(Quotas.Kind.TIMER_COUNT, 2));
    int leaderId = cluster.getCatalogLeaderId();
    for (int batch = 0; batch < 30; batch++) {
      IntStream.range(0, 1_000)
          .mapToObj(_ -> cluster.submit(leaderId, Principal.OPERATOR, new CreateTenant("acme")))
          .toList()
          .forEach(cluster::await);
    }
    restartLeader();

    assertFails(
        ErrorCode.CHANGE_EXPIRED, "remembered", () -> cluster.attemptChange(oldest, changeId));
    assertThat(cluster.callCatalog(new CreateTenant("acme")).quotas().timerCount()).isEqualTo(2);
  }

  @Test
  void changeOfSeveralNodesIsRefusedAsAWhole() {
    cluster.start(4);
    List<NodeSpec> withAbsent = List.of(TestCluster.getSpec(4), TestCluster.getSpec(5));
    assertFails(
        ErrorCode.UNAVAILABLE, "node 5", () -> cluster.callCatalog(new AddNodes(withAbsent)));
    assertThat(cluster.callCatalog(new ListNodes()).nodes()).hasSize(3);
    cluster.callCatalog(new AddNodes(List.of(TestCluster.getSpec(4))));

    assertFails(
        ErrorCode.INVALID_ARGUMENT,
        "add a node first",
        () -> cluster.callCatalog(new RemoveNodes(List.of(3, 4))));
    assertThat(cluster.callCatalog(new ListNodes()).nodes())
        .hasSize(4)
        .noneMatch(NodePlacement::isDraining);
  }

  private void restartLeader() {
    int leaderId = cluster.getCatalogLeaderId();
    cluster.kill(leaderId);
    cluster.events.runFor(3_000);
    cluster.start(leaderId);
    cluster.waitUntilHealthy();
  }

  private List<Record> describeObjects() {
    return List.of(
        cluster.callCatalog(new ListTenants()),
        cluster.callCatalog(new DescribeStream("acme", "s")),
        cluster.callCatalog(new ListSubscriptions(ALL_STREAMS)));
  }

  private CreateToken createToken() {
    return cluster.createTokenRequest("acme", Principal.Role.SEND);
  }

  private static SetQuotas createQuotaChange(Quotas.Kind kind, long value) {
    return new SetQuotas("acme", List.of(new Quotas.Limit(kind, value)));
  }
}
