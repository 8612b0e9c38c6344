package dev.pawl.storage.state;

import dev.pawl.storage.disk.DamagedDataException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * What the store's directory holds at start-up. Recovery reads each run's index, and writes
 * nothing.
 *
 * @param groups a group that is deleted or damaged has a later generation than in the manifest
 */
record StoreRecovery(Map<Integer, Committer.GroupState> groups, List<Damage> damages) {
  /** A group that cannot be opened, and those of its files that exist. */
  record Damage(Manifest.Group group, List<RunFiles.RunFile> files, DamagedDataException cause) {}

  /** The rows of a group whose generation is below that in {@code minGenerations} are dropped. */
  static StoreRecovery recover(
      Manifest manifest, Map<Integer, Integer> minGenerations, RunFiles files) throws IOException {
    Map<Integer, Committer.GroupState> groups = new HashMap<>();
    List<Damage> damages = new ArrayList<>();
    minGenerations.forEach(
        (groupId, generation) -> groups.put(groupId, Committer.GroupState.createEmpty(generation)));
    for (Manifest.Group group : manifest.groups()) {
      if (group.generation() < minGenerations.getOrDefault(group.groupId(), 0)) {
        continue;
      }
      List<RunFiles.RunFile> claimedFiles = files.claimRecoveredFiles(group.runs());
      try {
        List<Run> runs = new ArrayList<>();
        for (Run.Descriptor descriptor : group.runs()) {
          runs.add(Run.open(files, descriptor));
        }
        groups.put(
            group.groupId(),
            new Committer.GroupState(group.generation(), runs, group.purgeMillis()));
      } catch (DamagedDataException damage) {
        damages.add(new Damage(group, claimedFiles, damage));
        groups.put(group.groupId(), Committer.GroupState.createEmpty(group.generation() + 1));
      }
    }
    return new StoreRecovery(groups, damages);
  }
}
