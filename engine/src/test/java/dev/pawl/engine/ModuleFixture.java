package dev.pawl.engine;

import dev.pawl.control.catalog.VersionRetention;
import dev.pawl.control.catalog.VersionRules;
import dev.pawl.protocol.Bytes;
import dev.pawl.protocol.CodeId;
import dev.pawl.protocol.ModuleDefinition;
import dev.pawl.protocol.ModuleDefinition.Version;
import dev.pawl.protocol.PartitionRequest.RebuildInstances;
import dev.pawl.protocol.PartitionRequest.RebuildPage;
import dev.pawl.protocol.PartitionRequest.RebuildResult;
import dev.pawl.protocol.PartitionRequest.RetireVersions;
import dev.pawl.protocol.PartitionRequest.VersionsInUse;
import dev.pawl.protocol.Rollout;
import java.util.List;
import java.util.stream.Stream;

/** Changes module {@code m} of stream 1 by the catalog's own rules. A binary is a script. */
final class ModuleFixture {
  static final int MODULE_ID = 100;

  private final PartitionFixture partition;
  private ModuleDefinition module = new ModuleDefinition(MODULE_ID, "m", List.of());

  ModuleFixture(PartitionFixture partition) {
    this.partition = partition;
  }

  ModuleDefinition getDefinition() {
    return module;
  }

  void deployBinary(String script, boolean exportsUpgrade) {
    deployCode(script, exportsUpgrade, CodeId.NO_CONFIG);
  }

  void deployCode(String script, boolean exportsUpgrade, String config) {
    var code =
        new VersionRules.Code(new CodeId(script, 0, config), 0, config.length(), 0, exportsUpgrade);
    addVersion(VersionRules.createDeploy(module.versions(), getNextNumber(), code, 0));
  }

  /** Adds {@code count} versions that differ only in their configuration. */
  void changeConfig(int count) {
    for (int index = 0; index < count; index++) {
      deployCode(module.getCurrentVersion().sha256(), false, "config-" + getNextNumber());
    }
  }

  /** Returns whether the rollback has added a version. */
  boolean restoreVersion(int number, boolean isForced) {
    var version = VersionRules.createRollback(module, getNextNumber(), number, isForced, 0);
    version.ifPresent(this::addVersion);
    return version.isPresent();
  }

  void setRollout(Rollout rollout) {
    setDefinition(module.withRollout(rollout));
  }

  /** Does the work of a collector that is short of space, and returns the first kept version. */
  int collectVersions() {
    int firstKept = VersionRetention.getFirstKept(module, 0, true);
    VersionsInUse page = new VersionsInUse(List.of(), Bytes.EMPTY);
    do {
      page =
          partition.call(
              new RetireVersions(
                  1, MODULE_ID, getNextNumber() - 1, firstKept, page.nextPageToken()));
    } while (page.nextPageToken().length > 0);
    setDefinition(
        module.withVersions(VersionRetention.dropUnused(module, firstKept, page.numbers())));
    return firstKept;
  }

  RebuildResult rebuildInstance(String key) {
    RebuildPage page = new RebuildPage(List.of(), Bytes.EMPTY);
    while (page.results().isEmpty()) {
      page =
          partition.call(
              new RebuildInstances(1, "m", key, false).withPageToken(page.nextPageToken()));
    }
    return page.results().getFirst();
  }

  private int getNextNumber() {
    return module.versions().isEmpty() ? 1 : module.getCurrentVersion().number() + 1;
  }

  private void addVersion(Version version) {
    List<Version> versions = Stream.concat(module.versions().stream(), Stream.of(version)).toList();
    setDefinition(module.withVersions(VersionRules.expireConfigs(versions)));
  }

  private void setDefinition(ModuleDefinition definition) {
    module = definition;
    partition.changeCatalog(catalog -> catalog.setModule(1, definition));
  }
}
