package dev.pawl.control.catalog;

import dev.pawl.protocol.ModuleDefinition;
import dev.pawl.protocol.ModuleDefinition.Version;
import dev.pawl.protocol.PartitionRequest.VersionUsage;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Decides whether the version that a deploy or a change of configuration has just added takes all
 * of the module's instances.
 */
public final class LayoutRules {
  private LayoutRules() {}

  /** Returns whether an instance can have a layout that {@link #requireAccepted} refuses. */
  public static boolean needsCounts(ModuleDefinition module) {
    int expectedNumber = module.versions().getFirst().number();
    for (Version version : module.versions()) {
      // A gap in the numbers marks versions that an accepted loss has removed.
      if (version.number() != expectedNumber
          || (!version.isExpired()
              && !module.getCurrentVersion().acceptsLayout(version.layout()))) {
        return true;
      }
      expectedNumber = version.getLastNumber() + 1;
    }
    return false;
  }

  /**
   * Throws if instances have a layout that the module's current version does not accept.
   *
   * @param usages those of all partitions, from a time since which no instance has changed
   * @param path the module's, for the error
   */
  public static void requireAccepted(
      ModuleDefinition module, List<VersionUsage> usages, String path) {
    Version current = module.getCurrentVersion();
    Map<Integer, Long> countsByLayout = new TreeMap<>();
    long leftBehindCount = 0;
    for (VersionUsage usage : usages) {
      // Only a change of configuration adds an inferred version. It need not take those left
      // behind.
      long count =
          usage.instanceCount() - (current.isLayoutInferred() ? usage.leftBehindCount() : 0);
      // No version runs an instance of an unknown layout, so a deploy takes nothing from it.
      if (count > 0
          && usage.layout() != VersionUsage.UNKNOWN_LAYOUT
          && !current.acceptsLayout(usage.layout())) {
        countsByLayout.merge(usage.layout(), count, Long::sum);
        leftBehindCount += current.isLayoutInferred() ? 0 : usage.leftBehindCount();
      }
    }
    if (countsByLayout.isEmpty()) {
      return;
    }
    String counts =
        countsByLayout.entrySet().stream()
            .map(entry -> "%d with layout %d".formatted(entry.getValue(), entry.getKey()))
            .collect(Collectors.joining(", "));
    throw RolloutRules.createRefusal(
        "the new version accepts %s, but there are other instances: %s; %s"
            .formatted(
                describeAccepted(current), counts, describeRemedy(module, leftBehindCount, path)));
  }

  private static String describeAccepted(Version version) {
    return version.acceptsLayout(version.layout() - 1)
        ? "layouts %d to %d".formatted(version.oldestLayout(), version.layout())
        : "only layout " + version.layout();
  }

  private static String describeRemedy(ModuleDefinition module, long leftBehindCount, String path) {
    List<Version> versions = module.versions();
    int previousLayout = versions.get(versions.size() - 2).layout();
    String declaration =
        "declare a state_version and an oldest_state_version that include every layout, and export on_upgrade";
    if (!module.getCurrentVersion().acceptsLayout(previousLayout)) {
      return declaration;
    } else if (leftBehindCount > 0) {
      return "%d of them are left behind, so %s, or rebuild, reset or delete those of 'pawl instance list %s --outdated'"
          .formatted(leftBehindCount, declaration, path);
    }
    return "first convert them with 'pawl module migrate %s'".formatted(path);
  }
}
