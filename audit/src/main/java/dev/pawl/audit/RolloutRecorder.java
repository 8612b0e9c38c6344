package dev.pawl.audit;

import static dev.pawl.audit.PipelineRecorder.MODULE;
import static dev.pawl.audit.PipelineRecorder.SECOND_STREAM;

import dev.pawl.audit.history.Promise;
import dev.pawl.client.Admin;
import dev.pawl.protocol.CatalogRequest.Deployment;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.PawlException;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntPredicate;

/**
 * Rolls equivalent binaries out to the second stage of a {@link PipelineRecorder}. One thread calls
 * it.
 */
final class RolloutRecorder {
  private final Workload workload;
  private final Admin admin;
  private final Map<String, Integer> versionsByKey = new HashMap<>();
  private int buildNumber;

  /** Whether a change with no answer may still take effect during the next rollout. */
  private boolean isUncertain;

  RolloutRecorder(Workload workload) {
    this.workload = workload;
    admin = workload.client.getAdmin();
  }

  /** Takes a new binary to 10% and 50% of the keys, and then promotes or aborts it. */
  void runRollout() {
    String tenant = workload.tenant;
    try {
      if (isUncertain) {
        abortRunningRollout();
      }
      byte[] wasm = PipelineRecorder.compileRelay(++buildNumber);
      Deployment start = admin.startRollout(tenant, SECOND_STREAM, MODULE, wasm, 10);
      int newVersion = start.module().getCurrentVersion().number();
      IntPredicate isInRollout = version -> version == newVersion || version == newVersion - 1;
      checkVersions(isInRollout);
      admin.promoteRollout(tenant, SECOND_STREAM, MODULE, 50);
      checkVersions(isInRollout);
      Deployment end =
          Workload.drawBelow(2) == 0
              ? admin.promoteRollout(tenant, SECOND_STREAM, MODULE, 100)
              : admin.abortRollout(tenant, SECOND_STREAM, MODULE);
      checkVersions(version -> version == end.module().getCurrentVersion().number());
      isUncertain = false;
      workload.history.incrementCounter("rollout.CONFIRMED");
    } catch (PawlException e) {
      if (!isUncertain || e.getCode() != ErrorCode.INVALID_ARGUMENT) {
        workload.recordError("rollout", e);
      }
      isUncertain = true;
    }
  }

  private void abortRunningRollout() {
    try {
      admin.abortRollout(workload.tenant, SECOND_STREAM, MODULE);
    } catch (PawlException e) {
      if (e.getCode() != ErrorCode.INVALID_ARGUMENT) {
        throw e;
      }
    }
  }

  /** An abort adds a version too, so no instance's version ever decreases. */
  private void checkVersions(IntPredicate isExpected) {
    admin.forEachInstance(
        workload.tenant,
        SECOND_STREAM,
        MODULE,
        instance -> {
          int version = instance.moduleVersion();
          Integer previous = versionsByKey.put(instance.key(), version);
          if ((previous != null && version < previous)
              || (!isUncertain && !isExpected.test(version))) {
            workload.history.violations.add(
                Promise.ROLLOUT_IS_IN_FORCE,
                "%s is on version %d, after %s".formatted(instance.key(), version, previous));
          }
        });
  }
}
