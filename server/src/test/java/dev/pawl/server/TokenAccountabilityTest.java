package dev.pawl.server;

import static dev.pawl.server.TenantFixture.KEY;
import static dev.pawl.server.TenantFixture.MODULE;
import static dev.pawl.server.TenantFixture.SOURCE;
import static dev.pawl.server.TenantFixture.STREAM;
import static dev.pawl.server.TenantFixture.SUBSCRIPTION;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pawl.client.Admin;
import dev.pawl.client.ClientOptions;
import dev.pawl.client.PawlClient;
import dev.pawl.client.Producer;
import dev.pawl.control.audit.ChangeDescriber;
import dev.pawl.control.catalog.Catalog;
import dev.pawl.protocol.CatalogRequest;
import dev.pawl.protocol.CatalogRequest.IssuedToken;
import dev.pawl.protocol.NodeRequest;
import dev.pawl.protocol.Operation;
import dev.pawl.protocol.PartitionRequest;
import dev.pawl.protocol.PartitionRequest.Change;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.Principal.Role;
import dev.pawl.protocol.Request;
import dev.pawl.protocol.Routing;
import dev.pawl.protocol.values.AuditEntry;
import dev.pawl.server.local.LocalCluster;
import dev.pawl.server.local.LocalClusterSpec;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** What the audit log shows of a token's changes, and what a stream's token can reach. */
@Timeout(120)
@Tag("slow")
class TokenAccountabilityTest {
  /** The requests with an effect that are no administrative change of their own. */
  private static final Set<String> UNAUDITED_REQUESTS =
      splitNames(
          // The flow of messages and outputs.
          "OpenSource OpenMarks ClaimIdempotencyKey CommitCursor ReportRefusal ResolveRoute",
          "SetSourceStart RegisterSink",
          // Steps of a command whose other requests have its entry.
          "ReleaseSourceStart RecordCompletion RestoreObjects RestoreBindings RestoreItems",
          "RestoreTenants SkipCounters ProposeNodeAddress",
          // A backup changes nothing that lasts, and no catalog precedes InitCluster.
          "PauseForwarding TakeCut ResumeForwarding HoldCut RecordBackup InitCluster",
          // Nodes send these to each other.
          "RecordErasure RecordChange CheckLosses ExchangeQuotaUse RetireVersions AwaitRevision",
          "ApplyOverride StoreBlobs ConfirmBlobs PreloadModule AcceptClockJump HoldTimers");

  /** The requests that succeed for any token, with nothing of another stream in their replies. */
  private static final Set<String> UNSCOPED_REQUESTS =
      splitNames(
          "Hello Ping GetRouting GetHistoryEpoch GetSourceEpoch BeginPartitionChange",
          "BeginCatalogChange ListTenants ListTenantPartitions ListStreams GetModuleUsage",
          "GetTraffic ReportRefusal ResolveRoute");

  private static final String OUT_OF_SCOPE =
      "PERMISSION_DENIED.*|NOT_FOUND.*(no stream with id \\d+|stream \\d+ does not exist)";

  private static LocalCluster cluster;
  private static PawlClient operator;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster =
        LocalCluster.startTemporary(
            LocalClusterSpec.ofNodes(1).withSmallFootprint().withPartitionCount(2));
    operator = cluster.connect();
  }

  @AfterAll
  static void stopCluster() {
    operator.close();
    cluster.close();
  }

  @Test
  void everyRequestWithAnEffectHasAnEntryOrAReason() {
    ChangeDescriber describer = new ChangeDescriber(Catalog.EMPTY);
    for (Request<?> request : SampleRequests.createAll(Map.of())) {
      String name = request.getClass().getSimpleName();
      boolean isAudited =
          request.getOperation().effect() != Operation.Effect.NONE
              && !UNAUDITED_REQUESTS.contains(name);
      assertThat(describer.describe(request, null) != null)
          .as("ChangeDescriber describes %s", name)
          .isEqualTo(isAudited);
      assertThat(ChangeDescriber.PARTITION_TYPES.contains(request.getClass()))
          .as("PARTITION_TYPES has %s", name)
          .isEqualTo(isAudited && request instanceof PartitionRequest);
    }
  }

  @Test
  void eachCommandAppearsOnceWithItsTokenAndWithoutKeys() {
    TenantFixture tenant = new TenantFixture(operator, "acme");
    int earlierCount = tenant.admin.listAuditEntries("acme").size() + 1;
    String keyHash = tenant.admin.computeKeyHash(tenant.streamId, KEY);
    try (PawlClient client =
        connect(tenant.admin.createToken("acme", Role.ADMIN, null, "alice", null))) {
      Admin admin = client.getAdmin();
      admin.setModuleConfig("acme", STREAM, MODULE, new byte[1]);
      admin.setModuleConfig("acme", STREAM, MODULE, new byte[1]);
      admin.setWebhook(tenant.streamId, SUBSCRIPTION, "https://a.invalid/private", false, false);
      admin.putInstance("acme", STREAM, MODULE, KEY, new byte[9], null);
      admin.putInstance("acme", STREAM, MODULE, KEY, new byte[9], null);
      admin.changeInstance("acme", STREAM, MODULE, KEY, Change.RESET, null);
      admin.evictInstances("acme", STREAM, MODULE);
      admin.deleteSource("acme", STREAM, SOURCE);
      admin.eraseKey("acme", STREAM, KEY);
      assertThatThrownBy(() -> admin.removeModule("acme", STREAM, "absent"));
      admin.removeStream("acme", STREAM, false, /* discardsUnread= */ true);

      List<AuditEntry> entries = admin.listAuditEntries(null);
      assertThat(entries.subList(earlierCount, entries.size()))
          .map(AuditEntry::change)
          .allMatch(change -> "alice".equals(change.actor().tokenName()))
          .map(change -> change.action() + " " + change.target() + " " + change.result())
          .containsExactly(
              "module config acme/s/m APPLIED",
              "subscription create acme/s/alerts APPLIED",
              "instance put acme/s/m APPLIED",
              "instance put acme/s/m APPLIED",
              "instance reset acme/s/m APPLIED",
              "instance evict acme/s/m APPLIED",
              "source delete acme/s APPLIED",
              "key erase acme/s APPLIED",
              "module remove acme/s/absent NOT_FOUND",
              "stream remove acme/s APPLIED");
      assertThat(entries.toString()).contains(keyHash).doesNotContain(KEY, "private");
    }
  }

  @Test
  void noTenantSeesOrWritesTheLogOfAnother() {
    Admin admin = operator.getAdmin();
    admin.createTenant("victim");
    admin.createTenant("curious");
    try (PawlClient client = connect(admin.createToken("curious", Role.ADMIN))) {
      assertThatThrownBy(
          () ->
              client.getAdmin().removeStream("victim", STREAM, false, /* discardsUnread= */ true));
      assertThatThrownBy(() -> client.getAdmin().listAuditEntries("victim"))
          .hasMessageContaining("outside the tenant");

      List<AuditEntry> entries = client.getAdmin().listAuditEntries(null);
      assertThat(entries).map(AuditEntry::tenant).containsOnly("curious");
      assertThat(entries.getLast().change().result()).isEqualTo("PERMISSION_DENIED");
      assertThat(entries.toString()).doesNotContain("victim");
    }
    AuditEntry creation = admin.listAuditEntries("victim").getLast();
    assertThat(creation.change().action()).isEqualTo("tenant create");
    assertThat(callForOutcome(operator, new CatalogRequest.RecordChange(0, 1L, creation.change())))
        .startsWith("PERMISSION_DENIED");

    admin.removeTenant("victim", /* discardsUnread= */ true);
    assertThat(admin.listAuditEntries(null))
        .filteredOn(entry -> entry.toString().contains("victim"))
        .map(entry -> entry.tenant() + " " + entry.change().action())
        .containsExactly("null tenant remove");
  }

  @Test
  void streamTokenReachesNoOtherStreamWithAnyRequest() {
    TenantFixture tenant = new TenantFixture(operator, "globex");
    tenant.admin.deployModule("globex", "own", MODULE, TenantFixture.compileModule(""), false);
    String tokenId = tenant.admin.createToken("globex", Role.READ).token().id();
    Map<String, Object> values =
        Map.of(
            "tenant", "globex",
            "tenantId", tenant.admin.getTenant("globex").id(),
            "stream", STREAM,
            "streamId", tenant.streamId,
            "module", MODULE,
            "moduleId", operator.findStream("globex", STREAM).modules().getFirst().id(),
            "subscription", SUBSCRIPTION,
            "key", KEY,
            "tokenId", tokenId);
    List<Object> objects;
    Map<String, String> outcomesByName = new TreeMap<>();
    try (PawlClient client =
        connect(tenant.admin.createToken("globex", Role.ADMIN, null, null, "own"))) {
      objects = tenant.describeObjects();
      for (Request<?> request : SampleRequests.createAll(values)) {
        outcomesByName.put(request.getClass().getSimpleName(), callForOutcome(client, request));
      }
      assertThat(client.getAdmin().listStreams(null)).map(it -> it.name()).containsExactly("own");
    }

    assertThat(outcomesByName.remove("RevokeToken")).contains("no token has that id");
    assertThat(outcomesByName.get("GetModuleUsage")).isEqualTo("ModuleUsages[modules=[]]");
    assertThat(outcomesByName.get("GetTraffic")).contains("tenants=[]");
    assertThat(outcomesByName.get("ResolveRoute")).contains("PERMISSION_DENIED");
    assertThat(outcomesByName.get("BeginCatalogChange")).contains("didStreamExist=false");
    assertThat(outcomesByName.get("ListStreams")).doesNotContain("name=" + STREAM + ",");
    outcomesByName.keySet().removeAll(UNSCOPED_REQUESTS);
    assertThat(outcomesByName)
        .allSatisfy((name, outcome) -> assertThat(outcome).as(name).matches(OUT_OF_SCOPE));
    assertThat(tenant.describeObjects()).isEqualTo(objects);
  }

  @Test
  void streamTokenWorksInItsStreamButChangesNoModule() {
    TenantFixture tenant = new TenantFixture(operator, "initech");
    byte[] wasm = TenantFixture.compileModule("");
    tenant.admin.deployModule("initech", "other", MODULE, wasm, false);
    int otherId = operator.findStream("initech", "other").id();
    try (PawlClient client =
            connect(tenant.admin.createToken("initech", Role.ADMIN, null, null, STREAM));
        Producer producer = client.createProducer()) {
      int streamId = client.findStream("initech", STREAM).id();
      assertThat(producer.createSource(streamId).send(KEY, new byte[0]).join().isAcknowledged())
          .isTrue();
      assertThat(producer.createSource(otherId).send(KEY, new byte[0]).join().isAcknowledged())
          .isFalse();
      client.getAdmin().createSubscription(streamId, "own", false);
      client.getAdmin().eraseKey("initech", STREAM, KEY);
      assertThatThrownBy(() -> client.getAdmin().deployModule("initech", STREAM, "m2", wasm, false))
          .hasMessageContaining("cannot change modules");
    }
  }

  /** Returns the reply, or the code and message of the failure. */
  private static String callForOutcome(PawlClient client, Request<?> request) {
    try {
      CompletableFuture<?> reply =
          request instanceof NodeRequest<?> nodeRequest
              ? client.callAnyNode(nodeRequest)
              : client.call(request instanceof CatalogRequest ? Routing.CATALOG_GROUP : 1, request);
      return PawlClient.await(reply).toString();
    } catch (PawlException e) {
      return e.getCode() + " " + e.getMessage();
    }
  }

  private static PawlClient connect(IssuedToken token) {
    return PawlClient.connect(
        ClientOptions.of(cluster.getClientOptions().addresses(), token.secret()));
  }

  private static Set<String> splitNames(String... lines) {
    return Set.of(String.join(" ", lines).split(" "));
  }
}
