package dev.pawl.control.catalog;

import dev.pawl.protocol.ModuleDefinition.Version;
import dev.pawl.protocol.values.ClusterFeature;
import java.util.List;

/**
 * The layouts of deploys before {@link ClusterFeature#DECLARED_LAYOUTS}: those that release 0.1.0
 * stored, and those that nodes of release 0.2.0 may still have to run.
 */
public final class InferredLayouts {
  private InferredLayouts() {}

  /** A new binary with {@code on_upgrade} starts a layout, and a known binary keeps its own. */
  public static Version createDeploy(
      List<Version> versions, int number, VersionRules.Code code, long nowMillis) {
    return code.createVersion(
        number, nowMillis, chooseLayout(versions, number, code), Version.INFERRED);
  }

  /**
   * {@link VersionRetention} keeps every conversion from a layout that has a runnable version. From
   * any other, the instances that the binary creates could never reach a later layout.
   */
  private static int chooseLayout(List<Version> versions, int number, VersionRules.Code code) {
    Version earlier = VersionRules.findVersion(versions, code.id().sha256()).orElse(null);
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
}
