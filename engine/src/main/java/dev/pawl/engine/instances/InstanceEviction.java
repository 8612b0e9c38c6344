package dev.pawl.engine.instances;

import dev.pawl.engine.directory.ActiveModule;
import dev.pawl.engine.directory.ActiveStream;
import dev.pawl.engine.execution.Callbacks;
import dev.pawl.engine.log.RecordType;
import dev.pawl.engine.log.Slice;
import dev.pawl.engine.runtime.Call;
import dev.pawl.engine.runtime.LeaderReadiness;
import dev.pawl.engine.schedule.Scheduler;
import dev.pawl.engine.schedule.Task;
import dev.pawl.engine.state.PartitionState;
import dev.pawl.engine.state.instances.Instances;
import dev.pawl.protocol.PartitionRequest.EvictInstances;
import dev.pawl.protocol.PartitionRequest.EvictionPage;

/** Evicts one page of a module's instances. Its token is that of an {@link InstanceScan}. */
final class InstanceEviction {
  private static final int FUEL_PER_INSTANCE = 1_000;

  private final PartitionState state;
  private final LeaderReadiness readiness;
  private final Scheduler scheduler;
  private final Callbacks callbacks;
  private final Call call;
  private final EvictInstances request;
  private final InstanceScan scan;
  private int evictedCount;

  InstanceEviction(
      PartitionState state,
      LeaderReadiness readiness,
      Scheduler scheduler,
      Callbacks callbacks,
      InstanceScan scan,
      Call call,
      EvictInstances request) {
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
    if (scan.isAtEndOfBatch()) {
      call.replyAfterConfirmation(new EvictionPage(evictedCount, scan.createToken()));
      return Task.Progress.DONE;
    }
    return readiness.canRunCallbacks()
        ? scan.runStep(module.getId(), key -> evict(stream, module, key))
        : Task.Progress.BLOCKED;
  }

  /** It converts no instance, so that a rollback still finds the idle ones unchanged. */
  private Task.Progress evict(ActiveStream stream, ActiveModule module, Slice key) {
    byte[] instance = state.getInstances().find(module.getId(), key);
    if (instance == null) {
      return Task.Progress.BLOCKED;
    } else if (Instances.exists(instance)) {
      callbacks.change(RecordType.EVICT, stream, module, key, instance);
      evictedCount++;
    }
    scheduler.chargeFuel(stream.tenant(), FUEL_PER_INSTANCE);
    return Task.Progress.DONE;
  }
}
