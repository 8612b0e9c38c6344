package dev.pawl.engine.directory;

import dev.pawl.engine.log.Slice;
import dev.pawl.engine.state.Retained;
import dev.pawl.engine.state.instances.Instances;
import dev.pawl.protocol.BackupItem.SavedBody;
import dev.pawl.protocol.ModuleDefinition;
import dev.pawl.protocol.Rollout;
import dev.pawl.sandbox.api.GuestModule;
import dev.pawl.sandbox.api.InvalidModuleException;
import java.util.List;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** A module of the current catalog revision, as an event loop uses it. */
public final class ActiveModule {
  private final ModuleProvider provider;
  private final ModuleDefinition definition;
  private final int id;
  private final String name;
  private final int currentVersion;
  private final boolean isRollingOut;
  private final @Nullable Rollout countedRollout;
  private @Nullable GuestModule currentCode;
  private @Nullable Int2ObjectHashMap<GuestModule> earlierCodeByVersion;
  private @Nullable UpgradePlan upgradePlan;
  private @Nullable UpgradePlan previousUpgradePlan;

  ActiveModule(ModuleProvider provider, ModuleDefinition definition) {
    this.provider = provider;
    this.definition = definition;
    id = definition.id();
    name = definition.name();
    currentVersion = definition.getCurrentVersion().number();
    isRollingOut = definition.findRunningRollout() != null;
    countedRollout = selectCountedRollout(definition);
  }

  /**
   * Returns the code of a version, or null while it is being compiled. Once found, it stays: the
   * catalog's thread may remove it from the provider between two calls.
   */
  public @Nullable GuestModule findCode(int version) {
    if (version == currentVersion) {
      if (currentCode == null) {
        currentCode = findProvidedCode(version);
      }
      return currentCode;
    }
    if (earlierCodeByVersion == null) {
      earlierCodeByVersion = new Int2ObjectHashMap<>();
    }
    return earlierCodeByVersion.computeIfAbsent(version, (int _) -> findProvidedCode(version));
  }

  private @Nullable GuestModule findProvidedCode(int number) {
    ModuleDefinition.Version version = definition.findVersion(number).orElse(null);
    return version == null || version.isExpired()
        ? LostModule.INSTANCE
        : provider.findModule(version.getCodeId());
  }

  /**
   * Returns whether the catalog has dropped the code or configuration with which {@code version}
   * ran.
   */
  public boolean isExpired(int version) {
    return version != currentVersion
        && (version < definition.versions().getFirst().number()
            || definition
                .findVersion(version)
                .filter(ModuleDefinition.Version::isExpired)
                .isPresent());
  }

  /** Like {@link #findCode}, with the configuration of the retained {@code configVersion}. */
  public @Nullable GuestModule findCodeWithConfig(int version, int configVersion)
      throws InvalidModuleException {
    if (configVersion == version) {
      return findCode(version);
    }
    return provider.findModuleWithConfig(
        definition.getVersion(version).getCodeId(),
        definition.getVersion(configVersion).getCodeId());
  }

  /** Returns null if the catalog no longer has the version's configuration. */
  public @Nullable String findConfigSha256(int version) {
    return definition
        .findVersion(version)
        .filter(found -> !found.isExpired())
        .map(ModuleDefinition.Version::configSha256)
        .orElse(null);
  }

  /** Returns the last version up to {@code maxVersion} that had been deployed at a time. */
  public int findVersionAt(long timeMillis, int maxVersion) {
    return definition.versions().reversed().stream()
        .filter(
            version -> version.number() <= maxVersion && version.deployedAtMillis() <= timeMillis)
        .findFirst()
        .orElse(definition.versions().getFirst())
        .number();
  }

  public ModuleDefinition getDefinition() {
    return definition;
  }

  public boolean hasVersion(int version) {
    return definition.findVersion(version).isPresent();
  }

  public UpgradePlan getUpgradePlan() {
    if (upgradePlan == null) {
      upgradePlan = new UpgradePlan(definition);
    }
    return upgradePlan;
  }

  /** Returns the plan for a result of {@link #getTargetVersion}. */
  public UpgradePlan getUpgradePlan(int targetVersion) {
    Rollout running = definition.findRunningRollout();
    if (running == null || targetVersion == currentVersion) {
      return getUpgradePlan();
    } else if (previousUpgradePlan == null) {
      // After a restore, more than one version may follow the rollout's previous one.
      List<ModuleDefinition.Version> versions =
          definition.versions().stream()
              .filter(it -> it.number() <= running.previousVersion())
              .toList();
      previousUpgradePlan = new UpgradePlan(new ModuleDefinition(id, name, versions));
    }
    return previousUpgradePlan;
  }

  /** Returns the current version or, for a key outside a running rollout, the one before it. */
  public int getTargetVersion(Slice key) {
    return isRollingOut
        ? definition.getTargetVersion(key.getArray(), key.getOffset(), key.getLength())
        : currentVersion;
  }

  /**
   * Returns the rollout whose callbacks are counted: one that is running, or one whose rollback may
   * have left instances on its version.
   */
  public @Nullable Rollout findCountedRollout() {
    return countedRollout;
  }

  private static @Nullable Rollout selectCountedRollout(ModuleDefinition module) {
    Rollout last = module.lastRollout();
    if (last == null || !last.isRolledBack()) {
      return module.findRunningRollout();
    }
    int layout = module.getCurrentVersion().layout();
    return module.findVersion(last.version()).filter(next -> next.layout() != layout).isPresent()
        ? last
        : null;
  }

  /**
   * Returns whether a callback of {@code version} at that time precedes this module's last reset.
   */
  public boolean isBeforeReset(int version, long timeMillis) {
    ModuleDefinition.Version first = definition.versions().getFirst();
    return version < first.number() || timeMillis < first.deployedAtMillis();
  }

  /**
   * Returns whether a dead letter with this module's name is from a module that was removed. A
   * reset changes the id too, but continues the version numbers.
   *
   * @param moduleId the dead letter's, or {@link Retained#UNKNOWN_MODULE_ID}
   */
  public boolean isBeforeCreation(int moduleId, int version, long timeMillis) {
    ModuleDefinition.Version first = definition.versions().getFirst();
    if (moduleId == Retained.UNKNOWN_MODULE_ID) {
      return version >= first.number() && timeMillis < first.deployedAtMillis();
    }
    return moduleId == SavedBody.REMOVED_MODULE_ID
        || (moduleId != id && (version >= first.number() || moduleId < definition.firstId()));
  }

  /** Reads the objects that lead to the current code, to bring them into the CPU cache. */
  int touch() {
    return currentCode == null ? 0 : currentCode.touch();
  }

  public int getId() {
    return id;
  }

  public String getName() {
    return name;
  }

  public int getCurrentVersion() {
    return currentVersion;
  }

  /** Returns the version that a key's instance is on, or would be created on. */
  public int getInstanceVersion(Slice key, byte[] instance) {
    return Instances.exists(instance)
        ? Instances.getModuleVersion(instance)
        : getTargetVersion(key);
  }
}
