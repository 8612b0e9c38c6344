package dev.pawl.control.catalog;

import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.ModuleDefinition;
import dev.pawl.protocol.ModuleDefinition.Version;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.values.CodeId;
import dev.pawl.sandbox.api.StateVersions;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Decides which version a deploy or a rollback adds to a module, if any. Partitions derive from the
 * versions what happens to each instance.
 */
public final class VersionRules {
  /**
   * What the rules need to know of a valid binary and its configuration.
   *
   * @param stateVersions null if the binary declares none
   */
  public record Code(
      CodeId id,
      int sizeBytes,
      int configBytes,
      int imageBytes,
      boolean exportsUpgrade,
      @Nullable StateVersions stateVersions,
      long loadedBytes) {
    /** Describes code whose compiled size is unknown. */
    public Code(
        CodeId id,
        int sizeBytes,
        int configBytes,
        int imageBytes,
        boolean exportsUpgrade,
        @Nullable StateVersions stateVersions) {
      this(id, sizeBytes, configBytes, imageBytes, exportsUpgrade, stateVersions, 0);
    }

    /** Describes a binary that has no configuration and no declaration. */
    public Code(
        String sha256, int sizeBytes, int executionLevel, int imageBytes, boolean exportsUpgrade) {
      this(
          new CodeId(sha256, executionLevel, CodeId.NO_CONFIG),
          sizeBytes,
          0,
          imageBytes,
          exportsUpgrade,
          null);
    }

    Version createVersion(int number, long nowMillis, int layout, int oldestLayout) {
      return new Version(
          number,
          id.sha256(),
          sizeBytes,
          nowMillis,
          layout,
          id.executionLevel(),
          imageBytes,
          /* restoredNumber= */ 0,
          /* isForced= */ false,
          id.configSha256(),
          configBytes,
          /* expiredCount= */ 0,
          oldestLayout,
          stateVersions != null,
          loadedBytes,
          /* isAborted= */ false);
    }
  }

  /** That of a new module whose binary declares none. */
  private static final int DEFAULT_LAYOUT = 1;

  /** The newest versions keep their configuration, for replay and rollback. */
  public static final int RECENT_VERSION_COUNT = 8;

  /** A longer list of versions forgets its oldest binaries that did not change the layout. */
  static final int MAX_REMEMBERED_COUNT = 800;

  private VersionRules() {}

  /** Returns whether a deploy of {@code code} that keeps the state would change nothing. */
  public static boolean isCurrent(ModuleDefinition module, Code code) {
    return module.getCurrentVersion().getCodeId().equals(code.id());
  }

  /** Returns the version {@code number} that deploys {@code code} after {@code versions}. */
  public static Version createDeploy(
      List<Version> versions, int number, Code code, long nowMillis) {
    StateVersions declared = code.stateVersions();
    int inherited = versions.isEmpty() ? DEFAULT_LAYOUT : versions.getLast().layout();
    int layout = declared == null ? inherited : declared.current();
    Version earlier = findVersion(versions, code.id().sha256()).orElse(null);
    if (earlier != null && earlier.layout() != layout) {
      throw RolloutRules.createRefusal(
          ("the binary had layout %d as version %d, but would now have layout %d; use 'pawl module"
                  + " rollback', or deploy a binary whose state_version declares its layout")
              .formatted(earlier.layout(), earlier.number(), layout));
    } else if (code.exportsUpgrade() && mayBeChosenByMistake(versions, layout)) {
      throw RolloutRules.createRefusal(
          ("state_version is %d, which an earlier binary has without declaring it, so on_upgrade would"
                  + " not run on its states; declare %d to convert them, or keep their form: run"
                  + " 'pawl module migrate', and remove on_upgrade")
              .formatted(
                  layout, versions.stream().mapToLong(Version::layout).max().orElseThrow() + 1));
    }
    return code.createVersion(
        number, nowMillis, layout, declared == null ? layout : declared.oldest());
  }

  /**
   * Returns whether the module has {@code layout} under a number that no author has chosen, so that
   * one may take it for unused.
   */
  private static boolean mayBeChosenByMistake(List<Version> versions, int layout) {
    List<Version> owners = versions.stream().filter(it -> it.layout() == layout).toList();
    return !owners.isEmpty() && owners.stream().noneMatch(Version::declaresLayout);
  }

  /** Returns the version {@code number} that runs the binary of {@code current} as {@code code}. */
  public static Version createConfigChange(Version current, int number, Code code, long nowMillis) {
    StateVersions declared = code.stateVersions();
    if (declared != null
        && !declared.equals(new StateVersions(current.layout(), current.oldestLayout()))) {
      throw new PawlException(
          ErrorCode.INVALID_MODULE,
          "state_version and oldest_state_version must not depend on the configuration, but change from %d and %d to %d and %d"
              .formatted(
                  current.layout(), current.oldestLayout(), declared.current(), declared.oldest()));
    }
    return code.createVersion(number, nowMillis, current.layout(), current.oldestLayout());
  }

  /**
   * Returns the version {@code number} that rolls a module back, unless that rollback is in force
   * already.
   *
   * @param targetNumber the version to return to, or 0 to undo the last deploy
   */
  public static Optional<Version> createRollback(
      ModuleDefinition module, int number, int targetNumber, long nowMillis) {
    Version current = module.getCurrentVersion();
    Version target = targetNumber == 0 ? getDefaultTarget(module) : module.getVersion(targetNumber);
    if (target.isExpired()) {
      throw new PawlException(
          ErrorCode.NOT_FOUND,
          "module %s no longer retains version %d; name one of its last %d versions"
              .formatted(module.name(), targetNumber, RECENT_VERSION_COUNT));
    }
    // A binary that release 0.1.0 deployed twice can have two layouts.
    if (current.getCodeId().equals(target.getCodeId()) && current.layout() == target.layout()) {
      return Optional.empty();
    }
    return Optional.of(target.copyAs(number, nowMillis, target.number()));
  }

  /**
   * Drops the configurations that only old versions have, so that changing one daily takes bounded
   * space. Instances run only on the last version of a binary that is not aborted, and on later
   * ones, which are always kept.
   */
  public static List<Version> expireConfigs(List<Version> versions) {
    Set<Map.Entry<CodeId, Integer>> succeededBinaries = new HashSet<>();
    Set<CodeId> retained = new HashSet<>();
    for (int age = 0; age < versions.size(); age++) {
      Version version = versions.get(versions.size() - 1 - age);
      CodeId code = version.getCodeId();
      if (!succeededBinaries.contains(Map.entry(code.withoutConfig(), version.layout()))
          || age < RECENT_VERSION_COUNT) {
        retained.add(code);
      }
      if (!version.isAborted()) {
        succeededBinaries.add(Map.entry(code.withoutConfig(), version.layout()));
      }
    }
    return expireVersions(versions, version -> !retained.contains(version.getCodeId()));
  }

  /**
   * Drops the code of the versions that {@code isUnused} selects. Their entries stay, since they
   * define the layout of each version number and binary, and each inferred layout's parent. An
   * entry that adds nothing to that is merged into the one before it.
   */
  static List<Version> expireVersions(List<Version> versions, Predicate<Version> isUnused) {
    List<Version> result = new ArrayList<>();
    Map<String, Integer> layoutsBySha256 = new HashMap<>();
    int excessCount = versions.size() - MAX_REMEMBERED_COUNT;
    for (Version version : versions) {
      boolean isExpired = version.isExpired() || isUnused.test(version);
      if (isExpired
          && !result.isEmpty()
          && canMerge(result.getLast(), version)
          && (excessCount > 0
              || layoutsBySha256.getOrDefault(version.sha256(), 0) == version.layout())) {
        Version first = result.removeLast();
        result.add(first.withExpiredCount(version.getLastNumber() - first.number() + 1));
        excessCount--;
      } else {
        result.add(
            isExpired ? version.withExpiredCount(Math.max(version.expiredCount(), 1)) : version);
        layoutsBySha256.put(version.sha256(), version.layout());
      }
    }
    return List.copyOf(result);
  }

  /** A forced rollback affects instances' layouts, and a gap in the numbers marks lost versions. */
  private static boolean canMerge(Version previous, Version next) {
    return previous.isExpired()
        && previous.layout() == next.layout()
        && previous.isLayoutInferred() == next.isLayoutInferred()
        && previous.declaresLayout() == next.declaresLayout()
        && previous.getLastNumber() + 1 == next.number()
        && !next.isForced();
  }

  /** Finds the last version that has a binary. Earlier releases gave some binaries two layouts. */
  static Optional<Version> findVersion(List<Version> versions, String sha256) {
    return versions.reversed().stream().filter(it -> it.sha256().equals(sha256)).findFirst();
  }

  /** A rollback that is run again has the same target, so that a script can safely repeat it. */
  private static Version getDefaultTarget(ModuleDefinition module) {
    Version current = module.getCurrentVersion();
    if (current.isRollback()) {
      return module.getVersion(current.restoredNumber());
    }
    return module.versions().reversed().stream()
        .filter(version -> !version.isExpired() && !version.getCodeId().equals(current.getCodeId()))
        .findFirst()
        .orElseThrow(
            () ->
                new PawlException(
                    ErrorCode.NOT_FOUND,
                    "module %s has had no other binary or configuration than that of version %d since its state was last reset"
                        .formatted(module.name(), current.number())));
  }
}
