package dev.pawl.backup;

import dev.pawl.protocol.ModuleDefinition;
import dev.pawl.protocol.ModuleDefinition.Version;
import dev.pawl.protocol.Rollout;
import java.util.stream.Stream;

/** Keeps a restored module from reusing the number of a version that an accepted loss undid. */
final class VersionGaps {
  private VersionGaps() {}

  /** Repeats the current version above {@code highestUsedNumber}, if its own number is lower. */
  static ModuleDefinition skipLostVersions(ModuleDefinition module, int highestUsedNumber) {
    Version current = module.getCurrentVersion();
    if (highestUsedNumber <= current.number()) {
      return module;
    }
    Version copy =
        current.copyAs(
            Math.incrementExact(highestUsedNumber),
            current.deployedAtMillis(),
            current.restoredNumber());
    ModuleDefinition result =
        module.withVersions(Stream.concat(module.versions().stream(), Stream.of(copy)).toList());
    Rollout running = module.findRunningRollout();
    return running == null
        ? result
        : result.withRollout(
            new Rollout(
                copy.number(),
                running.previousVersion(),
                running.percent(),
                running.state(),
                null));
  }
}
