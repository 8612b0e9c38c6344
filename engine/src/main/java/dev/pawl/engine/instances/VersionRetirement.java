package dev.pawl.engine.instances;

import dev.pawl.engine.directory.ActiveModule;
import dev.pawl.engine.directory.ActiveStream;
import dev.pawl.engine.directory.LostVersions;
import dev.pawl.engine.execution.Callbacks;
import dev.pawl.engine.log.RecordType;
import dev.pawl.engine.log.Slice;
import dev.pawl.engine.runtime.Call;
import dev.pawl.engine.runtime.LeaderReadiness;
import dev.pawl.engine.schedule.Scheduler;
import dev.pawl.engine.schedule.Task;
import dev.pawl.engine.state.PartitionState;
import dev.pawl.engine.state.instances.Instances;
import dev.pawl.engine.state.instances.VersionCounts;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.ModuleDefinition.Version;
import dev.pawl.protocol.PartitionRequest.RetireVersions;
import dev.pawl.protocol.PartitionRequest.VersionsInUse;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.wire.Bytes;
import java.util.List;

/** Serves one page of a {@link RetireVersions}. Its token is that of an {@link InstanceScan}. */
final class VersionRetirement {
  private static final int FUEL_PER_INSTANCE = 500;

  private final PartitionState state;
  private final LeaderReadiness readiness;
  private final Scheduler scheduler;
  private final Callbacks callbacks;
  private final Call call;
  private final RetireVersions request;
  private final InstanceScan scan;

  VersionRetirement(
      PartitionState state,
      LeaderReadiness readiness,
      Scheduler scheduler,
      Callbacks callbacks,
      InstanceScan scan,
      Call call,
      RetireVersions request) {
    this.state = state;
    this.readiness = readiness;
    this.scheduler = scheduler;
    this.callbacks = callbacks;
    this.call = call;
    this.request = request;
    this.scan = scan;
  }

  Task.Progress runStep(ActiveStream stream) {
    ActiveModule module = stream.findModule(request.moduleId());
    if (module == null || module.getCurrentVersion() != request.currentVersion()) {
      throw new PawlException(
          ErrorCode.UNAVAILABLE,
          "module " + request.moduleId() + " is not on version " + request.currentVersion());
    }
    List<Integer> numbers =
        state.getVersionCounts().listCounts(module.getId()).stream()
            .map(VersionCounts.Count::getVersion)
            .toList();
    boolean hasMovableInstance =
        numbers.stream().anyMatch(number -> getSuccessor(module, number) != number);
    if (!hasMovableInstance || scan.isAtEndOfBatch()) {
      call.replyAfterConfirmation(
          new VersionsInUse(numbers, hasMovableInstance ? scan.createToken() : Bytes.EMPTY));
      return Task.Progress.DONE;
    }
    return readiness.canRunCallbacks()
        ? scan.runStep(module.getId(), key -> moveInstance(stream, module, key))
        : Task.Progress.BLOCKED;
  }

  /** Returns the version to which an idle instance passes unchanged, which may be its own. */
  private int getSuccessor(ActiveModule module, int version) {
    int resolvedVersion =
        LostVersions.resolveVersion(
            state, module.getDefinition(), version, module.getCurrentVersion());
    if (resolvedVersion != version || version >= request.firstKept()) {
      return resolvedVersion;
    }
    return module
        .getDefinition()
        .findSuccessor(version)
        .map(Version::getLastNumber)
        .orElse(version);
  }

  private Task.Progress moveInstance(ActiveStream stream, ActiveModule module, Slice key) {
    scheduler.chargeFuel(stream.tenant(), FUEL_PER_INSTANCE);
    byte[] instance = state.getInstances().find(module.getId(), key);
    if (instance == null) {
      return Task.Progress.BLOCKED;
    } else if (Instances.exists(instance)) {
      int version = Instances.getModuleVersion(instance);
      int successor = getSuccessor(module, version);
      if (successor != version) {
        callbacks.change(RecordType.ADOPT, stream, module, key, instance, successor);
      }
    }
    return Task.Progress.DONE;
  }
}
