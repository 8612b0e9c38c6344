package dev.pawl.control.catalog;

import dev.pawl.protocol.ModuleDefinition;
import dev.pawl.protocol.ModuleDefinition.Version;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** Decides which old versions of a module no rollback, replay or instance needs any more. */
public final class VersionRetention {
  /** The default of {@code history-hours}, for which replay needs a replaced version. */
  private static final Duration REPLAY_PERIOD = Duration.ofHours(24);

  private VersionRetention() {}

  /**
   * Returns the number of the first version that is kept for rollback and replay.
   *
   * @param isShortOfSpace whether to keep no version for replay alone
   */
  public static int getFirstKept(ModuleDefinition module, long nowMillis, boolean isShortOfSpace) {
    List<Version> versions = module.versions();
    int index = Math.max(0, versions.size() - VersionRules.RECENT_VERSION_COUNT);
    while (index > 0
        && !isShortOfSpace
        && nowMillis - versions.get(index).deployedAtMillis() < REPLAY_PERIOD.toMillis()) {
      index--;
    }
    Version current = module.getCurrentVersion();
    int number = versions.get(index).number();
    return current.isRollback() ? Math.min(number, current.restoredNumber()) : number;
  }

  /**
   * Expires the versions before {@code firstKept} on which no instance can run.
   *
   * @param usedNumbers the versions that any instance is on
   */
  public static List<Version> dropUnused(
      ModuleDefinition module, int firstKept, Collection<Integer> usedNumbers) {
    List<Version> versions = module.versions();
    int minNumber =
        Math.min(
            firstKept, usedNumbers.stream().mapToInt(number -> number).min().orElse(firstKept));
    // A forced rollback moves the instances before it back to its layout.
    List<Version> forced =
        versions.stream()
            .filter(version -> version.isForced() && version.number() > minNumber)
            .toList();
    int minLayout =
        Stream.concat(
                usedNumbers.stream().flatMap(number -> module.findVersion(number).stream()),
                versions.stream()
                    .filter(
                        version ->
                            version.getLastNumber() >= firstKept || forced.contains(version)))
            .mapToInt(Version::layout)
            .min()
            .orElseThrow();
    Set<Version> runnable = findRunnable(module, minLayout);
    runnable.addAll(forced);
    return VersionRules.expireVersions(
        versions, version -> version.number() < firstKept && !runnable.contains(version));
  }

  /**
   * Finds the last version of each layout from {@code minLayout} on, and the later ones'
   * converters.
   */
  private static Set<Version> findRunnable(ModuleDefinition module, int minLayout) {
    Map<Integer, Version> lastByLayout = new HashMap<>();
    Map<Integer, Version> convertersByLayout = new HashMap<>();
    for (Version version : module.versions()) {
      if (version.layout() >= minLayout) {
        lastByLayout.put(version.layout(), version);
      }
      Version converter = convertersByLayout.get(version.layout());
      if (version.layout() > minLayout
          && (version.startsLayout()
              || (converter != null && converter.sha256().equals(version.sha256())))) {
        convertersByLayout.put(version.layout(), version);
      }
    }
    Set<Version> runnable = new HashSet<>(lastByLayout.values());
    runnable.addAll(convertersByLayout.values());
    return runnable;
  }
}
