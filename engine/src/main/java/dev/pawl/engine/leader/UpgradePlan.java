package dev.pawl.engine.leader;

import dev.pawl.protocol.ModuleDefinition;
import dev.pawl.protocol.ModuleDefinition.Version;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.agrona.collections.Int2IntHashMap;
import org.agrona.collections.IntHashSet;

/**
 * The steps that take an instance from its version toward a module's current one.
 *
 * <p>Layouts form a tree: the parent of one is the layout that was current before it was
 * introduced. The <em>lineage</em> is the path from the root to the current layout, and any other
 * layout was <em>withdrawn</em> by a rollback. Only the lineage's {@code on_upgrade}s run, and each
 * raises a state's layout. So none runs twice on a state, unless a forced rollback intervenes.
 */
final class UpgradePlan {
  /** What an instance does next. */
  sealed interface Step {}

  /** The instance runs the version that it has. */
  record Stay() implements Step {}

  /** The state passes to another version unchanged, with no callback. */
  record Adopt(int version) implements Step {}

  /** The state passes through the {@code on_upgrade} of a version. */
  record Convert(int version, int previousVersion) implements Step {}

  private record Origin(int version, int attemptedVersion, int firstKept) {}

  /** As {@code firstKept}, permits every step. */
  static final int NONE_KEPT = Integer.MAX_VALUE;

  private static final int NO_LAYOUT = 0;
  private static final int MAX_CACHED_STEP_COUNT = 64;

  private final ModuleDefinition module;
  private final Int2IntHashMap parentsByLayout = new Int2IntHashMap(NO_LAYOUT);
  private final NavigableSet<Integer> lineage;
  private final Map<Origin, Step> stepsByOrigin = new HashMap<>();

  UpgradePlan(ModuleDefinition module) {
    this.module = module;
    List<Version> versions = module.versions();
    for (int index = 1; index < versions.size(); index++) {
      if (versions.get(index).startsLayout()) {
        parentsByLayout.put(versions.get(index).layout(), versions.get(index - 1).layout());
      }
    }
    lineage = listLineage(module.getCurrentVersion().layout());
  }

  /**
   * Returns the next step of an instance on {@code version}.
   *
   * @param attemptedVersion the last version whose {@code on_upgrade} trapped on the instance, or
   *     else {@code version}
   */
  Step getNextStep(int version, int attemptedVersion) {
    return getNextStep(version, attemptedVersion, NONE_KEPT);
  }

  /**
   * Like {@link #getNextStep(int, int)}, but makes no change of layout that is due to a version
   * from {@code firstKept} on, so that a rollback of that version finds the instance unchanged.
   */
  Step getNextStep(int version, int attemptedVersion, int firstKept) {
    if (stepsByOrigin.size() == MAX_CACHED_STEP_COUNT) {
      stepsByOrigin.clear();
    }
    return stepsByOrigin.computeIfAbsent(
        new Origin(version, attemptedVersion, firstKept), this::planStep);
  }

  /**
   * Returns how many instances on {@code version} the current version cannot take as they are, and
   * has not merely yet to convert.
   *
   * @param failedCount those of the {@code instanceCount} on which an {@code on_upgrade} trapped
   */
  long countInstancesLeftBehind(int version, long instanceCount, long failedCount) {
    int layout = getLayout(version);
    if (lineage.contains(layout)) {
      return layout == lineage.last() ? 0 : failedCount;
    }
    return findForcedRollback(layout)
        .map(forced -> countInstancesLeftBehind(forced.number(), instanceCount, 0))
        .orElse(instanceCount);
  }

  private Step planStep(Origin origin) {
    int layout = getLayout(origin.version());
    Optional<Version> forced =
        lineage.contains(layout) ? Optional.empty() : findForcedRollback(layout);
    boolean isForcedLater = forced.isPresent() && forced.get().number() >= origin.firstKept();
    // Also in a withdrawn layout, an idle instance must not run a binary that was replaced.
    Optional<Version> adopter =
        forced
            .filter(_ -> !isForcedLater)
            .or(() -> findNewest(version -> version.layout() == layout));
    if (adopter.isPresent() && adopter.get().getLastNumber() != origin.version()) {
      return new Adopt(adopter.get().getLastNumber());
    }
    if (isLost(origin.version())) {
      return new Stay();
    }
    NavigableSet<Integer> attemptedLayouts = listLineage(getLayout(origin.attemptedVersion()));
    for (int next : lineage.tailSet(layout, false)) {
      if (!attemptedLayouts.contains(next)) {
        return !isForcedLater && isInEveryLineageSince(next, getPreviousNumber(origin.firstKept()))
            ? planConversion(origin.version(), layout, next)
            : new Stay();
      }
    }
    return new Stay();
  }

  /** Only a rebuild's copy can be so old that its conversion has expired. */
  private Step planConversion(int originVersion, int layout, int nextLayout) {
    String sha256 = module.findVersion(nextLayout).map(Version::sha256).orElse(null);
    int previousVersion =
        findNewest(version -> version.layout() == layout && version.number() < nextLayout)
            .map(Version::getLastNumber)
            .orElse(originVersion);
    Version converter =
        findNewest(version -> version.layout() == nextLayout && version.sha256().equals(sha256))
            .orElse(null);
    return converter == null || converter.isExpired()
        ? new Stay()
        : new Convert(converter.number(), previousVersion);
  }

  /** Returns the last number below {@code number} that no accepted loss has skipped. */
  private int getPreviousNumber(int number) {
    return findNewest(version -> version.number() < number)
        .map(version -> Math.min(version.getLastNumber(), number - 1))
        .orElse(number - 1);
  }

  private boolean isInEveryLineageSince(int layout, int firstNumber) {
    return layout <= firstNumber
        && module.versions().stream()
            .filter(version -> version.getLastNumber() >= firstNumber)
            .allMatch(version -> listLineage(version.layout()).contains(layout));
  }

  /** A version that the catalog has lost counts as a withdrawn layout of its own. */
  int getLayout(int version) {
    return module.findVersion(version).map(Version::layout).orElse(version);
  }

  /**
   * Returns whether an accepted loss has undone the deploy of {@code version}. Its binary is
   * unknown, so any later {@code on_upgrade} may be the one that has converted its states already.
   */
  private boolean isLost(int version) {
    return version > module.versions().getFirst().number() && module.findVersion(version).isEmpty();
  }

  /**
   * Finds the first forced rollback to an older layout since {@code layout} was last withdrawn. A
   * lost version takes one to any layout.
   */
  private Optional<Version> findForcedRollback(int layout) {
    IntHashSet descendants = new IntHashSet();
    Optional<Version> forced = Optional.empty();
    for (Version version : module.versions()) {
      if (version.layout() == layout
          || descendants.contains(parentsByLayout.get(version.layout()))) {
        descendants.add(version.layout());
        forced = Optional.empty();
      } else if (forced.isEmpty()
          && version.isForced()
          && (version.layout() < layout || isLost(layout))
          && layout < version.number()) {
        forced = Optional.of(version);
      }
    }
    return forced;
  }

  private NavigableSet<Integer> listLineage(int lastLayout) {
    NavigableSet<Integer> layouts = new TreeSet<>();
    for (int layout = lastLayout; layout != NO_LAYOUT; layout = parentsByLayout.get(layout)) {
      layouts.add(layout);
    }
    return layouts;
  }

  private Optional<Version> findNewest(Predicate<Version> filter) {
    return module.versions().reversed().stream().filter(filter).findFirst();
  }
}
