package dev.pawl.verify.simulation.modes;

import dev.pawl.verify.simulation.cluster.Cluster;
import dev.pawl.verify.simulation.cluster.Environment;
import dev.pawl.verify.simulation.cluster.Invariant;
import dev.pawl.verify.simulation.driver.Waiter;

/**
 * Replaces a pipeline's tenant by its backup, twice in a row, beside another mode's workload and
 * under its faults. That mode's checks then show what cuts and restores do to other tenants.
 */
public final class RestoreFault {
  private final BackupOperator backups;
  private final DataLossPipeline pipeline;

  public RestoreFault(Environment environment, Cluster cluster, Waiter waiter) {
    backups = new BackupOperator(environment, cluster, waiter);
    Waiter faultTolerantWaiter =
        (condition, describeStall) -> {
          environment.runUntil(
              () -> condition.getAsBoolean() || !cluster.getNetwork().hasFaults,
              cluster.getScenario().durationMillis());
          waiter.waitUntil(condition, describeStall);
        };
    pipeline = new DataLossPipeline(environment, cluster, faultTolerantWaiter, "restored-pipeline");
  }

  public void restoreTwice() {
    pipeline.replaceByBackup(backups);
    pipeline.replaceByBackup(backups);
  }

  /** Call it once the faults have ended. Each message that is sent again must apply once. */
  public void checkAndStop() {
    Invariant.P6_FORWARDED_ONCE.require(
        pipeline.audit(), "a restored pipeline is held or lacks a stream, with no accepted loss");
    pipeline.removeTenant();
  }
}
