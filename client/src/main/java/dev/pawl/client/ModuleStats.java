package dev.pawl.client;

import dev.pawl.protocol.CallbackCounts;
import dev.pawl.protocol.ModuleDefinition;
import dev.pawl.protocol.PartitionRequest.ModuleUsage;
import dev.pawl.protocol.PartitionRequest.VersionUsage;
import dev.pawl.protocol.Rollout;
import dev.pawl.protocol.RolloutCounts;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A comparison of a module's versions.
 *
 * @param versions in ascending order: the current one, both of the last rollout, and any other that
 *     has an instance
 */
public record ModuleStats(ModuleDefinition module, List<VersionStats> versions) {
  /**
   * One version, summed over all partitions.
   *
   * @param instanceCount an idle instance counts for its version until its next callback or read
   * @param callbacks those in the module's last rollout, exact across any fault; or null if the
   *     version had no part in it
   */
  public record VersionStats(int version, long instanceCount, @Nullable CallbackCounts callbacks) {}

  static ModuleStats sumPartitions(ModuleDefinition module, List<ModuleUsage> usages) {
    Map<Integer, Long> instanceCounts =
        new TreeMap<>(Map.of(module.getCurrentVersion().number(), 0L));
    Map<Integer, CallbackCounts> callbacks = new HashMap<>();
    Rollout rollout = module.lastRollout();
    for (ModuleUsage usage : usages) {
      for (VersionUsage version : usage.versions()) {
        instanceCounts.merge(version.version(), version.instanceCount(), Long::sum);
      }
      if (rollout != null) {
        RolloutCounts counts = usage.rolloutCounts().selectRollout(rollout);
        callbacks.merge(rollout.previousVersion(), counts.previous(), CallbackCounts::add);
        callbacks.merge(rollout.version(), counts.next(), CallbackCounts::add);
      }
    }
    callbacks.keySet().forEach(version -> instanceCounts.putIfAbsent(version, 0L));
    return new ModuleStats(
        module,
        instanceCounts.entrySet().stream()
            .map(
                entry ->
                    new VersionStats(
                        entry.getKey(), entry.getValue(), callbacks.get(entry.getKey())))
            .toList());
  }
}
