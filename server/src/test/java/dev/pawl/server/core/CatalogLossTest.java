package dev.pawl.server.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.protocol.CatalogBackup.SavedTenant;
import dev.pawl.protocol.CatalogRequest.AcceptLoss;
import dev.pawl.protocol.CatalogRequest.AddPartitions;
import dev.pawl.protocol.CatalogRequest.BeginRestore;
import dev.pawl.protocol.CatalogRequest.CreateTenant;
import dev.pawl.protocol.CatalogRequest.DeployModule;
import dev.pawl.protocol.CatalogRequest.DescribeStream;
import dev.pawl.protocol.CatalogRequest.FinishRestore;
import dev.pawl.protocol.CatalogRequest.ListStreams;
import dev.pawl.protocol.CatalogRequest.ListTenants;
import dev.pawl.protocol.CatalogRequest.ListTokens;
import dev.pawl.protocol.CatalogRequest.RemoveModule;
import dev.pawl.protocol.CatalogRequest.RemoveStream;
import dev.pawl.protocol.CatalogRequest.RemoveTenant;
import dev.pawl.protocol.CatalogRequest.RestoreIds;
import dev.pawl.protocol.CatalogRequest.RestoreObjects;
import dev.pawl.protocol.CatalogRequest.RevokeToken;
import dev.pawl.protocol.ClusterStatus;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.ModuleDefinition;
import dev.pawl.protocol.NodeRequest.GetRouting;
import dev.pawl.protocol.NodeRequest.ProceedWithout;
import dev.pawl.protocol.PartitionRequest;
import dev.pawl.protocol.PartitionRequest.PauseForwarding;
import dev.pawl.protocol.Principal;
import dev.pawl.protocol.Quotas;
import dev.pawl.protocol.StreamDefinition;
import dev.pawl.protocol.StreamOrigin;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** An accepted loss takes the catalog back to before changes that the partitions have applied. */
@Tag("slow")
class CatalogLossTest {
  private static final List<String> KEYS =
      IntStream.range(10, 34).mapToObj(Integer::toString).toList();

  private final TestCluster cluster = TestCluster.createHealthy(3, 6);
  private final int leaderId = cluster.getCatalogLeaderId();
  private final int survivorId = leaderId % 3 + 1;
  private final List<Integer> lostIds = List.of(leaderId, survivorId % 3 + 1);

  @Test
  void removalsAndRevocationsStayInForce() {
    TestStream kept = createCounters("acme", "kept");
    createCounters("acme", "removed");
    createCounters("acme", "emptied");
    TestStream reset = createCounters("acme", "reset");
    createCounters("other", "s");
    cluster.callCatalog(new CreateTenant("idle"));
    String revokedId = createToken();
    String keptId = createToken();

    cutSurvivorFromTheCatalog();
    cluster.callCatalog(new CreateTenant("undone"));
    cluster.callCatalog(new RemoveStream("acme", "removed"));
    cluster.callCatalog(new RemoveModule("acme", "emptied", "m"));
    cluster.callCatalog(cluster.createDeploy("reset", /* resetsState= */ true));
    cluster.callCatalog(new RemoveTenant("other"));
    cluster.callCatalog(new RevokeToken(revokedId));
    loseOtherDisks();

    assertThat(cluster.callCatalog(new ListTenants()).tenants())
        .map(tenant -> tenant.name())
        .contains("acme", "idle")
        .doesNotContain("other", "undone");
    assertThat(listStreams()).map(StreamDefinition::name).containsOnly("kept", "emptied", "reset");
    assertThat(cluster.callCatalog(new DescribeStream("acme", "emptied")).modules()).isEmpty();
    assertThat(cluster.callCatalog(new ListTokens("acme")).tokens())
        .map(token -> token.id())
        .containsExactly(keptId);
    for (String key : KEYS) {
      assertThat(kept.getState(key)).hasSize(1);
      TestCluster.assertFails(ErrorCode.NOT_FOUND, "no instance", () -> reset.getState(key));
    }
    assertThat(listHeldStreams()).isEmpty();
  }

  @Test
  void removalOfAModuleIsRepeatedAsARemoval() {
    createCounters("acme", "s");
    deployCounter("acme", "older", /* resetsState= */ false);
    deployCounter("acme", "newer", /* resetsState= */ false);
    deployCounter("acme", "m", /* resetsState= */ true);
    sendSecondMessages("acme");

    cutSurvivorFromTheCatalog();
    cluster.callCatalog(new RemoveModule("acme", "s", "older"));
    deployCounter("acme", "newer", /* resetsState= */ true);
    cluster.events.runFor(2_000);
    cluster.callCatalog(new RemoveModule("acme", "s", "newer"));
    loseOtherDisks();

    assertThat(cluster.callCatalog(new DescribeStream("acme", "s")).modules())
        .map(ModuleDefinition::name)
        .containsExactly("m");
  }

  /** Such a module has no {@link ModuleDefinition#firstId}, also after further resets. */
  @Test
  void resetOfAModuleThatWasResetBeforeItsRestoreIsRepeatedAsAReset() {
    createCounters("acme", "s");
    deployCounter("acme", "m", /* resetsState= */ true);
    restoreStreamAsTenant(cluster.callCatalog(new DescribeStream("acme", "s")), "restored");
    TestStream restored = createCounters("restored", "s");

    cutSurvivorFromTheCatalog();
    deployCounter("restored", "m", /* resetsState= */ true);
    loseOtherDisks();

    assertThat(cluster.callCatalog(new DescribeStream("restored", "s")).modules())
        .map(ModuleDefinition::name)
        .containsExactly("m");
    sendSecondMessages("restored");
    KEYS.forEach(key -> assertThat(restored.getState(key)).hasSize(1));
  }

  @Test
  void senderToALostPartitionIsHeldAndEndsNoNode() {
    TestStream unrelated = createCounters("acme", "unrelated");
    TestStream inputs =
        new TestStream(cluster, "acme", "inputs", ForwardingAfterLossTest.RELAY_WAT);

    cutSurvivorFromTheCatalog();
    cluster.callCatalog(new AddPartitions(7));
    cluster.events.runFor(5_000);
    byte[] wasm = TestCluster.compile(ForwardingAfterLossTest.COUNTER_WAT);
    cluster.callCatalog(new DeployModule("acme", "counts", "m", wasm, false).withSliceCount(1));
    assertThat(inputs.sendMessages(0, KEYS, "10")).isEqualTo(KEYS.size());
    cluster.events.runFor(1_000);
    // These stay in the outboxes.
    IntStream.rangeClosed(1, 6).forEach(partition -> callLeader(partition, new PauseForwarding(1)));
    inputs.setSource("second");
    assertThat(inputs.sendMessages(0, KEYS, "10")).isEqualTo(KEYS.size());
    loseOtherDisks();

    assertThat(cluster.callNode(survivorId, new GetRouting()).getPartitionCount()).isEqualTo(6);
    assertThat(listHeldStreams()).containsExactly("inputs");
    unrelated.setSource("second");
    assertThat(unrelated.sendMessages(0, KEYS, "")).isEqualTo(KEYS.size());
    cluster.callCatalog(new AcceptLoss("acme"));
    cluster.waitUntilHealthy();
  }

  @Test
  void destinationOfALostSenderIsHeld() {
    TestStream counts = createCounters("acme", "counts");
    createCounters("acme", "unrelated");

    cutSurvivorFromTheCatalog();
    TestStream inputs =
        new TestStream(cluster, "acme", "inputs", ForwardingAfterLossTest.RELAY_WAT);
    // Neither partition of this key loses an entry, which would hold the pipeline too.
    List<Integer> leaderIds = cluster.waitUntil(_ -> true).leaderIdsByGroup();
    String key =
        KEYS.stream()
            .filter(it -> leaderIds.get(inputs.getPartition(it)) != leaderId)
            .filter(it -> leaderIds.get(counts.getPartition(it)) != leaderId)
            .findFirst()
            .orElseThrow();
    assertThat(inputs.sendMessages(0, List.of(key), key)).isEqualTo(1);
    loseOtherDisks();

    assertThat(listStreams()).map(StreamDefinition::name).containsOnly("counts", "unrelated");
    assertThat(listHeldStreams()).containsExactly("counts");
  }

  private TestStream createCounters(String tenant, String name) {
    TestStream stream = new TestStream(cluster, tenant, name, ForwardingAfterLossTest.COUNTER_WAT);
    assertThat(stream.sendMessages(0, KEYS, "")).isEqualTo(KEYS.size());
    return stream;
  }

  private void sendSecondMessages(String tenant) {
    TestStream stream = new TestStream(cluster, tenant, "s", ForwardingAfterLossTest.COUNTER_WAT);
    stream.setSource("second");
    assertThat(stream.sendMessages(0, KEYS, "")).isEqualTo(KEYS.size());
  }

  private void deployCounter(String tenant, String module, boolean resetsState) {
    byte[] wasm = TestCluster.compile(ForwardingAfterLossTest.COUNTER_WAT);
    cluster.callCatalog(new DeployModule(tenant, "s", module, wasm, resetsState));
  }

  private void restoreStreamAsTenant(StreamDefinition saved, String tenant) {
    RestoreIds ids =
        cluster.callCatalog(
            new BeginRestore(
                List.of(new SavedTenant(1, tenant, Quotas.DEFAULT, List.of())),
                List.of(new StreamOrigin(1, 1, 0, 1, 2, List.of()))));
    int streamId = ids.firstStreamIds().getFirst();
    var stream =
        new StreamDefinition(streamId, 0, tenant, saved.name(), false, saved.modules(), List.of());
    byte[] wasm = TestCluster.compile(ForwardingAfterLossTest.COUNTER_WAT);
    cluster.callCatalog(
        new RestoreObjects(ids.firstTenantId(), List.of(wasm), List.of(stream), List.of()));
    cluster.callCatalog(new FinishRestore(ids.firstTenantId(), null));
  }

  private String createToken() {
    return cluster.callCatalog(cluster.createTokenRequest("acme", Principal.Role.SEND)).id();
  }

  private void callLeader(int partition, PartitionRequest<?> request) {
    int nodeId = cluster.waitUntil(_ -> true).leaderIdsByGroup().get(partition);
    cluster.callPartition(nodeId, partition, request);
  }

  /** The survivor then has later versions only in memory, but still has most partitions' logs. */
  private void cutSurvivorFromTheCatalog() {
    cluster.events.runFor(2_000);
    cluster.cutLink(leaderId, survivorId);
    cluster.events.runFor(3_000);
  }

  private void loseOtherDisks() {
    cluster.events.runFor(2_000);
    cluster.kill(survivorId);
    lostIds.forEach(cluster::wipe);
    cluster.heal();
    IntStream.rangeClosed(1, 3).forEach(cluster::start);
    cluster.events.runFor(15_000);
    cluster.callNode(survivorId, new ProceedWithout(lostIds, true));
    cluster.waitUntil(ClusterStatus::isEveryReplicaVoting);
    cluster.events.runFor(5_000);
  }

  private List<StreamDefinition> listStreams() {
    return cluster.callCatalog(new ListStreams(null)).streams();
  }

  private List<String> listHeldStreams() {
    return listStreams().stream()
        .filter(StreamDefinition::isHeldAfterLoss)
        .map(StreamDefinition::name)
        .toList();
  }
}
