package dev.pawl.engine;

import dev.pawl.engine.backup.BackupFeature;
import dev.pawl.engine.backup.RestoreFeature;
import dev.pawl.engine.changes.ChangesFeature;
import dev.pawl.engine.erasure.ErasureFeature;
import dev.pawl.engine.execution.ExecutionFeature;
import dev.pawl.engine.feature.Feature;
import dev.pawl.engine.feature.ReplicaScope;
import dev.pawl.engine.forwarding.ForwardingFeature;
import dev.pawl.engine.history.HistoryFeature;
import dev.pawl.engine.instances.InstancesFeature;
import dev.pawl.engine.intake.IntakeFeature;
import dev.pawl.engine.outputs.OutputsFeature;
import dev.pawl.engine.query.QueryFeature;
import dev.pawl.engine.quota.QuotaFeature;
import dev.pawl.engine.reconciler.ReconcilerFeature;
import dev.pawl.engine.timers.TimersFeature;
import dev.pawl.engine.usage.UsageFeature;
import java.util.List;

/** The one list of the engine's features. */
final class Features {
  private Features() {}

  /** A feature follows those whose services it uses. Hooks run in this order. */
  static List<Feature> create(ReplicaScope scope) {
    return List.of(
        new ChangesFeature(scope),
        new QuotaFeature(),
        new ExecutionFeature(),
        new InstancesFeature(),
        new QueryFeature(),
        new OutputsFeature(scope),
        new HistoryFeature(),
        new ReconcilerFeature(),
        new UsageFeature(scope),
        new RestoreFeature(scope),
        new TimersFeature(scope),
        new ErasureFeature(scope),
        new ForwardingFeature(scope),
        new BackupFeature(scope),
        new IntakeFeature(scope));
  }
}
