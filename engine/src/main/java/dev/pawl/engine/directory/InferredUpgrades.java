package dev.pawl.engine.directory;

import dev.pawl.protocol.ModuleDefinition;
import dev.pawl.protocol.ModuleDefinition.Version;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.agrona.collections.Int2IntHashMap;
import org.agrona.collections.IntHashSet;

/**
 * The conversions that releases before 0.3.0 promised, which apply while a module's current binary
 * is one that they deployed.
 *
 * <p>Their layouts form a tree: the parent of one is the layout that was current before it was
 * introduced. The <em>lineage</em> is the path from the root to the current layout, and any other
 * layout was <em>withdrawn</em> by a rollback. Each of the lineage's {@code on_upgrade}s that an
 * instance has missed runs in turn.
 */
final class InferredUpgrades {
  private static final int NO_LAYOUT = 0;

  private final ModuleDefinition module;
  private final List<Version> inferredVersions;
  private final Int2IntHashMap parentsByLayout = new Int2IntHashMap(NO_LAYOUT);
  private final NavigableSet<Integer> lineage;

  InferredUpgrades(ModuleDefinition module) {
    this.module = module;
    inferredVersions = module.versions().stream().filter(Version::isLayoutInferred).toList();
    for (int index = 1; index < inferredVersions.size(); index++) {
      if (inferredVersions.get(index).startsInferredLayout()) {
        parentsByLayout.put(
            inferredVersions.get(index).layout(), inferredVersions.get(index - 1).layout());
      }
    }
    lineage = listLineage(module.getCurrentVersion().layout());
  }

  /** See {@link UpgradePlan#countInstancesLeftBehind}. */
  long countInstancesLeftBehind(int version, long instanceCount, long failedCount) {
    int layout = getLayout(version);
    if (lineage.contains(layout)) {
      return layout == lineage.last() ? 0 : failedCount;
    }
    return findForcedRollback(version)
        .map(forced -> countInstancesLeftBehind(forced.number(), instanceCount, 0))
        .orElse(instanceCount);
  }

  /** Returns the step of an instance that is on the last version of its layout. */
  UpgradePlan.Step planConversion(int version, int attemptedVersion) {
    int layout = getLayout(version);
    if (isLost(version) || !mayBeInferred(version)) {
      return new UpgradePlan.Stay();
    }
    NavigableSet<Integer> attemptedLayouts = listLineage(getLayout(attemptedVersion));
    for (int next : lineage.tailSet(layout, false)) {
      if (!attemptedLayouts.contains(next)) {
        return planConversion(version, layout, next);
      }
    }
    return new UpgradePlan.Stay();
  }

  /** The argument is the last version before the converter that had the state's layout. */
  private UpgradePlan.Step planConversion(int originVersion, int layout, int nextLayout) {
    String sha256 = module.findVersion(nextLayout).map(Version::sha256).orElse(null);
    int previousVersion =
        findNewest(version -> version.layout() == layout && version.number() < nextLayout)
            .map(Version::getLastNumber)
            .orElse(originVersion);
    Version converter =
        findNewest(version -> version.layout() == nextLayout && version.sha256().equals(sha256))
            .orElse(null);
    return converter == null || converter.isExpired()
        ? new UpgradePlan.Stay()
        : new UpgradePlan.Convert(converter.number(), previousVersion);
  }

  /**
   * Finds the first forced rollback to an older layout since that of {@code version} was last
   * withdrawn. A lost version takes one to any layout, and a layout that a later binary has
   * declared takes none.
   */
  Optional<Version> findForcedRollback(int version) {
    int layout = getLayout(version);
    if (lineage.contains(layout)
        || module.versions().stream()
            .anyMatch(it -> it.layout() == layout && !it.isLayoutInferred())) {
      return Optional.empty();
    }
    IntHashSet descendants = new IntHashSet();
    Optional<Version> forced = Optional.empty();
    for (Version next : inferredVersions) {
      if (next.layout() == layout || descendants.contains(parentsByLayout.get(next.layout()))) {
        descendants.add(next.layout());
        forced = Optional.empty();
      } else if (forced.isEmpty()
          && next.isForced()
          && (next.layout() < layout || isLost(layout))
          && layout < next.number()) {
        forced = Optional.of(next);
      }
    }
    return forced;
  }

  /** A version that the catalog has lost counts as a withdrawn layout of its own. */
  private int getLayout(int version) {
    return module.findVersion(version).map(Version::layout).orElse(version);
  }

  /**
   * Returns whether an accepted loss has undone the deploy of {@code version}. Its binary is
   * unknown, so any later {@code on_upgrade} may be the one that has converted its states already.
   */
  private boolean isLost(int version) {
    return version > module.versions().getFirst().number() && module.findVersion(version).isEmpty();
  }

  /** An old {@code on_upgrade} cannot know a layout that only later binaries have declared. */
  private boolean mayBeInferred(int version) {
    int layout = getLayout(version);
    return module.findVersion(version).isEmpty()
        || findNewest(it -> it.layout() == layout).isPresent();
  }

  private NavigableSet<Integer> listLineage(int lastLayout) {
    NavigableSet<Integer> layouts = new TreeSet<>();
    for (int layout = lastLayout; layout != NO_LAYOUT; layout = parentsByLayout.get(layout)) {
      layouts.add(layout);
    }
    return layouts;
  }

  private Optional<Version> findNewest(Predicate<Version> filter) {
    return inferredVersions.reversed().stream().filter(filter).findFirst();
  }
}
