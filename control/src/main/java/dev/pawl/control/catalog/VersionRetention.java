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
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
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
    Set<Version> runnable =
        usedNumbers.stream()
            .flatMap(number -> module.findSuccessor(number).stream())
            .collect(Collectors.toCollection(HashSet::new));
    if (module.versions().stream()
        .filter(version -> version.getLastNumber() >= firstKept || runnable.contains(version))
        .anyMatch(Version::isLayoutInferred)) {
      runnable.addAll(findInferredSteps(module, firstKept, usedNumbers));
    }
    return VersionRules.expireVersions(
        module.versions(), version -> version.number() < firstKept && !runnable.contains(version));
  }

  private static Set<Version> findLastOfEachLayout(
      ModuleDefinition module, IntPredicate isIncluded) {
    Map<Integer, Version> lastByLayout = new HashMap<>();
    module.versions().stream()
        .filter(version -> isIncluded.test(version.layout()))
        .forEach(version -> lastByLayout.put(version.layout(), version));
    return new HashSet<>(lastByLayout.values());
  }

  /** Finds the versions through which an instance passes to one with an inferred layout. */
  private static Set<Version> findInferredSteps(
      ModuleDefinition module, int firstKept, Collection<Integer> usedNumbers) {
    List<Version> versions = module.versions();
    int minNumber = usedNumbers.stream().reduce(firstKept, Math::min);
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
    Map<Integer, Version> convertersByLayout = new HashMap<>();
    for (Version version : versions) {
      Version converter = convertersByLayout.get(version.layout());
      if (version.layout() > minLayout
          && version.isLayoutInferred()
          && (version.startsInferredLayout()
              || (converter != null && converter.sha256().equals(version.sha256())))) {
        convertersByLayout.put(version.layout(), version);
      }
    }
    Set<Version> steps = findLastOfEachLayout(module, layout -> layout >= minLayout);
    steps.addAll(convertersByLayout.values());
    steps.addAll(forced);
    return steps;
  }
}
