package dev.pawl.engine.metrics;

import dev.pawl.protocol.ModuleDefinition;
import dev.pawl.protocol.PartitionRequest.ModuleId;
import dev.pawl.protocol.RolloutCounts;
import dev.pawl.protocol.node.Definitions;
import java.util.Collections;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The callbacks that one event loop has run in current rollouts. Any thread may read them. */
public final class RolloutMetrics {
  private final Map<ModuleId, RolloutCounts> countsByModule = new ConcurrentHashMap<>();

  public void add(ModuleId module, RolloutCounts counts) {
    countsByModule.merge(module, counts, RolloutCounts::add);
  }

  public void dropOutdated(Definitions definitions) {
    countsByModule
        .keySet()
        .removeIf(
            id -> {
              ModuleDefinition module = definitions.findModule(id);
              return module == null || module.findCurrentRollout() == null;
            });
  }

  public Map<ModuleId, RolloutCounts> getCountsByModule() {
    return Collections.unmodifiableMap(countsByModule);
  }
}
