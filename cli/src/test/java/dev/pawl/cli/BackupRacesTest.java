package dev.pawl.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.pawl.backup.Backups;
import dev.pawl.backup.ClusterAccess;
import dev.pawl.backup.RestoreOptions;
import dev.pawl.backup.repository.DamagedBackupException;
import dev.pawl.backup.repository.Manifest;
import dev.pawl.backup.repository.ObjectStore;
import dev.pawl.backup.repository.PackWriter;
import dev.pawl.backup.repository.Repository;
import dev.pawl.backup.repository.StoredObject;
import dev.pawl.client.ConsumerOptions;
import dev.pawl.client.OutputConsumer;
import dev.pawl.protocol.CatalogBackup;
import dev.pawl.protocol.CatalogBackup.SavedTenant;
import dev.pawl.protocol.CatalogBackup.SavedToken;
import dev.pawl.protocol.CatalogRequest.BeginRestore;
import dev.pawl.protocol.CatalogRequest.ExportCatalog;
import dev.pawl.protocol.CatalogRequest.FinishRestore;
import dev.pawl.protocol.CatalogRequest.GetBinary;
import dev.pawl.protocol.CatalogRequest.RestoreIds;
import dev.pawl.protocol.CatalogRequest.RestoreObjects;
import dev.pawl.protocol.CatalogRequest.Token;
import dev.pawl.protocol.ModuleDefinition;
import dev.pawl.protocol.ModuleDefinition.Version;
import dev.pawl.protocol.PartitionRequest;
import dev.pawl.protocol.PartitionRequest.CutHolder;
import dev.pawl.protocol.PartitionRequest.GetHistoryEpoch;
import dev.pawl.protocol.PartitionRequest.ReadCut;
import dev.pawl.protocol.PartitionRequest.RestoreItems;
import dev.pawl.protocol.PartitionRequest.ResumeForwarding;
import dev.pawl.protocol.PartitionRequest.SkipCounters;
import dev.pawl.protocol.Principal;
import dev.pawl.protocol.Quotas;
import dev.pawl.protocol.StreamDefinition;
import dev.pawl.protocol.StreamOrigin;
import dev.pawl.server.local.LocalCluster;
import dev.pawl.server.local.LocalClusterSpec;
import dev.pawl.server.local.Polling;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Backups and restores that are interrupted, or beside which something else happens. */
@Timeout(120)
@Tag("slow")
class BackupRacesTest extends BackupTestBase {
  /** Ends a command as a signal would, with no cleanup. */
  private static final class Interruption extends RuntimeException {}

  @Test
  void nextBackupReadsAPartitionOnlyOnceItHasChanged() throws IOException {
    AtomicInteger readCount = new AtomicInteger();
    ClusterAccess counting =
        intercept(
            ClusterAccess.class,
            access,
            request -> request instanceof ReadCut && readCount.incrementAndGet() < 0,
            () -> {});
    backups.createBackup(access, false);
    // The partition may still log the end of the send, or a step of its upkeep.
    assertThat(
            Polling.waitUntil(
                Duration.ofMinutes(1),
                () -> {
                  readCount.set(0);
                  backups.createNextBackup(counting);
                  return readCount.get() == 0;
                }))
        .isTrue();
    String unchangedId = backups.resolveId(null);
    run("instance", "delete", "acme/gps/counter", "k");
    String changedId = backups.createNextBackup(counting).id();

    for (String id : List.of(unchangedId, changedId)) {
      run("tenant", "remove", "acme", "--discard-unread");
      backups.restoreBackup(access, id, null);
      assertThat(countInstances("acme/gps/counter")).isEqualTo(id.equals(changedId) ? 0 : 1);
    }
  }

  @Test
  void unchangedPartitionStopsSharingAPackAtTheLimit() {
    String firstId = backups.createBackup(access, false).id();
    for (int count = 0; count <= PackWriter.MAX_REUSE_COUNT; count++) {
      backups.createNextBackup(access);
    }

    Repository repository = new Repository(store);
    assertThat(
            repository
                .readIndex(repository.readManifest(backups.resolveId(null)).indexes().getFirst())
                .packs())
        .isNotEmpty()
        .noneMatch(pack -> pack.object().name().contains(firstId));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 5, 15})
  void nextBackupsReplaceEveryDamagedObjectWithin16Backups(int earlierCount) throws IOException {
    setConfigs(0, 8);
    backups.createBackup(access, false);
    for (int count = 0; count < earlierCount; count++) {
      backups.createNextBackup(access);
    }
    Repository repository = new Repository(store);
    Manifest manifest = repository.readManifest(backups.resolveId(null));
    manifest.binaries().forEach(binary -> store.writeObject(binary.name(), new byte[1]));
    repository
        .readIndex(manifest.indexes().getFirst())
        .packs()
        .forEach(pack -> store.writeObject(pack.object().name(), new byte[1]));

    for (int count = 0; count < 16; count++) {
      backups.createNextBackup(access);
    }

    assertThat(manifest.binaries()).hasSizeGreaterThan(8);
    backups.verifyBackup(backups.resolveId(null));
  }

  @Test
  void nextBackupFailsOnceForADeletedPackAndThenCopiesItAgain() {
    String id = backups.createBackup(access, false).id();
    Repository repository = new Repository(store);
    StoredObject index = repository.readManifest(id).indexes().getFirst();
    store.deleteObject(repository.readIndex(index).packs().getFirst().object().name());

    assertThatThrownBy(() -> backups.createNextBackup(access))
        .isInstanceOf(DamagedBackupException.class);
    backups.verifyBackup(backups.createNextBackup(access).id());
  }

  @Test
  void followOutlastsAnOutageAndNodesExportTheAge() throws Exception {
    String target = "--target=" + directory.resolve("target");
    FutureTask<CommandResult> command =
        new FutureTask<>(
            () -> tryRun("backup", "create", target, "--follow", "--interval=0.05s", "--keep=2"));
    Thread follower = Thread.ofPlatform().start(command);
    try {
      waitForLaterBackup();
      cluster.kill(1);
      cluster.start(1);
      run("instance", "delete", "acme/gps/counter", "k");
      waitForLaterBackup();
    } finally {
      follower.interrupt();
      follower.join();
    }

    assertThat(command.get().err()).contains("Deleted backup");
    assertThat(fetchMetrics()).containsPattern("\npawl_backup_age_seconds \\d");
    run("tenant", "remove", "acme", "--discard-unread");
    run("backup", "restore", target);
    assertThat(countInstances("acme/gps/counter")).isZero();
  }

  /** The first of three later backups may have begun before this call. */
  private void waitForLaterBackup() throws IOException {
    Set<String> earlierIds = Set.copyOf(backups.listIds());
    Set<String> ids = new HashSet<>(earlierIds);
    assertThat(
            Polling.waitUntil(
                Duration.ofMinutes(1),
                () -> ids.addAll(backups.listIds()) && ids.size() >= earlierIds.size() + 3))
        .isTrue();
  }

  private String fetchMetrics() throws IOException, InterruptedException {
    HttpRequest request =
        HttpRequest.newBuilder(
                URI.create(cluster.getConfig(1).findHttpUrl().orElseThrow() + "/metrics"))
            .header("Authorization", "Bearer " + cluster.getClientOptions().token())
            .build();
    try (HttpClient http = HttpClient.newHttpClient()) {
      return http.send(request, HttpResponse.BodyHandlers.ofString()).body();
    }
  }

  @Test
  void tenantWhoseRestoreEndsAfterTheCutIsBackedUpWhole() throws Exception {
    String id = backups.createBackup(access, false).id();
    run("tenant", "remove", "acme", "--discard-unread");
    Executable finishRestore = startPausedRestore(id, RestoreItems.class);

    String laterId = backups.createBackup(interceptAfterCut(finishRestore), false).id();

    run("tenant", "remove", "acme", "--discard-unread");
    backups.restoreBackup(access, laterId, null);
    assertThat(countInstances("acme/gps/counter")).isOne();
  }

  @Test
  void keepsTheForwardedMessagesOfAStreamThatDrainsAndIsRemovedAfterTheCut() throws IOException {
    deploy("acme/depots/counter", COUNTER);
    run("module", "remove", "acme/depots/counter");
    deploy("acme/router/m", "export function onMessage(m, c) { c.send('depots', 'd', 'x'); }");
    send("acme/router");
    Executable drainAndRemove =
        () -> {
          deploy("acme/depots/counter", COUNTER);
          assertThat(
                  Polling.waitUntil(
                      Duration.ofMinutes(1),
                      () ->
                          countInstances("acme/depots/counter") == 1
                              && tryRun("stream", "remove", "acme/router", "--discard-unread")
                                      .exitStatus()
                                  == 0))
              .isTrue();
        };

    String id = backups.createBackup(interceptAfterCut(drainAndRemove), false).id();

    run("tenant", "remove", "acme", "--discard-unread");
    backups.restoreBackup(access, id, null);
    assertThat(countInstances("acme/depots/counter")).isOne();
  }

  @Test
  void versionsThatExpireAfterTheCutStayInTheBackupWithNoSecondCut() throws IOException {
    setConfigs(0, 1);
    AtomicInteger cutCount = new AtomicInteger();
    ClusterAccess counting =
        intercept(
            ClusterAccess.class,
            interceptAfterCut(() -> setConfigs(1, 10)),
            request -> request instanceof ResumeForwarding && cutCount.incrementAndGet() < 0,
            () -> {});

    String id = backups.createBackup(counting, false).id();

    assertThat(cutCount).hasValue(1);
    run("tenant", "remove", "acme", "--discard-unread");
    backups.restoreBackup(access, id, null);
    assertThat(exportCatalog().streams().getFirst().modules().getFirst().versions())
        .hasSize(11)
        .noneMatch(version -> version.isExpired() && version.number() <= 2);
  }

  @Test
  void conversionThatIsRemovedAfterTheCutLeavesNoRestoredInstanceBehind() throws IOException {
    deploy(
        "acme/gps/counter",
        COUNTER + " export const stateVersion = 2; export function onUpgrade() {}");
    Executable removeConversion =
        () -> {
          run("module", "migrate", "acme/gps/counter");
          deploy("acme/gps/counter", COUNTER + " export const stateVersion = 2;");
        };

    String id = backups.createBackup(interceptAfterCut(removeConversion), false).id();

    run("tenant", "remove", "acme", "--discard-unread");
    backups.restoreBackup(access, id, null);
    assertThat(countInstances("acme/gps/counter")).isOne();
    assertThat(
            tryRun("instance", "list", "acme/gps/counter", "--outdated", "--json")
                .assertSuccess()
                .out())
        .isEmpty();
  }

  @Test
  void removalAndResetAfterTheCutNeedNoSecondCut() throws IOException {
    deploy("acme/temporary/counter", COUNTER);
    String script = writeFile("reset.js", COUNTER);
    AtomicInteger cutCount = new AtomicInteger();
    ClusterAccess counting =
        intercept(
            ClusterAccess.class,
            interceptAfterCut(
                () -> {
                  run("stream", "remove", "acme/temporary", "--discard-unread");
                  run("module", "deploy", "acme/gps/counter", script, "--reset-state");
                }),
            request -> request instanceof ResumeForwarding && cutCount.incrementAndGet() < 0,
            () -> {});

    String id = backups.createBackup(counting, false).id();

    assertThat(cutCount).hasValue(1);
    run("tenant", "remove", "acme", "--discard-unread");
    backups.restoreBackup(access, id, null);
    assertThat(countInstances("acme/gps/counter")).isZero();
  }

  @Test
  void deployAfterARestoreDoesNotReuseTheNumberOfALostVersion() throws IOException {
    CatalogBackup catalogAfterLoss = exportCatalog();
    setConfigs(0, 1);
    send("acme/gps");
    String id =
        backups.createBackup(mapReplies(CatalogBackup.class, _ -> catalogAfterLoss), false).id();
    run("tenant", "remove", "acme", "--discard-unread");
    backups.restoreBackup(access, id, null);

    deploy(
        "acme/gps/counter",
        COUNTER + " export const stateVersion = 2; export function onUpgrade(p, c) {}");

    assertThat(exportCatalog().streams().getFirst().modules().getFirst().findVersion(2)).isEmpty();
  }

  @Test
  void restoredDeadLetterRunsAfterAResetButNotInAResetNamesake() throws IOException {
    String script = writeFile("counter.js", COUNTER);
    for (String stream : List.of("acme/removed", "acme/reset")) {
      deploy(stream + "/m", "export function onMessage(m, c) { throw new Error('trap'); }");
      send(stream);
    }
    run("module", "remove", "acme/removed/m");
    deploy("acme/removed/m", COUNTER);
    run("module", "deploy", "acme/removed/m", script, "--reset-state");
    run("module", "deploy", "acme/reset/m", script, "--reset-state");

    for (int restoreCount = 0; restoreCount < 2; restoreCount++) {
      String id = backups.createBackup(access, false).id();
      run("tenant", "remove", "acme", "--discard-unread");
      backups.restoreBackup(access, id, null);
    }

    run("dead-letter", "resubmit", "acme/reset", "--all");
    tryRun("dead-letter", "resubmit", "acme/removed", "--all");
    assertThat(countInstances("acme/reset/m")).isOne();
    assertThat(countInstances("acme/removed/m")).isZero();
  }

  @Test
  void deadLetterDoesNotRunInANamesakeThatIsResetAfterARestore() throws IOException {
    List<String> streams = List.of("acme/replaced", "acme/removed", "acme/reset");
    String script = writeFile("counter.js", COUNTER);
    for (String stream : streams) {
      deploy(stream + "/m", "export function onMessage(m, c) { throw new Error('trap'); }");
      send(stream);
    }
    run("module", "remove", "acme/replaced/m");
    deploy("acme/replaced/m", COUNTER);
    run("module", "remove", "acme/removed/m");
    run("module", "deploy", "acme/reset/m", script, "--reset-state");
    String id = backups.createBackup(access, false).id();
    run("tenant", "remove", "acme", "--discard-unread");
    backups.restoreBackup(access, id, null);
    run("module", "remove", "acme/reset/m");

    for (String stream : streams) {
      deploy(stream + "/m", COUNTER);
      run("module", "deploy", stream + "/m", script, "--reset-state");
      tryRun("dead-letter", "resubmit", stream, "--all");
      assertThat(countInstances(stream + "/m")).as("instances of %s", stream).isZero();
    }
  }

  @Test
  void olderReleasesNeverGetAModuleOfClusterVersion3() throws IOException {
    String id = backups.createBackup(access, false).id();
    stopCluster();
    cluster =
        LocalCluster.startTemporary(
            LocalClusterSpec.ofNodes(1)
                .withSmallFootprint()
                .withPartitionCount(1)
                .withSetting("max-cluster-version", "2"));
    client = cluster.connect();
    ClusterAccess older =
        intercept(
            ClusterAccess.class,
            ClusterAccess.of(client),
            RestoreObjects.class::isInstance,
            () -> {
              throw new Interruption();
            });

    assertThatThrownBy(() -> backups.restoreBackup(older, id, "acme"))
        .hasMessageContaining("cluster version 6");
    // The format version follows the magic and the checksum.
    assertThat(Files.readAllBytes(directory.resolve("target/manifests/" + id))[8 + 64])
        .isEqualTo((byte) 4);
  }

  @Test
  void sharesNoDamagedObjectWithTheBackupBefore() throws IOException {
    backups.createBackup(access, false);
    try (Stream<Path> files = Files.list(directory.resolve("target/data"))) {
      // The marker comes first, then the binary and the pack, and last the index.
      for (Path file : files.sorted().toList().subList(1, 3)) {
        Files.writeString(file, "damaged");
      }
    }

    backups.verifyBackup(backups.createBackup(access, false).id());

    assertThatThrownBy(() -> backups.verifyBackup(backups.listIds().getFirst()))
        .hasMessageContaining("checksum");
  }

  @Test
  void backupWhoseObjectsALaterOneHasDeletedIsNotListed() {
    ObjectStore slowStore =
        intercept(
            ObjectStore.class,
            store,
            name -> name.toString().matches("manifests/.+"),
            () -> {
              backups.createBackup(access, false);
              backups.deleteOldBackups(access, 7);
            });

    Throwable failure = catchThrowable(() -> new Backups(slowStore).createBackup(access, false));

    assertThat(backups.listIds()).singleElement().satisfies(backups::verifyBackup);
    assertThat(failure).hasMessageContaining("deleted");
  }

  @ParameterizedTest
  @ValueSource(classes = {BeginRestore.class, SkipCounters.class})
  void retentionKeepsTheBackupOfARestoreThatBeganAfterTheCut(Class<?> pausedRequest)
      throws Throwable {
    String id = backups.createBackup(access, false).id();
    run("tenant", "remove", "acme", "--discard-unread");
    backups.createBackup(access, false);
    Executable finishRestore = startPausedRestore(id, pausedRequest);

    assertThatThrownBy(() -> backups.deleteOldBackups(access, 1))
        .hasMessageContaining("unfinished");

    finishRestore.execute();
    assertThat(countInstances("acme/gps/counter")).isOne();
    assertThat(backups.deleteOldBackups(access, 1)).containsExactly(id);
    assertThat(directory.resolve("target").toFile().list()).containsOnly("data", "manifests");
  }

  @Test
  void retentionPurgesOnlyHiddenObjectsThatNoKeptBackupNeeds() {
    backups.createBackup(access, false);
    backups.createBackup(access, false);
    List<String> names = store.listNames("data/");
    List<String> purgedNames = new ArrayList<>();
    InvocationHandler handler =
        (_, method, arguments) -> {
          if (method.getName().equals("purgeDeletedObjects")) {
            @SuppressWarnings("unchecked")
            Predicate<String> isPurged = (Predicate<String>) arguments[1];
            names.stream().filter(isPurged).forEach(purgedNames::add);
          }
          return method.invoke(store, arguments);
        };
    Class<?>[] types = {ObjectStore.class};

    new Backups((ObjectStore) Proxy.newProxyInstance(types[0].getClassLoader(), types, handler))
        .deleteOldBackups(access, 1);

    assertThat(purgedNames).isNotEmpty().doesNotContainAnyElementsOf(store.listNames("data/"));
  }

  @Test
  void fullBackupDeletesEarlierDataThatARunningBackupWouldShare() {
    String firstId = backups.createBackup(access, false).id();
    String fullId = backups.createBackup(access, true).id();
    ObjectStore slowStore =
        intercept(
            ObjectStore.class,
            store,
            name -> name.toString().matches("manifests/00000003.+"),
            () -> backups.deleteOldBackups(access, 1, fullId));

    Throwable failure = catchThrowable(() -> new Backups(slowStore).createBackup(access, false));

    assertThat(store.listNames("data/")).noneMatch(name -> name.contains(firstId));
    assertThat(failure).hasMessageContaining("deleted");
    backups.verifyBackup(backups.resolveId(null));
  }

  @Test
  void fullBackupReportsThatALaterOneMayShareEarlierData() {
    String fullId = backups.createBackup(access, true).id();
    backups.createBackup(access, false);

    assertThatThrownBy(() -> backups.deleteOldBackups(access, 1, fullId))
        .hasMessageContaining("run the command again");
  }

  @Test
  void restoreKeepsATimeThatIsAheadUnlessOtherTenantsShareIt() throws IOException {
    long aheadMillis = access.getEpochMillis() + Duration.ofHours(1).toMillis();
    access.callPartitions(new SkipCounters(0, aheadMillis));
    String id = backups.createBackup(access, false).id();
    stopCluster();
    startCluster();
    run("tenant", "create", "other");
    assertThatThrownBy(() -> backups.restoreBackup(access, id, null))
        .hasMessageContaining("--reset-time");
    backups.runRestore(access, id, new RestoreOptions(null, /* resetsTime= */ true, false, false));
    assertThat(readCallbackMillis()).isLessThan(aheadMillis);
    run("tenant", "remove", "acme", "--discard-unread");
    run("tenant", "remove", "other", "--discard-unread");

    backups.restoreBackup(access, id, null);

    assertThat(readCallbackMillis()).isGreaterThanOrEqualTo(aheadMillis);
  }

  @Test
  void restoreAcceptsATimeThatTheClusterHasReached() throws IOException {
    var skip = new SkipCounters(0, access.getEpochMillis() + Duration.ofHours(1).toMillis());
    access.callPartitions(skip);
    String id = backups.createBackup(access, false).id();
    stopCluster();
    startCluster();
    access.callPartitions(skip);
    run("tenant", "create", "other");

    assertThat(catchThrowable(() -> backups.restoreBackup(access, id, null))).isNull();
  }

  @Test
  void restoreBesideOtherTenantsKeepsATimeThatIsSlightlyAhead() throws IOException {
    long aheadMillis = access.getEpochMillis() + Duration.ofHours(1).toMillis();
    UnaryOperator<CutHolder> setTime =
        holder -> new CutHolder(holder.nodeId(), holder.unusedEpoch(), aheadMillis);
    String id = backups.createBackup(mapReplies(CutHolder.class, setTime), false).id();
    stopCluster();
    startCluster();
    run("tenant", "create", "other");
    access.callPartitions(new SkipCounters(0, aheadMillis - 4_000));

    backups.restoreBackup(access, id, null);

    assertThat(access.callPartitions(new GetHistoryEpoch()).getFirst().timeMillis())
        .isGreaterThanOrEqualTo(aheadMillis);
  }

  @Test
  void restoreOfABackupWithNoTimeContinuesFromTheClocks() throws IOException {
    long aheadMillis = access.getEpochMillis() + Duration.ofHours(1).toMillis();
    access.callPartitions(new SkipCounters(0, aheadMillis));
    assertThat(readCallbackMillis()).isGreaterThanOrEqualTo(aheadMillis);
    UnaryOperator<CutHolder> omitTime =
        holder -> new CutHolder(holder.nodeId(), holder.unusedEpoch(), 0);
    String id = backups.createBackup(mapReplies(CutHolder.class, omitTime), false).id();
    stopCluster();
    startCluster();

    backups.restoreBackup(access, id, null);

    long restoredMillis = access.getEpochMillis();
    assertThat(readCallbackMillis()).isBetween(restoredMillis, aheadMillis - 1);
  }

  private long readCallbackMillis() throws IOException {
    deploy("acme/clock/m", "export function onMessage(m, c) { console.log('now'); }");
    send("acme/clock");
    return client.getAdmin().readLogs("acme", "clock").getFirst().timeMillis();
  }

  @Test
  void retentionKeepsTheBackupOfARestoreThatHasNoLease() throws Throwable {
    String id = backups.createBackup(access, false).id();
    run("tenant", "remove", "acme", "--discard-unread");
    backups.createBackup(access, false);
    Executable finishRestore = startPausedRestore(id, SkipCounters.class);
    List<String> leaseNames =
        store.listNames("manifests/").stream().filter(name -> name.contains("restore.")).toList();
    assertThat(leaseNames).hasSize(1);
    store.deleteObject(leaseNames.getFirst());

    assertThatThrownBy(() -> backups.deleteOldBackups(access, 1))
        .hasMessageContaining("unfinished");

    finishRestore.execute();
    assertThat(countInstances("acme/gps/counter")).isOne();
  }

  @Test
  void leaseOfAnAbandonedRestoreExpires() {
    String id = backups.createBackup(access, false).id();
    backups.createBackup(access, false);
    long startMillis = access.getEpochMillis() - Duration.ofHours(25).toMillis();
    store.writeObject("manifests/restore." + id + "." + startMillis + ".scope", new byte[0]);

    assertThat(backups.deleteOldBackups(access, 1)).containsExactly(id);
    assertThat(store.listNames("manifests/")).hasSize(1);
  }

  @Test
  void refusedRestoreDiscardsNoRunningOne() throws Throwable {
    run("tenant", "create", "beta");
    String id = backups.createBackup(access, false).id();
    run("tenant", "remove", "acme", "--discard-unread");
    Executable finishRestore = startPausedRestore(id, RestoreItems.class);

    tryRun("backup", "restore", "--tenant=beta", "--target=" + directory.resolve("target"))
        .assertFailure("tenant beta exists");

    finishRestore.execute();
    assertThat(countInstances("acme/gps/counter")).isOne();
  }

  @Test
  void damagedManifestDoesNotLetAnotherClusterDeleteBackups() throws IOException {
    String intactId = backups.createBackup(access, false).id();
    store.writeObject("manifests/" + backups.createBackup(access, false).id(), new byte[1]);
    stopCluster();
    startCluster();

    tryRun("backup", "create", "--keep=1", "--target=" + directory.resolve("target"))
        .assertFailure("acme", "another cluster");

    backups.verifyBackup(intactId);
  }

  @Test
  void scheduledBackupDoesNotDisplaceWhatIsStillToBeRestored() throws Throwable {
    String id = backups.createBackup(access, false).id();
    String[] scheduledBackup = {
      "backup", "create", "--keep=1", "--target=" + directory.resolve("target")
    };
    run("tenant", "remove", "acme", "--discard-unread");
    Executable finishRestore = startPausedRestore(id, SkipCounters.class);
    tryRun(scheduledBackup).assertFailure("acme", "restore");
    finishRestore.execute();
    run(scheduledBackup);

    stopCluster();
    startCluster();
    tryRun(scheduledBackup).assertFailure("acme", "another cluster");
    backups.restoreBackup(access, backups.resolveId(null), null);
    run(scheduledBackup);

    assertThat(countInstances("acme/gps/counter")).isOne();
  }

  @Test
  void restoreThatStopsAtAnyStepLeavesNoSettingAndCanBeRepeated() throws IOException {
    run("tenant", "quota", "--default", "--timer-count=10");
    run("subscription", "create", "--all-tenants", "workers", "--replace-default");
    run("token", "create", "--all-tenants", "--role=admin");
    CatalogBackup original = exportCatalog();
    String id = backups.createBackup(access, false).id();
    stopCluster();
    startCluster();
    CatalogBackup empty = exportCatalog();

    for (int step = 0; ; step++) {
      AtomicInteger remainingCount = new AtomicInteger(step);
      if (!isRestoreInterrupted(
          id, request -> request instanceof Record && remainingCount.getAndDecrement() == 0)) {
        break;
      }
      assertThat(listSettings(exportCatalog())).isEqualTo(listSettings(empty));
    }

    run("token", "resume", "--all");
    assertThat(listSettings(exportCatalog())).isEqualTo(listSettings(original));
    assertThat(run("outputs", "--all-tenants", "--subscription=workers", "--json").parseRows())
        .hasSize(1);
    assertThat(countInstances("acme/gps/counter")).isOne();
  }

  @Test
  void restoredTenantFollowsTheDefaultQuotas() throws IOException {
    run("tenant", "quota", "--default", "--timer-count=10");
    run("tenant", "quota", "acme", "--instance-count=77");
    String id = backups.createBackup(access, false).id();
    for (String tenant : Arrays.asList(null, "acme")) {
      run("tenant", "remove", "acme", "--discard-unread");
      run("tenant", "quota", "--default", "--timer-count=20");
      backups.restoreBackup(access, id, tenant);

      run("tenant", "quota", "--default", "--timer-count=30", "--instance-count=99");

      assertThat(exportCatalog().tenants().getFirst().quotas())
          .extracting(quotas -> quotas.timerCount(), quotas -> quotas.instanceCount())
          .containsExactly(30L, 77L);
    }
  }

  @Test
  void removingTheTenantOfAnInterruptedRestoreRemovesItsBinaries() {
    GetBinary binary =
        new GetBinary(exportCatalog().streams().getFirst().listBinaryHashes().getFirst());
    String id = backups.createBackup(access, false).id();
    run("tenant", "remove", "acme", "--discard-unread");
    assertThat(
            isRestoreInterrupted(
                id,
                request ->
                    request instanceof RestoreObjects objects && !objects.streams().isEmpty()))
        .isTrue();

    run("tenant", "remove", "acme", "--discard-unread");

    assertThatThrownBy(() -> access.callCatalog(binary)).hasMessageContaining("removed");
  }

  @Test
  void readerOfAllTenantsGetsRestoredOutputsOnlyAfterTheRestore() throws Throwable {
    String id = backups.createBackup(access, false).id();
    run("tenant", "remove", "acme", "--discard-unread");
    run("subscription", "create", "--all-tenants", "workers");
    String[] read = {"outputs", "--all-tenants", "--subscription=workers", "--json"};
    Executable finishRestore = startPausedRestore(id, FinishRestore.class);

    var reading = CompletableFuture.supplyAsync(() -> run(read), Thread::startVirtualThread);
    List<?> early;
    try (OutputConsumer consumer =
        client.createConsumer(ConsumerOptions.of(PartitionRequest.ALL_STREAMS))) {
      early = consumer.poll(Duration.ofSeconds(2));
    }
    boolean hasEndedEarly = reading.isDone();
    finishRestore.execute();

    assertThat(early).isEmpty();
    assertThat(hasEndedEarly).isFalse();
    assertThat(reading.join().parseRows()).hasSize(1);
  }

  @Test
  void restoresStreamsWhoseVersionsExceedOneRequest() {
    CatalogBackup catalog = exportCatalog();
    Version deployed = catalog.streams().getFirst().modules().getFirst().getCurrentVersion();
    List<Version> versions =
        IntStream.rangeClosed(1, 800)
            .mapToObj(
                number ->
                    new Version(
                            number,
                            deployed.sha256(),
                            deployed.sizeBytes(),
                            deployed.deployedAtMillis(),
                            number,
                            deployed.executionLevel(),
                            0,
                            0,
                            false)
                        .withExpiredCount(number < 800 ? 1 : 0))
            .toList();
    List<ModuleDefinition> modules =
        IntStream.range(0, 8)
            .mapToObj(index -> new ModuleDefinition(0, "m" + index, versions))
            .toList();
    RestoreIds ids = beginRestore("large", 16);
    for (int index = 0; index < 16; index++) {
      StreamDefinition stream =
          new StreamDefinition(
              ids.firstStreamIds().getFirst() + index,
              0,
              "large",
              "s" + index,
              false,
              modules,
              List.of());
      access.callCatalog(
          new RestoreObjects(ids.firstTenantId(), List.of(), List.of(stream), List.of()));
    }
    access.callCatalog(new FinishRestore(ids.firstTenantId(), null));
    String id = backups.createBackup(access, false).id();
    run("tenant", "remove", "large", "--discard-unread");

    backups.restoreBackup(access, id, "large");

    assertThat(exportCatalog().streams()).hasSize(17);
  }

  @Test
  void discardsAnUnfinishedRestoreThatExceedsOneChange() {
    String id = backups.createBackup(access, false).id();
    run("tenant", "remove", "acme", "--discard-unread");
    int firstTenantId = beginRestore("acme", 1).firstTenantId();
    for (int start = 0; start < 220_000; start += 10_000) {
      List<SavedToken> tokens =
          IntStream.range(start, start + 10_000)
              .mapToObj("%064d"::formatted)
              .map(
                  hash ->
                      new SavedToken(
                          new Token(hash.substring(48), "acme", Principal.Role.SEND, 0, null),
                          hash))
              .toList();
      access.callCatalog(new RestoreObjects(firstTenantId, List.of(), List.of(), tokens));
    }

    assertThat(backups.restoreBackup(access, id, "acme")).isOne();
  }

  private RestoreIds beginRestore(String tenant, int streamCount) {
    return access.callCatalog(
        new BeginRestore(
            List.of(new SavedTenant(1, tenant, Quotas.DEFAULT, List.of())),
            List.of(new StreamOrigin(1, streamCount, 0, 1, 2, List.of()))));
  }

  private static List<Object> listSettings(CatalogBackup catalog) {
    return List.of(
        catalog.defaultQuotas(),
        catalog.tokens(),
        catalog.clusterSubscriptions(),
        catalog.tenants().size());
  }

  private boolean isRestoreInterrupted(String id, Predicate<Object> isLastRequest) {
    Executable interrupt =
        () -> {
          throw new Interruption();
        };
    try {
      backups.restoreBackup(
          intercept(ClusterAccess.class, access, isLastRequest, interrupt), id, null);
      return false;
    } catch (Interruption _) {
      return true;
    }
  }

  /** Runs a restore up to its first request of {@code type}, and returns what finishes it. */
  private Executable startPausedRestore(String id, Class<?> type) throws InterruptedException {
    CountDownLatch paused = new CountDownLatch(1);
    CountDownLatch resumed = new CountDownLatch(1);
    ClusterAccess pausing =
        intercept(
            ClusterAccess.class,
            access,
            type::isInstance,
            () -> {
              paused.countDown();
              resumed.await();
            });
    CompletableFuture<?> restore =
        CompletableFuture.runAsync(
            () -> new Backups(store).restoreBackup(pausing, id, "acme"),
            Thread::startVirtualThread);
    paused.await();
    return () -> {
      resumed.countDown();
      restore.join();
    };
  }

  private ClusterAccess interceptAfterCut(Executable action) {
    AtomicBoolean isCutTaken = new AtomicBoolean();
    return intercept(
        ClusterAccess.class,
        access,
        request -> {
          isCutTaken.compareAndSet(false, request instanceof ResumeForwarding);
          return isCutTaken.get() && request instanceof ExportCatalog;
        },
        action);
  }

  private void setConfigs(int firstValue, int endValue) throws IOException {
    for (int value = firstValue; value < endValue; value++) {
      run(
          "module",
          "config",
          "set",
          "acme/gps/counter",
          writeFile("config", Integer.toString(value)));
    }
  }
}
