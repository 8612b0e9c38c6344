package dev.pawl.engine.instances;

import dev.pawl.engine.directory.ActiveModule;
import dev.pawl.engine.directory.ActiveStream;
import dev.pawl.engine.execution.Callbacks;
import dev.pawl.engine.log.Slice;
import dev.pawl.engine.runtime.Call;
import dev.pawl.engine.schedule.Scheduler;
import dev.pawl.engine.schedule.Task;
import dev.pawl.engine.state.instances.Instances;
import dev.pawl.protocol.PartitionRequest.Instance;
import dev.pawl.protocol.PartitionRequest.InstancePage;
import dev.pawl.protocol.PartitionRequest.ListInstances;
import java.util.ArrayList;
import java.util.List;

/** Builds one page of a module's instances. Its token is that of an {@link InstanceScan}. */
final class InstanceListing {
  private static final int MAX_PAGE_BYTES = 1 << 20;
  private static final int FUEL_PER_INSTANCE = 500;

  private final Scheduler scheduler;
  private final Callbacks callbacks;
  private final InstanceRequests instanceRequests;
  private final Call call;
  private final String moduleName;
  private final InstanceScan scan;
  private final List<Instance> instances = new ArrayList<>();
  private int pageBytes;

  InstanceListing(
      Scheduler scheduler,
      Callbacks callbacks,
      InstanceRequests instanceRequests,
      InstanceScan scan,
      Call call,
      ListInstances request) {
    this.scheduler = scheduler;
    this.callbacks = callbacks;
    this.instanceRequests = instanceRequests;
    this.call = call;
    moduleName = request.module();
    this.scan = scan;
  }

  Task.Progress runStep(ActiveStream stream) {
    ActiveModule module = stream.getModule(moduleName);
    if (scan.isAtEndOfBatch() || pageBytes >= MAX_PAGE_BYTES) {
      call.reserveReply(pageBytes);
      call.replyAfterConfirmation(new InstancePage(instances, scan.createToken()));
      return Task.Progress.DONE;
    }
    return scan.runStep(module.getId(), key -> addInstance(stream, module, key));
  }

  /** Reads an instance like a single one, so it is converted first. */
  private Task.Progress addInstance(ActiveStream stream, ActiveModule module, Slice key) {
    Task.Progress progress = callbacks.prepareRead(stream, module, key);
    if (progress != Task.Progress.DONE) {
      return progress;
    }
    byte[] instance = callbacks.getPrepared(module, key);
    if (Instances.exists(instance)) {
      instances.add(instanceRequests.describe(key, instance));
      pageBytes += instance.length;
    }
    scheduler.chargeFuel(stream.tenant(), FUEL_PER_INSTANCE + instance.length / Long.BYTES);
    return Task.Progress.DONE;
  }
}
