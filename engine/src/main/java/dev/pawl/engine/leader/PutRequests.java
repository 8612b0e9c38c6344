package dev.pawl.engine.leader;

import static java.util.Objects.requireNonNull;

import dev.pawl.engine.guest.CallbackContext;
import dev.pawl.engine.log.Slice;
import dev.pawl.engine.schedule.Task;
import dev.pawl.engine.state.InstanceCache;
import dev.pawl.engine.state.Instances;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.PartitionRequest;
import dev.pawl.protocol.PartitionRequest.InstanceState;
import dev.pawl.protocol.PartitionRequest.PutInstances;
import dev.pawl.protocol.PartitionRequest.StateCondition;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.Request.Done;
import dev.pawl.protocol.Sha256;
import java.util.List;

/**
 * Replaces the states of instances, all of a request in one entry, so that it applies at most once.
 */
final class PutRequests {
  private final LeaderContext leader;
  private final InstanceRequests instanceRequests;
  private final StorageQuotas quotas;
  private final InstanceCache instances;

  PutRequests(LeaderContext leader, InstanceRequests instanceRequests, StorageQuotas quotas) {
    this.leader = leader;
    this.instanceRequests = instanceRequests;
    this.quotas = quotas;
    instances = leader.state().getInstances();
  }

  void putInstances(Call call, ActiveStream target, PutInstances request) {
    int sizeBytes = request.instances().stream().mapToInt(InstanceState::checkSize).sum();
    if (request.instances().size() > PutInstances.MAX_COUNT || sizeBytes > PutInstances.MAX_BYTES) {
      throw new PawlException(
          ErrorCode.TOO_LARGE,
          "the request has %d instances with %d bytes, but the limits are %d and %d"
              .formatted(
                  request.instances().size(),
                  sizeBytes,
                  PutInstances.MAX_COUNT,
                  PutInstances.MAX_BYTES));
    }
    List<Slice> keys =
        request.instances().stream()
            .map(instance -> instanceRequests.encodeKey(target, instance.key()))
            .toList();
    RequestTask.submit(
        leader, call, target, sizeBytes, stream -> runStep(call, stream, request, keys));
  }

  private Task.Progress runStep(
      Call call, ActiveStream stream, PutInstances request, List<Slice> keys) {
    ActiveModule module = stream.getModule(request.module(), request.moduleId());
    boolean areAllLoaded = true;
    for (Slice key : keys) {
      areAllLoaded &= instances.find(module.getId(), key) != null;
    }
    if (!areAllLoaded || !leader.canRunCallbacks()) {
      return Task.Progress.BLOCKED;
    }
    checkRequest(stream, module, request, keys);
    leader.log().proposeIfFull();
    for (int index = 0; index < keys.size(); index++) {
      byte[] state = request.instances().get(index).state();
      leader
          .log()
          .appendPut(stream, module, keys.get(index), getInstance(module, keys.get(index)), state);
      leader
          .loop()
          .scheduler()
          .chargeCallback(stream.tenant(), 0, CallbackContext.CHECKPOINT_FUEL + state.length);
    }
    call.replyAfterCommit(new Done());
    return Task.Progress.DONE;
  }

  private void checkRequest(
      ActiveStream stream, ActiveModule module, PutInstances request, List<Slice> keys) {
    boolean addsInstance = false;
    boolean addsState = false;
    for (int index = 0; index < keys.size(); index++) {
      byte[] instance = getInstance(module, keys.get(index));
      request
          .instances()
          .get(index)
          .checkLayout(module.getDefinition(), checkCondition(module, request, instance));
      addsInstance |= !Instances.exists(instance);
      addsState |=
          request.instances().get(index).state().length
              > Instances.viewState(instance, new Slice()).getLength();
    }
    Failure refusal = quotas.checkPut(stream.tenant(), addsInstance, addsState);
    if (refusal != null) {
      throw refusal.toException();
    }
  }

  /** Returns the layout of a state that names no version, or throws if a condition fails. */
  private int checkCondition(ActiveModule module, PutInstances request, byte[] instance) {
    StateCondition ifState = request.ifState();
    Long generation = ifState == null ? request.ifGeneration() : Long.valueOf(ifState.generation());
    if (generation == null) {
      return request.layout() == PartitionRequest.UNCHECKED
          ? module.getDefinition().getCurrentVersion().layout()
          : request.layout();
    }
    InstanceRequests.requireExisting(instance, request.module(), null);
    instanceRequests.checkGeneration(generation, instance);
    if (ifState != null
        && !ifState
            .sha256()
            .equals(Sha256.computeHex(Instances.viewState(instance, new Slice()).toByteArray()))) {
      throw new PawlException(
          ErrorCode.GENERATION_MISMATCH, "the instance's state does not have the expected SHA-256");
    }
    // A deploy or rollback changes no generation until the instance is converted.
    return module.getUpgradePlan().getLayout(Instances.getModuleVersion(instance));
  }

  private byte[] getInstance(ActiveModule module, Slice key) {
    return requireNonNull(instances.find(module.getId(), key));
  }
}
