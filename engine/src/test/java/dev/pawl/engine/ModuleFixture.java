package dev.pawl.engine;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.pawl.control.catalog.InferredLayouts;
import dev.pawl.control.catalog.LayoutRules;
import dev.pawl.control.catalog.VersionRetention;
import dev.pawl.control.catalog.VersionRules;
import dev.pawl.protocol.ModuleDefinition;
import dev.pawl.protocol.ModuleDefinition.Version;
import dev.pawl.protocol.PartitionRequest.BacktestFinding;
import dev.pawl.protocol.PartitionRequest.BacktestModule;
import dev.pawl.protocol.PartitionRequest.BacktestPage;
import dev.pawl.protocol.PartitionRequest.CandidateCode;
import dev.pawl.protocol.PartitionRequest.GetModuleUsage;
import dev.pawl.protocol.PartitionRequest.MigrateInstances;
import dev.pawl.protocol.PartitionRequest.MigrationCounts;
import dev.pawl.protocol.PartitionRequest.MigrationPage;
import dev.pawl.protocol.PartitionRequest.ModuleId;
import dev.pawl.protocol.PartitionRequest.RebuildConfig;
import dev.pawl.protocol.PartitionRequest.RebuildInstances;
import dev.pawl.protocol.PartitionRequest.RebuildPage;
import dev.pawl.protocol.PartitionRequest.RebuildResult;
import dev.pawl.protocol.PartitionRequest.RetireVersions;
import dev.pawl.protocol.PartitionRequest.VersionsInUse;
import dev.pawl.protocol.Rollout;
import dev.pawl.protocol.values.CodeId;
import dev.pawl.protocol.wire.Bytes;
import dev.pawl.sandbox.api.StateVersions;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Changes module {@code m} of stream 1 by the catalog's own rules. A binary is a script. */
final class ModuleFixture {
  static final int MODULE_ID = 100;

  private final PartitionFixture partition;
  private ModuleDefinition module;
  private int lostNumber;
  private long lastCodeId;

  ModuleFixture(PartitionFixture partition) {
    this(partition, MODULE_ID, "m");
  }

  /** For a further module of the stream. */
  ModuleFixture(PartitionFixture partition, int id, String name) {
    this.partition = partition;
    module = new ModuleDefinition(id, name, List.of());
  }

  ModuleDefinition getDefinition() {
    return module;
  }

  /** Deploys as release 0.2.0 does. */
  void deployBinary(String script, boolean exportsUpgrade) {
    var code = new VersionRules.Code(script, 0, 0, 0, exportsUpgrade);
    addVersion(InferredLayouts.createDeploy(module.versions(), getNextNumber(), code, 0));
  }

  /** Deploys a binary that declares {@code declared}, or else nothing. Throws if it is refused. */
  void deployDeclared(String script, boolean exportsUpgrade, StateVersions declared) {
    String config =
        module.versions().isEmpty() ? CodeId.NO_CONFIG : module.getCurrentVersion().configSha256();
    var code =
        new VersionRules.Code(
            new CodeId(script, 0, config), 0, config.length(), 0, exportsUpgrade, declared);
    addCheckedVersion(VersionRules.createDeploy(module.versions(), getNextNumber(), code, 0));
  }

  /** Changes the configuration as this release does. Throws if that is refused. */
  void setConfig(String config) {
    Version version = createConfigChange(config);
    if (version.isLayoutInferred()) {
      addCheckedVersion(version);
    } else {
      addVersion(version);
    }
  }

  private Version createConfigChange(String config) {
    Version current = module.getCurrentVersion();
    var code =
        new VersionRules.Code(
            new CodeId(current.sha256(), 0, config), 0, config.length(), 0, false, null);
    return VersionRules.createConfigChange(current, getNextNumber(), code, 0);
  }

  MigrationCounts migrateInstances() {
    MigrationCounts counts = MigrationCounts.ZERO;
    byte[] pageToken = Bytes.EMPTY;
    do {
      MigrationPage page = partition.call(new MigrateInstances(1, "m", pageToken, MODULE_ID));
      counts = counts.add(page.counts());
      pageToken = page.nextPageToken();
    } while (pageToken.length > 0);
    return counts;
  }

  /** Adds {@code count} versions that differ only in their configuration. */
  void changeConfig(int count) {
    for (int index = 0; index < count; index++) {
      addVersion(createConfigChange("config-" + getNextNumber()));
    }
  }

  /** Returns whether the rollback has added a version. Only release 0.2.0 forces one. */
  boolean restoreVersion(int number, boolean isForced) {
    Version version = VersionRules.createRollback(module, getNextNumber(), number, 0).orElse(null);
    Version current = module.getCurrentVersion();
    if (isForced && (version != null || !current.isForced())) {
      Version target = version == null ? current : version;
      version =
          new Version(
              getNextNumber(),
              target.sha256(),
              0,
              0,
              target.layout(),
              0,
              0,
              number,
              /* isForced= */ true,
              target.configSha256(),
              target.configBytes(),
              0,
              Version.INFERRED,
              /* declaresLayout= */ false,
              0,
              /* isAborted= */ false);
    }
    if (version != null) {
      addVersion(version);
    }
    return version != null;
  }

  void setRollout(Rollout rollout) {
    setDefinition(module.withRollout(rollout));
  }

  /** Does the work of a collector that is short of space. */
  void collectVersions() {
    int firstKept = VersionRetention.getFirstKept(module, 0, true);
    VersionsInUse page = new VersionsInUse(List.of(), Bytes.EMPTY);
    do {
      page =
          partition.call(
              new RetireVersions(
                  1,
                  MODULE_ID,
                  module.getCurrentVersion().number(),
                  firstKept,
                  page.nextPageToken()));
    } while (page.nextPageToken().length > 0);
    setDefinition(
        module.withVersions(VersionRetention.dropUnused(module, firstKept, page.numbers())));
  }

  RebuildResult rebuildInstance(String key) {
    return rebuildInstance(key, RebuildConfig.CURRENT);
  }

  RebuildResult rebuildInstance(String key, RebuildConfig config) {
    RebuildPage page = new RebuildPage(List.of(), Bytes.EMPTY);
    while (page.results().isEmpty()) {
      page =
          partition.call(
              new RebuildInstances(1, "m", key, false)
                  .withConfig(config)
                  .withPageToken(page.nextPageToken()));
    }
    return page.results().getFirst();
  }

  /** Rebuilds all instances with the current configuration. 0 stands for no start time. */
  List<RebuildResult> rebuildInstances(long sinceMillis) {
    return readResults(
        new RebuildInstances(1, module.name(), null, false)
            .withConfig(RebuildConfig.CURRENT)
            .withSinceMillis(sinceMillis));
  }

  List<RebuildResult> readResults(RebuildInstances request) {
    List<RebuildResult> results = new ArrayList<>();
    byte[] pageToken = Bytes.EMPTY;
    do {
      RebuildPage page = partition.call(request.withPageToken(pageToken));
      results.addAll(page.results());
      pageToken = page.nextPageToken();
    } while (pageToken.length > 0);
    return results;
  }

  /** {@code layouts} is empty, or has the current and the oldest state version of the script. */
  List<BacktestFinding> backtestScript(String script, long sinceMillis, byte... layouts) {
    CandidateCode code = new CandidateCode(script.getBytes(UTF_8), layouts);
    BacktestModule request =
        new BacktestModule(
            1, module.name(), module.id(), sinceMillis, ++lastCodeId, code, Bytes.EMPTY);
    List<BacktestFinding> findings = new ArrayList<>();
    do {
      BacktestPage page = partition.call(request);
      findings.addAll(page.findings());
      request = request.createNext(page, code);
    } while (request.pageToken().length > 0);
    return findings;
  }

  private int getNextNumber() {
    return module.versions().isEmpty()
        ? 1
        : Math.max(lostNumber, module.getCurrentVersion().number()) + 1;
  }

  private void addCheckedVersion(Version version) {
    ModuleDefinition next = appendVersion(version);
    if (LayoutRules.needsCounts(next)) {
      var request = new GetModuleUsage(List.of(new ModuleId(1, module.id())));
      LayoutRules.requireAccepted(
          next, partition.call(request).modules().getFirst().versions(), "t1/s/m");
    }
    setDefinition(next);
  }

  private void addVersion(Version version) {
    setDefinition(appendVersion(version));
  }

  private ModuleDefinition appendVersion(Version version) {
    List<Version> versions = Stream.concat(module.versions().stream(), Stream.of(version)).toList();
    return module.withVersions(VersionRules.expireConfigs(versions));
  }

  /** Undoes the last change, as an accepted loss does. The next version has a higher number. */
  void loseCurrentVersion() {
    lostNumber = module.getCurrentVersion().number();
    setDefinition(module.withVersions(module.versions().subList(0, module.versions().size() - 1)));
  }

  private void setDefinition(ModuleDefinition definition) {
    module = definition;
    partition.changeCatalog(catalog -> catalog.setModule(1, definition));
  }
}
