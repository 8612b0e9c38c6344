package dev.pawl.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pawl.backup.Backups;
import dev.pawl.backup.ClusterAccess;
import dev.pawl.backup.RestoreOptions;
import dev.pawl.backup.RestoreResult;
import dev.pawl.backup.repository.ObjectStore;
import dev.pawl.client.PawlClient;
import dev.pawl.protocol.CatalogBackup;
import dev.pawl.protocol.CatalogRequest.LedgerPage;
import dev.pawl.protocol.Ledger;
import dev.pawl.protocol.ModuleDefinition;
import dev.pawl.protocol.ModuleDefinition.Version;
import dev.pawl.protocol.PartitionRequest.EraseKey;
import dev.pawl.protocol.PartitionRequest.GetHistoryEpoch;
import dev.pawl.protocol.PartitionRequest.PauseForwarding;
import dev.pawl.protocol.PartitionRequest.ReadCut;
import dev.pawl.protocol.PartitionRequest.SkipCounters;
import dev.pawl.protocol.PartitionRequest.TakeCut;
import dev.pawl.protocol.StreamDefinition;
import dev.pawl.testing.ExpectedFailure;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** What a restore must carry over, or refuse, beyond the items of its partitions. */
@Timeout(120)
@Tag("slow")
class RestoreCompletenessTest extends BackupTestBase {
  @Test
  void secondErasureCountsAfterARestoreHasMovedTheKey() throws IOException {
    List<String> keys = IntStream.range(0, 8).mapToObj(index -> "bus-" + index).toList();
    String firstId = backups.createBackup(access, false).id();
    for (int count = 0; count < 20; count++) {
      client.getAdmin().eraseKey("acme", "gps", "unused");
    }
    keys.forEach(key -> client.getAdmin().eraseKey("acme", "gps", key));
    run("cluster", "add-partitions", "--total=4");
    replaceTenant(firstId);
    sendToKeys(keys);
    String secondId = backups.createBackup(access, false).id();

    keys.forEach(key -> client.getAdmin().eraseKey("acme", "gps", key));
    replaceTenant(secondId);

    assertThat(listKeys()).containsExactly("k");
  }

  @Test
  void erasureThatIsRecordedAfterTheCutSparesLaterMessages() throws IOException {
    client.getAdmin().eraseKey("acme", "gps", "k");
    send("acme/gps");
    UnaryOperator<LedgerPage> omitErasure =
        page ->
            new LedgerPage(
                new Ledger(0, page.part().lossIdFloor(), page.part().timeMillis(), List.of()), "");

    replaceTenant(backups.createBackup(mapReplies(LedgerPage.class, omitErasure), false).id());

    assertThat(listKeys()).containsExactly("k");
  }

  @Test
  void erasureWaitsUntilEveryPartitionHasItsCut() throws IOException {
    EraseKey erasure = new EraseKey(exportCatalog().streams().getFirst().id(), "k");
    access.callPartitions(new PauseForwarding(1));
    try (PawlClient otherClient =
        PawlClient.connect(cluster.getClientOptions().withTimeout(Duration.ofSeconds(2)))) {
      assertThat(otherClient.call(1, erasure)).failsWithin(Duration.ofMinutes(1));
    }
    assertThat(listKeys()).containsExactly("k");

    backups.createBackup(access, false);
    access.callPartitions(erasure);

    assertThat(listKeys()).isEmpty();
  }

  @Test
  void backupKeepsItsCutWhileAnotherTargetGetsOne() {
    Backups other = new Backups(ObjectStore.open(directory.resolve("other").toString()));
    AtomicInteger cutCount = new AtomicInteger();
    ClusterAccess overlapped =
        intercept(
            ClusterAccess.class,
            access,
            request -> {
              cutCount.addAndGet(request instanceof TakeCut ? 1 : 0);
              return request instanceof ReadCut;
            },
            () -> other.createBackup(access, false));

    backups.verifyBackup(backups.createBackup(overlapped, false).id());

    assertThat(cutCount).hasValue(1);
    other.verifyBackup(other.resolveId(null));
  }

  @Test
  void copyOfTheClusterDoesNotClaimTheOriginalsLedger() throws IOException {
    createToken("acme", "--role=read");
    String id = backups.createBackup(access, false).id();
    run("tenant", "remove", "acme", "--discard-unread");
    UnaryOperator<CatalogBackup> addMove =
        it ->
            new CatalogBackup(
                it.partitioner(),
                it.defaultQuotas(),
                it.tenants(),
                it.streams(),
                it.tokens(),
                it.clusterSubscriptions(),
                it.restoringTenants(),
                it.clusterVersion(),
                it.connectorBindings(),
                it.moveCount() + 1);

    RestoreResult result =
        backups.runRestore(mapReplies(CatalogBackup.class, addMove), id, RestoreOptions.of("acme"));

    assertThat(result.ledgerEndMillis()).isNotNull();
    assertThat(result.suspendedTokenCount()).isOne();
  }

  @Test
  void timeDoesNotGoBackInAnAddedPartitionOfTheSameCluster() {
    long aheadMillis = access.getEpochMillis() + Duration.ofHours(1).toMillis();
    access.callPartitions(new SkipCounters(0, aheadMillis));
    run("cluster", "add-partitions", "--total=2");

    replaceTenant(backups.createBackup(access, false).id());

    assertThat(access.callPartitions(new GetHistoryEpoch()))
        .hasSize(2)
        .allMatch(partition -> partition.timeMillis() >= aheadMillis);
  }

  @Test
  void otherTenantsOutputsStillReplayById() throws IOException {
    String outputId = run("outputs", "acme/gps", "--json").parseColumn("id").getFirst();
    run("tenant", "create", "other");
    String id = backups.createBackup(access, false).id();
    for (int count = 0; count < 2; count++) {
      run("tenant", "remove", "other", "--discard-unread");
      backups.restoreBackup(access, id, "other");
      send("acme/gps");
    }

    run("instance", "replay", "acme/gps/counter", "--output-id", outputId);
  }

  @Test
  void outputGetsANewIdWhereThatOfAThirdClusterWasRestored() throws IOException {
    String outputId = run("outputs", "acme/gps", "--json").parseColumn("id").getFirst();
    String firstId = backups.createBackup(access, false).id();
    stopCluster();
    createTenant();
    String secondId = backups.createBackup(access, false).id();
    stopCluster();
    startCluster();
    backups.restoreBackup(access, firstId, "acme");
    assertThat(run("outputs", "acme/gps", "--json").parseColumn("id")).containsExactly(outputId);

    replaceTenant(secondId);

    assertThat(run("outputs", "acme/gps", "--json").parseColumn("id"))
        .hasSize(1)
        .doesNotContain(outputId);
  }

  @Test
  void expiringTokenEnablesNoTokenThatOutlivesIt() throws IOException {
    String permanent = createToken("acme", "--role=admin");
    backups.createBackup(access, false);
    stopCluster();
    startCluster();
    String expiring = "--token=" + createToken("--all-tenants", "--role=admin", "--expires-in=1h");
    String target = "--target=" + directory.resolve("target");

    tryRun("backup", "restore", target, "--resume-tokens", expiring)
        .assertFailure("PERMISSION_DENIED", "outlive");
    assertThat(exportCatalog().restoringTenants()).isEmpty();
    run("backup", "restore", target, expiring);
    tryRun("token", "resume", "--all", expiring).assertFailure("PERMISSION_DENIED", "outlive");

    tryRun("token", "list", "acme", "--token", permanent).assertFailure("suspended");
  }

  @Test
  void clusterBelowVersion4RefusesALaterBackupOfOldModules() throws IOException {
    UnaryOperator<CatalogBackup> omitStreams = catalog -> catalog.withStreams(List.of());
    String id = backups.createBackup(mapReplies(CatalogBackup.class, omitStreams), false).id();
    stopCluster();
    startCluster(spec -> spec.withSetting("max-cluster-version", "3"));

    assertThatThrownBy(() -> backups.restoreBackup(access, id, "acme"))
        .hasMessageContaining("needs cluster version 4");
  }

  @Test
  void clusterBelowVersion6RefusesAnAbortedVersion() throws IOException {
    stopCluster();
    startCluster(spec -> spec.withSetting("max-cluster-version", "5"));
    run("tenant", "create", "acme");
    deploy("acme/gps/counter", COUNTER);
    String plainId = backups.createBackup(access, false).id();
    ClusterAccess aborted =
        mapReplies(CatalogBackup.class, catalog -> mapVersions(catalog, Version::toAborted));
    String abortedId = backups.createBackup(aborted, false).id();

    assertThatThrownBy(() -> replaceTenant(abortedId))
        .hasMessageContaining("needs cluster version 6");
    assertThat(backups.restoreBackup(access, plainId, "acme")).isOne();
  }

  @Test
  void readsTheLayoutsThatAnEarlierCommandHasDropped() throws IOException {
    String module = "acme/gps/counter";
    String conversion = " export const stateVersion = 2; export function onUpgrade(p, c) {%s}";
    deploy(module, COUNTER + conversion.formatted("c.state.count *= 10;"));
    deploy(module, COUNTER + conversion.formatted("c.state.count *= 1000;"));
    List<Version> expected = listVersions();
    String id =
        backups
            .createBackup(
                mapReplies(CatalogBackup.class, RestoreCompletenessTest::dropLayouts), false)
            .id();
    run("tenant", "remove", "acme", "--discard-unread");

    run("backup", "restore", "--backup", id, "--target=" + directory.resolve("target"));

    send("acme/gps");
    assertThat(run("instance", "get", module, "k").out()).contains("1001");
    assertThat(listVersions()).isEqualTo(expected);
  }

  @Test
  @ExpectedFailure(value = "suspects/12", message = "keys after the resend")
  void resendAfterARestoreDoesNotReviveAnErasedKey() throws IOException {
    String id = backups.createBackup(access, false).id();
    String input = writeFile("named", "{\"key\": \"erased\", \"payload\": 1}\n");
    run("send", "acme/gps", "--file", input, "--source=gateway");
    run("key", "erase", "acme/gps", "erased");
    replaceTenant(id);

    run("send", "acme/gps", "--file", input, "--source=gateway");

    assertThat(listKeys()).as("keys after the resend").containsExactly("k");
  }

  private static CatalogBackup dropLayouts(CatalogBackup catalog) {
    return mapVersions(catalog, it -> it.withOldestLayout(Version.INFERRED, false));
  }

  private static CatalogBackup mapVersions(CatalogBackup catalog, UnaryOperator<Version> mapper) {
    StreamDefinition stream = catalog.streams().getFirst();
    ModuleDefinition module = stream.modules().getFirst();
    List<Version> versions = module.versions().stream().map(mapper).toList();
    return catalog.withStreams(List.of(stream.withModules(List.of(module.withVersions(versions)))));
  }

  private List<Version> listVersions() {
    return exportCatalog().streams().getFirst().modules().getFirst().versions();
  }

  private String createToken(String... options) throws IOException {
    String[] command = {"token", "create", "--json"};
    return run(ClientCommandsTestBase.concatenate(command, options))
        .parseColumn("token")
        .getFirst();
  }

  private void replaceTenant(String id) {
    run("tenant", "remove", "acme", "--discard-unread");
    backups.restoreBackup(access, id, "acme");
  }

  private void sendToKeys(List<String> keys) throws IOException {
    List<String> lines = keys.stream().map("{\"key\": \"%s\", \"payload\": 1}"::formatted).toList();
    run("send", "acme/gps", "--file", writeFile("input", String.join("\n", lines)));
  }

  private List<String> listKeys() throws IOException {
    return run("instance", "list", "acme/gps/counter", "--json").parseColumn("key");
  }
}
