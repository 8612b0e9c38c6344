package dev.pawl.engine.runtime;

import dev.pawl.engine.directory.ActiveModule;
import dev.pawl.engine.directory.ActiveStream;
import dev.pawl.engine.guest.Execution;
import dev.pawl.engine.state.Retained;
import dev.pawl.protocol.CallbackCounts;
import dev.pawl.protocol.PartitionRequest.ModuleId;
import dev.pawl.protocol.Rollout;
import dev.pawl.protocol.RolloutCounts;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.BiConsumer;

/** Sums the callbacks of each rollout in the open entry, so that a rollout takes one record. */
final class EntryRolloutCounts {
  private final BiConsumer<ModuleId, RolloutCounts> appendRecord;
  private final Map<ModuleId, RolloutCounts> countsByModule = new LinkedHashMap<>();

  EntryRolloutCounts(BiConsumer<ModuleId, RolloutCounts> appendRecord) {
    this.appendRecord = appendRecord;
  }

  void add(ActiveStream stream, Execution execution) {
    for (int index = 0; index < execution.getStepCount(); index++) {
      Execution.Step step = execution.getStep(index);
      ActiveModule module = stream.modules()[step.moduleIndex];
      Rollout rollout = module.findCountedRollout();
      if (rollout != null
          && (step.version == rollout.version() || step.version == rollout.previousVersion())) {
        CallbackCounts counts = countStep(step, execution.getInvocation().getKey().getLength());
        countsByModule.merge(
            new ModuleId(stream.id(), module.getId()),
            step.version == rollout.version()
                ? new RolloutCounts(rollout.version(), CallbackCounts.ZERO, counts)
                : new RolloutCounts(rollout.version(), counts, CallbackCounts.ZERO),
            RolloutCounts::add);
      }
    }
  }

  private static CallbackCounts countStep(Execution.Step step, int keyBytes) {
    if (!step.checkpoint.isTrapped()) {
      return new CallbackCounts(1, 0, step.fuelUsed, step.effectCount, 0);
    }
    int letterBytes = Retained.OVERHEAD_BYTES + keyBytes + step.checkpoint.getEffects().getSize();
    return new CallbackCounts(1, 1, step.fuelUsed, 0, letterBytes);
  }

  /** Must run before the entry closes. */
  void drain() {
    if (!countsByModule.isEmpty()) {
      countsByModule.forEach(appendRecord);
      countsByModule.clear();
    }
  }
}
