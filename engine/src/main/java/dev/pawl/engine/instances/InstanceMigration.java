package dev.pawl.engine.instances;

import dev.pawl.engine.directory.ActiveModule;
import dev.pawl.engine.directory.ActiveStream;
import dev.pawl.engine.directory.UpgradePlan;
import dev.pawl.engine.execution.Callbacks;
import dev.pawl.engine.log.Slice;
import dev.pawl.engine.runtime.Call;
import dev.pawl.engine.runtime.LeaderReadiness;
import dev.pawl.engine.schedule.Scheduler;
import dev.pawl.engine.schedule.Task;
import dev.pawl.engine.state.PartitionState;
import dev.pawl.engine.state.instances.Instances;
import dev.pawl.protocol.PartitionRequest.MigrateInstances;
import dev.pawl.protocol.PartitionRequest.MigrationCounts;
import dev.pawl.protocol.PartitionRequest.MigrationPage;
import dev.pawl.protocol.wire.Bytes;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Converts one page of a module's instances. Its token is that of an {@link InstanceScan}. */
final class InstanceMigration {
  private static final int FUEL_PER_INSTANCE = 500;

  /** From a page's first instance. It ends expensive conversions before the request times out. */
  private static final long MAX_PAGE_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private final PartitionState state;
  private final LeaderReadiness readiness;
  private final Scheduler scheduler;
  private final Callbacks callbacks;
  private final Call call;
  private final MigrateInstances request;
  private final InstanceScan scan;
  private MigrationCounts counts = MigrationCounts.ZERO;
  private long deadlineNanos = Long.MAX_VALUE;

  /** The layout that the instance in progress had at first, or null between instances. */
  private @Nullable Integer firstLayout;

  InstanceMigration(
      PartitionState state,
      LeaderReadiness readiness,
      Scheduler scheduler,
      Callbacks callbacks,
      InstanceScan scan,
      Call call,
      MigrateInstances request) {
    this.state = state;
    this.readiness = readiness;
    this.scheduler = scheduler;
    this.callbacks = callbacks;
    this.call = call;
    this.request = request;
    this.scan = scan;
  }

  Task.Progress runStep(ActiveStream stream) {
    ActiveModule module = stream.getModule(request.module(), request.moduleId());
    boolean isDue = scheduler.getNowNanos() >= deadlineNanos;
    boolean isNeeded = hasOtherLayout(module);
    if (firstLayout == null && (!isNeeded || scan.isAtEndOfBatch() || isDue)) {
      call.replyAfterConfirmation(
          new MigrationPage(counts, isNeeded ? scan.createToken() : Bytes.EMPTY));
      return Task.Progress.DONE;
    }
    return readiness.canRunCallbacks()
        ? scan.runStep(module.getId(), key -> migrateInstance(stream, module, key))
        : Task.Progress.BLOCKED;
  }

  private boolean hasOtherLayout(ActiveModule module) {
    int layout = module.getDefinition().getCurrentVersion().layout();
    return state.getVersionCounts().listCounts(module.getId()).stream()
        .anyMatch(count -> module.getUpgradePlan().getLayout(count.getVersion()) != layout);
  }

  private Task.Progress migrateInstance(ActiveStream stream, ActiveModule module, Slice key) {
    scheduler.chargeFuel(stream.tenant(), FUEL_PER_INSTANCE);
    byte[] instance = state.getInstances().find(module.getId(), key);
    if (instance == null) {
      return Task.Progress.BLOCKED;
    }
    UpgradePlan plan = module.getUpgradePlan();
    int targetLayout = plan.getLayout(module.getTargetVersion(key));
    if (firstLayout == null) {
      firstLayout = plan.getLayout(module.getInstanceVersion(key, instance));
    }
    if (firstLayout != targetLayout) {
      Task.Progress progress = callbacks.prepareRead(stream, module, key);
      if (progress != Task.Progress.DONE) {
        return progress;
      }
      countResult(module, key, targetLayout);
    }
    firstLayout = null;
    deadlineNanos = Math.min(deadlineNanos, scheduler.getNowNanos() + MAX_PAGE_NANOS);
    return Task.Progress.DONE;
  }

  private void countResult(ActiveModule module, Slice key, int targetLayout) {
    byte[] instance = callbacks.getPrepared(module, key);
    int version = module.getInstanceVersion(key, instance);
    boolean isConverted = module.getUpgradePlan().getLayout(version) == targetLayout;
    boolean hasFailed = !isConverted && Instances.getAttemptedVersion(instance) != version;
    counts =
        counts.add(
            new MigrationCounts(
                isConverted ? 1 : 0, hasFailed ? 1 : 0, isConverted || hasFailed ? 0 : 1));
  }
}
