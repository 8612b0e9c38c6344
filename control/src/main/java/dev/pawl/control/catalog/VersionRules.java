package dev.pawl.control.catalog;

import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.ModuleDefinition;
import dev.pawl.protocol.ModuleDefinition.Version;
import dev.pawl.protocol.PawlException;
import java.util.List;
import java.util.Optional;

/**
 * Decides which version a deploy or a rollback adds to a module, if any. Partitions derive from the
 * versions what happens to each instance.
 */
public final class VersionRules {
  /** What the rules need to know of a valid binary. */
  public record Code(
      String sha256, int sizeBytes, int executionLevel, int imageBytes, boolean exportsUpgrade) {}

  private VersionRules() {}

  /** Returns whether a deploy of {@code code} that keeps the state would change nothing. */
  public static boolean isCurrent(ModuleDefinition module, Code code) {
    return hasCode(module.getCurrentVersion(), code.sha256(), code.executionLevel());
  }

  /** Returns the version {@code number} that deploys {@code code} after {@code versions}. */
  public static Version createDeploy(
      List<Version> versions, int number, Code code, long nowMillis) {
    int newBinaryLayout =
        versions.isEmpty() || code.exportsUpgrade() ? number : versions.getLast().layout();
    return new Version(
        number,
        code.sha256(),
        code.sizeBytes(),
        nowMillis,
        findVersion(versions, code.sha256()).map(Version::layout).orElse(newBinaryLayout),
        code.executionLevel(),
        code.imageBytes(),
        0,
        false);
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
    if (hasCode(current, target.sha256(), target.executionLevel())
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
        isForced);
  }

  /** Finds the first version that has a binary. */
  static Optional<Version> findVersion(List<Version> versions, String sha256) {
    return versions.stream().filter(version -> version.sha256().equals(sha256)).findFirst();
  }

  /** A rollback that is run again has the same target, so that a script can safely repeat it. */
  private static Version getDefaultTarget(ModuleDefinition module) {
    Version current = module.getCurrentVersion();
    if (current.isRollback()) {
      return module.getVersion(current.restoredNumber());
    }
    return module.versions().reversed().stream()
        .filter(version -> !hasCode(version, current.sha256(), current.executionLevel()))
        .findFirst()
        .orElseThrow(
            () ->
                new PawlException(
                    ErrorCode.NOT_FOUND,
                    "module %s has had no other binary than that of version %d since its state was last reset"
                        .formatted(module.name(), current.number())));
  }

  private static boolean hasCode(Version version, String sha256, int executionLevel) {
    return version.sha256().equals(sha256) && version.executionLevel() == executionLevel;
  }
}
