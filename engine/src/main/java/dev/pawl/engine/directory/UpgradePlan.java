package dev.pawl.engine.directory;

import dev.pawl.protocol.ModuleDefinition;
import dev.pawl.protocol.ModuleDefinition.Version;
import dev.pawl.protocol.PartitionRequest.VersionUsage;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The steps that take an instance from its version to a module's current one. It passes to its
 * {@linkplain ModuleDefinition#findSuccessor successor}. If that is not the current one, and the
 * current one accepts the layout, its {@code on_upgrade} then converts the state in one step.
 */
public final class UpgradePlan {
  /** What an instance does next. */
  public sealed interface Step {}

  /** The instance runs the version that it has. */
  public record Stay() implements Step {}

  /** The state passes to another version unchanged, with no callback. */
  public record Adopt(int version) implements Step {}

  /** The state passes through the {@code on_upgrade} of a version, which gets {@code argument}. */
  public record Convert(int version, int argument) implements Step {}

  private record Origin(int version, int layout, int attemptedVersion) {}

  private static final int MAX_CACHED_STEP_COUNT = 64;

  private final ModuleDefinition module;
  private final Version current;
  private final @Nullable InferredUpgrades inferredUpgrades;
  private final Map<Origin, Step> stepsByOrigin = new HashMap<>();

  public UpgradePlan(ModuleDefinition module) {
    this.module = module;
    current = module.getCurrentVersion();
    inferredUpgrades = current.isLayoutInferred() ? new InferredUpgrades(module) : null;
  }

  /**
   * Returns the next step of an instance on {@code version}.
   *
   * @param layout the result of {@link LostVersions#findLayout}
   * @param attemptedVersion the last version whose {@code on_upgrade} trapped on the instance, or
   *     else {@code version}
   */
  public Step getNextStep(int version, int layout, int attemptedVersion) {
    if (stepsByOrigin.size() == MAX_CACHED_STEP_COUNT) {
      stepsByOrigin.clear();
    }
    return stepsByOrigin.computeIfAbsent(
        new Origin(version, layout, attemptedVersion), this::planStep);
  }

  /**
   * Returns how many instances on {@code version} the current version cannot take as they are, and
   * has not merely yet to convert.
   *
   * @param failedCount those of the {@code instanceCount} on which an {@code on_upgrade} trapped
   */
  public long countInstancesLeftBehind(
      int version, int layout, long instanceCount, long failedCount) {
    if (inferredUpgrades != null) {
      return inferredUpgrades.countInstancesLeftBehind(version, instanceCount, failedCount);
    } else if (layout == current.layout()) {
      return 0;
    }
    return current.acceptsLayout(layout) ? failedCount : instanceCount;
  }

  /** Returns whether the current version takes no instance that is on {@code version}. */
  public boolean isWithdrawn(int version) {
    return countInstancesLeftBehind(version, getLayout(version), 1, 0) > 0;
  }

  private Step planStep(Origin origin) {
    // Also when it is left behind, an idle instance must not run a binary that was replaced.
    Optional<Version> adopter =
        Optional.ofNullable(inferredUpgrades)
            .flatMap(upgrades -> upgrades.findForcedRollback(origin.version()))
            .or(() -> module.findSuccessor(origin.version()));
    if (adopter.isPresent() && adopter.get().getLastNumber() != origin.version()) {
      return new Adopt(adopter.get().getLastNumber());
    } else if (inferredUpgrades != null) {
      return inferredUpgrades.planConversion(origin.version(), origin.attemptedVersion());
    }
    return origin.layout() != current.layout()
            && current.acceptsLayout(origin.layout())
            && origin.attemptedVersion() != current.number()
        ? new Convert(current.number(), origin.layout())
        : new Stay();
  }

  /** Returns {@link VersionUsage#UNKNOWN_LAYOUT} for a version that the catalog has lost. */
  public int getLayout(int version) {
    return module.findVersion(version).map(Version::layout).orElse(VersionUsage.UNKNOWN_LAYOUT);
  }
}
