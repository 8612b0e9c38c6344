package dev.pawl.control.catalog;

import dev.pawl.protocol.CodeId;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.ModuleDefinition;
import dev.pawl.protocol.ModuleDefinition.Version;
import dev.pawl.protocol.PawlException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Decides which version a deploy or a rollback adds to a module, if any. Partitions derive from the
 * versions what happens to each instance.
 */
public final class VersionRules {
  /** What the rules need to know of a valid binary and its configuration. */
  public record Code(
      CodeId id, int sizeBytes, int configBytes, int imageBytes, boolean exportsUpgrade) {
    /** Describes a binary that has no configuration. */
    public Code(
        String sha256, int sizeBytes, int executionLevel, int imageBytes, boolean exportsUpgrade) {
      this(
          new CodeId(sha256, executionLevel, CodeId.NO_CONFIG),
          sizeBytes,
          0,
          imageBytes,
          exportsUpgrade);
    }
  }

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
    return new Version(
        number,
        code.id().sha256(),
        code.sizeBytes(),
        nowMillis,
        chooseLayout(versions, number, code),
        code.id().executionLevel(),
        code.imageBytes(),
        0,
        false,
        code.id().configSha256(),
        code.configBytes(),
        0);
  }

  /**
   * {@link VersionRetention} keeps every conversion from a layout that has a runnable version. From
   * any other, the instances that the binary creates could never reach a later layout.
   */
  private static int chooseLayout(List<Version> versions, int number, Code code) {
    Version earlier = findVersion(versions, code.id().sha256()).orElse(null);
    if (earlier == null) {
      return versions.isEmpty() || code.exportsUpgrade() ? number : versions.getLast().layout();
    } else if (versions.stream()
        .noneMatch(it -> !it.isExpired() && it.layout() == earlier.layout())) {
      throw RolloutRules.createRefusal(
          ("the binary was version %d, with layout %d, which no instance or retained version has any more;"
                  + " deploy a binary for layout %d, or use --reset-state")
              .formatted(earlier.number(), earlier.layout(), versions.getLast().layout()));
    }
    return earlier.layout();
  }

  /**
   * Returns the version {@code number} that rolls a module back, unless that rollback is in force
   * already.
   *
   * @param targetNumber the version to return to, or 0 to undo the last deploy
   */
  public static Optional<Version> createRollback(
      ModuleDefinition module, int number, int targetNumber, boolean isForced, long nowMillis) {
    Version current = module.getCurrentVersion();
    Version target = targetNumber == 0 ? getDefaultTarget(module) : module.getVersion(targetNumber);
    if (target.isExpired()) {
      throw new PawlException(
          ErrorCode.NOT_FOUND,
          "module %s no longer retains version %d; name one of its last %d versions"
              .formatted(module.name(), targetNumber, RECENT_VERSION_COUNT));
    }
    // A binary that release 0.1.0 deployed twice can have two layouts.
    if (current.getCodeId().equals(target.getCodeId())
        && current.layout() == target.layout()
        && (current.isForced() || !isForced)) {
      return Optional.empty();
    }
    return Optional.of(restoreVersion(target, number, isForced, nowMillis));
  }

  static Version restoreVersion(Version target, int number, boolean isForced, long nowMillis) {
    return new Version(
        number,
        target.sha256(),
        target.sizeBytes(),
        nowMillis,
        target.layout(),
        target.executionLevel(),
        target.imageBytes(),
        target.number(),
        isForced,
        target.configSha256(),
        target.configBytes(),
        0);
  }

  /**
   * Drops the configurations that only old versions have, so that changing one daily takes bounded
   * space. Instances run only on the last version of a binary, which is always kept.
   */
  public static List<Version> expireConfigs(List<Version> versions) {
    Set<Map.Entry<CodeId, Integer>> seenBinaries = new HashSet<>();
    Set<CodeId> retained = new HashSet<>();
    for (int age = 0; age < versions.size(); age++) {
      Version version = versions.get(versions.size() - 1 - age);
      CodeId code = version.getCodeId();
      if (seenBinaries.add(Map.entry(code.withoutConfig(), version.layout()))
          || age < RECENT_VERSION_COUNT) {
        retained.add(code);
      }
    }
    return expireVersions(versions, version -> !retained.contains(version.getCodeId()));
  }

  /**
   * Drops the code of the versions that {@code isUnused} selects. Their entries stay, since they
   * define the layout of each version number and binary, and each layout's parent. An entry that
   * adds nothing to that is merged into the one before it.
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
