package dev.pawl.control.service;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pawl.control.catalog.Catalog;
import dev.pawl.control.catalog.Row.ClusterRow;
import dev.pawl.control.catalog.Row.NodeRow;
import dev.pawl.control.catalog.Row.NodeState;
import dev.pawl.control.catalog.Secrets;
import dev.pawl.control.catalog.Transaction;
import dev.pawl.control.catalog.VersionRules;
import dev.pawl.control.validation.ModuleValidator;
import dev.pawl.control.validation.ModuleValidator.ValidModule;
import dev.pawl.protocol.CatalogBackup.SavedTenant;
import dev.pawl.protocol.CatalogBackup.SavedToken;
import dev.pawl.protocol.CatalogRequest.BeginRestore;
import dev.pawl.protocol.CatalogRequest.CreateToken;
import dev.pawl.protocol.CatalogRequest.DeployModule;
import dev.pawl.protocol.CatalogRequest.ListSubscriptions;
import dev.pawl.protocol.CatalogRequest.RemoveStream;
import dev.pawl.protocol.CatalogRequest.RestoreObjects;
import dev.pawl.protocol.CatalogRequest.RollBackModule;
import dev.pawl.protocol.CatalogRequest.SetModuleConfig;
import dev.pawl.protocol.CatalogRequest.Tenant;
import dev.pawl.protocol.CatalogRequest.Token;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.ModuleDefinition;
import dev.pawl.protocol.NodeSpec;
import dev.pawl.protocol.PartitionRequest;
import dev.pawl.protocol.Partitioner;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.Principal;
import dev.pawl.protocol.Quotas;
import dev.pawl.protocol.StreamDefinition;
import dev.pawl.protocol.StreamOrigin;
import dev.pawl.protocol.frames.TokenSecrets;
import dev.pawl.protocol.values.CodeId;
import dev.pawl.sandbox.api.ExecutionLevel;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class CommandsTest {
  private static final Principal OPERATOR = Principal.OPERATOR;
  private static final int ALL_STREAMS = PartitionRequest.ALL_STREAMS;

  private static final String SECRET = TokenSecrets.generateSecret(new SplittableRandom(1));

  private Catalog catalog = Catalog.EMPTY;

  private final Tenant tenant = createTenant("acme");

  @ParameterizedTest
  @ValueSource(strings = {"", "a/b", "..", "-flag", "a b", "a\n", "naïve"})
  void invalidNameIsRefused(String name) {
    assertFails(ErrorCode.INVALID_ARGUMENT, () -> createTenant(name));
    assertFails(ErrorCode.INVALID_ARGUMENT, () -> deploy("acme", name, 1, false));
  }

  /** If its tenant is removed before that version too, a restore must suspend every token. */
  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void revocationBeforeClusterVersion3IsRememberedOrInDoubt(int removalVersion) {
    setClusterVersion(2);
    Token revoked = createToken(SECRET);
    Token kept = createToken(TokenSecrets.generateSecret(new SplittableRandom(2)));
    commit(it -> new TenantCommands(it, OPERATOR).revokeToken(revoked.id()));
    setClusterVersion(removalVersion);
    commit(it -> new TenantCommands(it, OPERATOR).removeTenant("acme"));
    setClusterVersion(3);

    assertThat(Revocations.isRevoked(catalog, revoked, List.of(tenant.id())))
        .as("the revocation is remembered")
        .isEqualTo(removalVersion == 3);
    createTenant("acme");
    commit(it -> new TenantCommands(it, OPERATOR).removeTenant("acme"));
    assertThat(catalog.getRevocations())
        .map(row -> Revocations.toLedgerEntry(row).isCompleteSince(tenant.id(), null))
        .containsExactly(removalVersion == 3);
    assertThat(Revocations.isRevoked(catalog, kept, List.of(tenant.id()))).isFalse();
    assertThat(Revocations.isRevoked(catalog, revoked, List.of()))
        .as("a token that this cluster may never have had")
        .isFalse();
  }

  @Test
  void removedTenantsWithoutRevocationsDoNotEvictARevocation() {
    setClusterVersion(3);
    Token revoked = createToken(SECRET);
    commit(it -> new TenantCommands(it, OPERATOR).revokeToken(revoked.id()));
    removeTenant("acme");

    for (int index = 0; index < 4_010; index++) {
      removeTenant(createTenant("trial-" + index).name());
    }

    assertThat(Revocations.isRevoked(catalog, revoked, List.of())).isTrue();
    assertThat(catalog.getRevocations()).hasSize(4_002);
  }

  @Test
  void revocationsLackTheNameOfARemovedTenant() {
    setClusterVersion(3);
    Token revoked = createToken(SECRET);
    commit(it -> new TenantCommands(it, OPERATOR).revokeToken(revoked.id()));

    removeTenant("acme");

    assertThat(catalog.getRevocations()).singleElement().asString().doesNotContain("acme");
  }

  @Test
  void removalOfANamesakeRevokesNoTokenOfAnEarlierTenant() {
    setClusterVersion(2);
    Token kept = createToken(SECRET);
    removeTenant("acme");
    setClusterVersion(3);

    removeTenant(createTenant("acme").name());

    assertThat(Revocations.isRevoked(catalog, kept, List.of(tenant.id()))).isFalse();
  }

  @Test
  void restoreThatNamesNoSavedTenantsKeepsATokenRevokedBeforeClusterVersion3() {
    setClusterVersion(2);
    Token revoked = createToken(SECRET);
    commit(it -> new TenantCommands(it, OPERATOR).revokeToken(revoked.id()));
    setClusterVersion(3);
    removeTenant("acme");
    var saved = new SavedTenant(tenant.id(), "acme", Quotas.DEFAULT, List.of());
    var begin = new BeginRestore(List.of(saved), List.of(), /* sendsRenewals= */ false, 0);
    int firstTenantId = commit(it -> new BackupCommands(it).beginRestore(begin)).firstTenantId();
    var tokens = List.of(new SavedToken(revoked, Secrets.computeSha256(SECRET)));
    var request = new RestoreObjects(firstTenantId, List.of(), List.of(), tokens);

    commit(it -> new BackupCommands(it).restoreObjects(request));

    assertThat(catalog.findToken(revoked.id())).isNotNull();
  }

  private void removeTenant(String name) {
    commit(it -> new TenantCommands(it, OPERATOR).removeTenant(name));
  }

  private Token createToken(String secret) {
    var request = new CreateToken("acme", Principal.Role.SEND, secret);
    return commit(it -> new TenantCommands(it, OPERATOR).createToken(request, null, 0));
  }

  @Test
  void revisionRisesOnlyWhenDefinitionsChange() {
    assertThat(createTenant("acme")).isEqualTo(tenant);
    createTenant("other");
    commit(
        transaction ->
            new TenantCommands(transaction, OPERATOR)
                .createToken(new CreateToken("acme", Principal.Role.SEND, SECRET), null, 0));
    assertThat(catalog.getRevision()).isZero();

    deploy("acme", "s", 1, false);
    setModuleQuota(100);

    assertThat(catalog.getRevision()).isEqualTo(2);
    assertThat(catalog.getQuotas(tenant.id()).moduleBytes()).isEqualTo(100);
  }

  @Test
  void replacementKeepsTheModuleIdAndAResetChangesIt() {
    ModuleDefinition first = deploy("acme", "s", 10, false);
    ModuleDefinition second = deploy("acme", "s", 20, false);
    ModuleDefinition third = rollBack(0);

    assertThat(third.id()).isEqualTo(first.id()).isEqualTo(second.id());
    assertThat(third.versions())
        .extracting(ModuleDefinition.Version::sizeBytes)
        .containsExactly(10, 20, 10);

    ModuleDefinition reset = deploy("acme", "s", 20, true);

    assertThat(reset.id()).isNotEqualTo(first.id());
    assertThat(reset.versions()).extracting(ModuleDefinition.Version::number).containsExactly(4);
    assertThat(catalog.findBinary("size-10")).isNull();
    assertThat(catalog.findBinary("size-20")).isNotNull();
    assertFails(ErrorCode.NOT_FOUND, () -> rollBack(0));
  }

  @Test
  void deployOfTheCurrentBinaryChangesNothingUnlessItResetsState() {
    ModuleDefinition first = deploy("acme", "s", 10, false);
    long version = catalog.getVersion();

    assertThat(deploy("acme", "s", 10, false)).isEqualTo(first);
    assertThat(catalog.getVersion()).isEqualTo(version);
    assertThat(deploy("acme", "s", 10, true).id()).isNotEqualTo(first.id());
  }

  @Test
  void deploySelectsTheHighestLevelOfTheClusterVersion() {
    var request =
        new DeployModule("acme", "s", "m", "export function onMessage() {}".getBytes(UTF_8), false);
    setClusterVersion(2);
    assertThat(
            new ModuleCommands(new Transaction(catalog), OPERATOR).getInheritance(request).level())
        .isEqualTo(ExecutionLevel.INITIALIZER);
    setClusterVersion(3);
    assertThat(
            new ModuleCommands(new Transaction(catalog), OPERATOR).getInheritance(request).level())
        .isEqualTo(ExecutionLevel.SECOND_SCRIPT_ENGINE);
    setClusterVersion(5);
    assertThat(
            new ModuleCommands(new Transaction(catalog), OPERATOR).getInheritance(request).level())
        .isEqualTo(ExecutionLevel.THIRD_SCRIPT_ENGINE);
    setClusterVersion(6);
    assertThat(
            new ModuleCommands(new Transaction(catalog), OPERATOR).getInheritance(request).level())
        .isEqualTo(ExecutionLevel.CURRENT);
    assertThat(ModuleCommands.getLatestLevel(catalog, new byte[] {0, 'a', 's', 'm'}))
        .isEqualTo(ExecutionLevel.THIRD_SCRIPT_ENGINE);
  }

  @ParameterizedTest
  @CsvSource({"SECOND_SCRIPT_ENGINE, 3", "THIRD_SCRIPT_ENGINE, 4", "FOURTH_SCRIPT_ENGINE, 6"})
  void restoreOfAModuleNeedsTheClusterVersionOfItsLevel(ExecutionLevel level, int version) {
    setClusterVersion(version - 1);
    var begin =
        new BeginRestore(
            List.of(new SavedTenant(1, "saved", Quotas.DEFAULT, List.of())),
            List.of(new StreamOrigin(1, 1, 0, 1, 2, List.of())));
    var ids = commit(transaction -> new BackupCommands(transaction).beginRestore(begin));
    var code = new VersionRules.Code("a", 1, level.ordinal(), 0, false);
    var module =
        new ModuleDefinition(0, "m", List.of(VersionRules.createDeploy(List.of(), 1, code, 0)));
    var stream =
        new StreamDefinition(
            ids.firstStreamIds().getFirst(), 0, "saved", "s", false, List.of(module), List.of());
    var request = new RestoreObjects(ids.firstTenantId(), List.of(), List.of(stream), List.of());

    assertThatThrownBy(() -> new BackupCommands(new Transaction(catalog)).restoreObjects(request))
        .hasMessageContaining("needs cluster version " + version);
  }

  @Test
  void restoredStreamKeepsItsHoldAfterALoss() {
    setClusterVersion(4);
    var begin =
        new BeginRestore(
            List.of(new SavedTenant(1, "saved", Quotas.DEFAULT, List.of())),
            List.of(new StreamOrigin(1, 1, 0, 1, 2, List.of())));
    var ids = commit(transaction -> new BackupCommands(transaction).beginRestore(begin));
    int streamId = ids.firstStreamIds().getFirst();
    var stream = new StreamDefinition(streamId, 0, "saved", "s", false, List.of(), List.of());
    var streams = List.of(stream.withHoldAfterLoss(true));
    var request = new RestoreObjects(ids.firstTenantId(), List.of(), streams, List.of());

    commit(transaction -> new BackupCommands(transaction).restoreObjects(request));

    assertThat(catalog.findStream(streamId).isHeldAfterLoss()).isTrue();
  }

  @Test
  void catalogPinsANodesLastCertificatesFromClusterVersion4() {
    Transaction transaction = new Transaction(catalog);
    transaction.put(new NodeRow(new NodeSpec(9, "host:1", ""), NodeState.ACTIVE));
    transaction.put(catalog.getCluster().withClusterVersion(3));
    new NodeCommands(transaction).pinCertificate(9, "early");
    assertThat(transaction.getCatalog().getCertificateFingerprints(9)).isEmpty();
    transaction.put(catalog.getCluster().withClusterVersion(4));

    for (String fingerprint : "a b c d e f g h i i".split(" ", -1)) {
      new NodeCommands(transaction).pinCertificate(9, fingerprint);
    }

    assertThat(transaction.getCatalog().getCertificateFingerprints(9))
        .containsExactly("i", "h", "g", "f", "e", "d", "c", "b");
  }

  @Test
  void resetKeepsTheFirstIdFromClusterVersion3() {
    setClusterVersion(2);
    int firstId = deploy("acme", "s", 10, false).id();
    deploy("acme", "other", 10, false);
    assertThat(deploy("acme", "other", 10, true).firstId()).isZero();
    setClusterVersion(3);

    deploy("acme", "s", 10, true);
    deploy("acme", "s", 10, true);

    assertThat(deploy("acme", "s", 20, false).firstId()).isEqualTo(firstId);
  }

  @Test
  void delayedRollbackLeavesALaterDeployInForce() {
    List.of(10, 20, 30).forEach(sizeBytes -> deploy("acme", "s", sizeBytes, false));

    assertFails(ErrorCode.GENERATION_MISMATCH, () -> rollBackFrom(2));

    assertThat(List.of(rollBackFrom(3), rollBackFrom(3))).containsExactly(true, false);
  }

  @Test
  void forcedRollbackOfAnOlderClientIsRefused() {
    List.of(10, 20).forEach(sizeBytes -> deploy("acme", "s", sizeBytes, false));
    var request = new RollBackModule("acme", "s", "m", 0, /* isForced= */ true, 0);

    assertThatThrownBy(
            () -> new ModuleCommands(new Transaction(catalog), OPERATOR).rollBack(request, 0))
        .hasMessageContaining("deploy a binary with a higher state_version");
  }

  @Test
  void declarationNeedsClusterVersion4() {
    setClusterVersion(3);
    byte[] script = "export const stateVersion = 2; export function onMessage() {}".getBytes(UTF_8);
    var request = new DeployModule("acme", "s", "m", script, false);
    var valid =
        new ValidModule(
            new ModuleValidator.Source(
                script, ModuleCommands.getLatestLevel(catalog, script), new byte[0]),
            new VersionRules.Code("a", 1, 0, 0, false));

    assertThatThrownBy(
            () -> new ModuleCommands(new Transaction(catalog), OPERATOR).deploy(request, valid, 0))
        .hasMessageContaining("needs cluster version 4");
  }

  /** Returns whether the rollback has changed the module. */
  private boolean rollBackFrom(int currentVersion) {
    var request = new RollBackModule("acme", "s", "m", 0, false, currentVersion);
    return commit(transaction -> new ModuleCommands(transaction, OPERATOR).rollBack(request, 0))
        .isChanged();
  }

  @Test
  void configurationOfARunningRolloutCannotBeSet() {
    setClusterVersion(2);
    deploy("acme", "s", 10, false);
    byte[] config = {1};
    var rollout = new DeployModule("acme", "s", "m", new byte[10], false, config, 10);
    var valid =
        new ValidModule(
            new ModuleValidator.Source(
                rollout.wasm(), ModuleCommands.getLatestLevel(catalog, rollout.wasm()), config),
            new VersionRules.Code(
                new CodeId(
                    "size-10",
                    ModuleCommands.getLatestLevel(catalog, rollout.wasm()).ordinal(),
                    "config"),
                10,
                1,
                0,
                false,
                null));
    commit(transaction -> new ModuleCommands(transaction, OPERATOR).deploy(rollout, valid, 0));
    var request = new SetModuleConfig("acme", "s", "m", config);

    assertThatThrownBy(
            () ->
                commit(
                    transaction ->
                        new ModuleCommands(transaction, OPERATOR).setConfig(request, valid, 0)))
        .hasMessageContaining("first run 'pawl module promote'");
  }

  @Test
  void collectorSumsEachTenantsModulesOnceAndLetsTenantsTakeTurns() {
    List<String> tenantNames = List.of("acme", "b", "c", "d", "e", "f");
    for (String name : tenantNames) {
      createTenant(name);
      for (int index = 0; index < 10 * 9; index++) {
        deploy(name, "s" + index / 9, 1 + index % 9, false);
      }
    }
    List<String> summedNames = new ArrayList<>();
    var schedule =
        new CollectionSchedule(
            (_, row) -> {
              summedNames.add(row.name());
              return Long.MAX_VALUE;
            });

    List<CollectionSchedule.Job> jobs = new ArrayList<>(schedule.startJobs(catalog, 0));

    assertThat(summedNames).isEqualTo(tenantNames);
    assertThat(schedule.startJobs(catalog, 0)).isEmpty();
    jobs.forEach(schedule::finishJob);
    jobs.addAll(schedule.startJobs(catalog, 0));
    assertThat(jobs).hasSize(8).doesNotHaveDuplicates();
    assertThat(jobs.stream().map(CollectionSchedule.Job::tenantId).distinct())
        .hasSameSizeAs(tenantNames);
  }

  private void setClusterVersion(int version) {
    Transaction transaction = new Transaction(catalog);
    transaction.put(new ClusterRow(1, new Partitioner(1, 2, 1), 1, 0, version));

    catalog = catalog.apply(transaction.finish());
  }

  @Test
  void tenantOverItsModuleQuotaCanRollBack() {
    deploy("acme", "s", 10, false);
    deploy("acme", "s", 20, false);
    setModuleQuota(1);

    assertThat(rollBack(0).getCurrentVersion().sizeBytes()).isEqualTo(10);
  }

  @Test
  void moduleQuotaCountsEachRetainedBinaryOnce() {
    setModuleQuota(100);
    deploy("acme", "s", 60, false);
    deploy("acme", "t", 60, false);

    assertFails(ErrorCode.QUOTA_EXCEEDED, () -> deploy("acme", "s", 41, false));
    assertThat(deploy("acme", "s", 40, false).versions()).hasSize(2);
  }

  @Test
  void expiredTokenGivesWayAtTheLimit() {
    SplittableRandom random = new SplittableRandom(2);
    LongConsumer createToken =
        nowMillis ->
            commit(
                transaction ->
                    new TenantCommands(transaction, OPERATOR)
                        .createToken(
                            new CreateToken(
                                "acme",
                                Principal.Role.SEND,
                                TokenSecrets.generateSecret(random),
                                5_000L),
                            null,
                            nowMillis));
    LongStream.range(0, 1_000).forEach(createToken);

    assertFails(ErrorCode.QUOTA_EXCEEDED, () -> createToken.accept(4_999));
    createToken.accept(9_000);

    assertThat(catalog.getTokens())
        .hasSize(1_000)
        .noneMatch(row -> row.token().expiresAtMillis() == 5_000);
  }

  @Test
  void removingATenantLeavesWhatAnotherUses() {
    createTenant("acme2");
    deploy("acme", "s", 10, false);
    deploy("acme", "t", 20, false);
    deploy("acme2", "s", 10, false);
    commit(
        transaction ->
            new TenantCommands(transaction, OPERATOR)
                .createToken(new CreateToken("acme", Principal.Role.SEND, SECRET), null, 0));

    commit(transaction -> new TenantCommands(transaction, OPERATOR).removeTenant("acme"));

    assertThat(catalog.getStreams())
        .extracting(stream -> stream.definition().tenant())
        .containsExactly("acme2");
    assertThat(catalog.getTokens()).isEmpty();
    assertThat(catalog.findBinary("size-10")).isNotNull();
    assertThat(catalog.findBinary("size-20")).isNull();
    assertThat(createTenant("acme").id()).isNotEqualTo(tenant.id());
  }

  @Test
  void clusterSubscriptionReplacesTheDefaultOnesWhileItExists() {
    deploy("acme", "before", 1, false);
    commit(
        transaction ->
            new SubscriptionCommands(transaction, OPERATOR, ALL_STREAMS).create("all", true));
    deploy("acme", "during", 1, false);
    commit(
        transaction -> new SubscriptionCommands(transaction, OPERATOR, ALL_STREAMS).delete("all"));
    deploy("acme", "later", 1, false);

    assertThat(catalog.getStreams())
        .extracting(stream -> stream.definition().subscriptions().size())
        .containsExactly(0, 0, 1);
  }

  @Test
  void rolesLimitWhatATokenDoesInItsOwnTenant() {
    deploy("acme", "s", 1, false);
    Principal reader = new Principal(tenant.id(), Principal.Role.READ);
    Principal sender = new Principal(tenant.id(), Principal.Role.SEND);
    Transaction transaction = new Transaction(catalog);

    assertThat(new SubscriptionCommands(transaction, reader, 1).create("default", false).name())
        .isEqualTo("default");
    assertThat(new ModuleCommands(transaction, sender).describeStream("acme", "s").id())
        .isEqualTo(1);
    assertFails(
        ErrorCode.PERMISSION_DENIED,
        () -> new SubscriptionCommands(transaction, reader, 1).create("x", false));
    assertFails(ErrorCode.PERMISSION_DENIED, () -> new ListSubscriptions(1).authorize(sender));
    assertFails(ErrorCode.PERMISSION_DENIED, () -> new RemoveStream("acme", "s").authorize(reader));
    assertFails(
        ErrorCode.PERMISSION_DENIED,
        () -> new RollBackModule("acme", "s", "m", 0).authorize(sender));
    assertFails(
        ErrorCode.PERMISSION_DENIED,
        () -> new CreateToken("acme", Principal.Role.ADMIN, SECRET).authorize(reader));
  }

  @Property(tries = 50, seed = "3")
  void binariesAreKeptExactlyWhileAVersionNamesThem(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    Catalog start = catalog;
    for (int step = 0; step < 50; step++) {
      String stream = "s" + random.nextInt(3);
      if (random.nextInt(5) == 0 && catalog.findStreamRow("acme", stream) != null) {
        commit(
            transaction -> new ModuleCommands(transaction, OPERATOR).removeStream("acme", stream));
      } else {
        deploy("acme", stream, random.nextInt(6), random.nextBoolean());
      }
      Catalog rebuilt = start.apply(start.computeMutationsTo(catalog));
      for (int size = 0; size < 6; size++) {
        String sha256 = "size-" + size;
        boolean isNamed =
            catalog.getStreams().stream()
                .flatMap(row -> row.getVersions().stream())
                .anyMatch(version -> version.sha256().equals(sha256));
        assertThat(catalog.findBinary(sha256) != null).isEqualTo(isNamed);
        assertThat(rebuilt.isBinaryReferenced(sha256)).isEqualTo(isNamed);
      }
    }
  }

  private Tenant createTenant(String name) {
    return commit(transaction -> new TenantCommands(transaction, OPERATOR).createTenant(name));
  }

  private void setModuleQuota(long moduleBytes) {
    commit(
        transaction ->
            new TenantCommands(transaction, OPERATOR)
                .setQuotas("acme", new Quotas(1, 1, 1, 1, 1, 1, 1, moduleBytes).toLimits()));
  }

  private ModuleDefinition deploy(
      String tenantName, String stream, int sizeBytes, boolean resetState) {
    var target = new DeployModule(tenantName, stream, "m", new byte[sizeBytes], resetState);
    var valid =
        new ValidModule(
            new ModuleValidator.Source(
                target.wasm(), ModuleCommands.getLatestLevel(catalog, target.wasm()), new byte[0]),
            new VersionRules.Code("size-" + sizeBytes, sizeBytes, 0, 0, false));
    return commit(transaction -> new ModuleCommands(transaction, OPERATOR).deploy(target, valid, 0))
        .module();
  }

  private ModuleDefinition rollBack(int version) {
    var request = new RollBackModule("acme", "s", "m", version);
    return commit(transaction -> new ModuleCommands(transaction, OPERATOR).rollBack(request, 0))
        .module();
  }

  /** Applies the command's mutations as a follower would. */
  private <R> R commit(Function<Transaction, R> command) {
    Transaction transaction = new Transaction(catalog);
    R result = command.apply(transaction);
    catalog = catalog.apply(transaction.finish());
    return result;
  }

  private static void assertFails(ErrorCode expectedCode, Runnable command) {
    assertThatThrownBy(command::run)
        .isInstanceOfSatisfying(
            PawlException.class, e -> assertThat(e.getCode()).isEqualTo(expectedCode));
  }
}
