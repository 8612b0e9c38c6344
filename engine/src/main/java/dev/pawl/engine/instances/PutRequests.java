package dev.pawl.engine.instances;

import static java.util.Objects.requireNonNull;

import dev.pawl.engine.directory.ActiveModule;
import dev.pawl.engine.directory.ActiveStream;
import dev.pawl.engine.directory.StreamDirectory;
import dev.pawl.engine.guest.CallbackContext;
import dev.pawl.engine.log.Slice;
import dev.pawl.engine.quota.StorageQuotas;
import dev.pawl.engine.runtime.Call;
import dev.pawl.engine.runtime.LeaderLog;
import dev.pawl.engine.runtime.LeaderReadiness;
import dev.pawl.engine.runtime.RequestQueue;
import dev.pawl.engine.schedule.Scheduler;
import dev.pawl.engine.schedule.Task;
import dev.pawl.engine.state.PartitionState;
import dev.pawl.engine.state.instances.InstanceCache;
import dev.pawl.engine.state.instances.Instances;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.PartitionRequest;
import dev.pawl.protocol.PartitionRequest.Conflicts;
import dev.pawl.protocol.PartitionRequest.FindConflicts;
import dev.pawl.protocol.PartitionRequest.InstanceState;
import dev.pawl.protocol.PartitionRequest.PutInstances;
import dev.pawl.protocol.PartitionRequest.StateCondition;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.Request.Done;
import dev.pawl.protocol.frames.Etag;
import dev.pawl.protocol.values.ClusterFeature;
import dev.pawl.protocol.wire.Sha256;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Replaces the states of instances, all of a request in one entry, so that it applies at most once.
 */
final class PutRequests {
  private final LeaderLog log;
  private final LeaderReadiness readiness;
  private final RequestQueue requestQueue;
  private final StreamDirectory directory;
  private final Scheduler scheduler;
  private final InstanceRequests instanceRequests;
  private final StorageQuotas quotas;
  private final InstanceCache instances;

  PutRequests(
      PartitionState state,
      LeaderLog log,
      LeaderReadiness readiness,
      RequestQueue requestQueue,
      StreamDirectory directory,
      Scheduler scheduler,
      InstanceRequests instanceRequests,
      StorageQuotas quotas) {
    this.log = log;
    this.readiness = readiness;
    this.requestQueue = requestQueue;
    this.directory = directory;
    this.scheduler = scheduler;
    this.instanceRequests = instanceRequests;
    this.quotas = quotas;
    instances = state.getInstances();
  }

  void putInstances(Call call, ActiveStream target, PutInstances request) {
    int sizeBytes = checkSize(request.instances());
    List<Slice> keys = encodeKeys(target, request.instances());
    requestQueue.submit(call, target, sizeBytes, stream -> runStep(call, stream, request, keys));
  }

  void findConflicts(Call call, ActiveStream target, FindConflicts request) {
    int sizeBytes = checkSize(request.instances());
    List<Slice> keys = encodeKeys(target, request.instances());
    requestQueue.submit(
        call,
        target,
        sizeBytes,
        stream -> {
          ActiveModule module = stream.getModule(request.module(), request.moduleId());
          if (!requestInstances(module, keys)) {
            return Task.Progress.BLOCKED;
          }
          call.replyAfterConfirmation(
              new Conflicts(listConflicts(stream, module, request.instances(), keys)));
          return Task.Progress.DONE;
        });
  }

  private static int checkSize(List<InstanceState> states) {
    int sizeBytes = states.stream().mapToInt(InstanceState::checkSize).sum();
    if (states.size() > PutInstances.MAX_COUNT || sizeBytes > PutInstances.MAX_BYTES) {
      throw new PawlException(
          ErrorCode.TOO_LARGE,
          "the request has %d instances with %d bytes, but the limits are %d and %d"
              .formatted(states.size(), sizeBytes, PutInstances.MAX_COUNT, PutInstances.MAX_BYTES));
    }
    return sizeBytes;
  }

  private List<Slice> encodeKeys(ActiveStream target, List<InstanceState> states) {
    if (hasEtags(states) && !directory.getDefinitions().isEnabled(ClusterFeature.INSTANCE_ETAGS)) {
      throw new PawlException(
          ErrorCode.INVALID_ARGUMENT, "an etag needs cluster version 4; upgrade every node first");
    }
    for (InstanceState state : states) {
      if (state.ifEtag() != null) {
        Etag.checkCondition(state.ifEtag());
      }
    }
    return states.stream().map(state -> instanceRequests.encodeKey(target, state.key())).toList();
  }

  private static boolean hasEtags(List<InstanceState> states) {
    return states.stream().anyMatch(state -> state.ifEtag() != null);
  }

  /** Starts to load the instances of {@code keys}, and returns whether all are in memory. */
  private boolean requestInstances(ActiveModule module, List<Slice> keys) {
    boolean areAllLoaded = true;
    for (Slice key : keys) {
      areAllLoaded &= instances.find(module.getId(), key) != null;
    }
    return areAllLoaded;
  }

  private List<Integer> listConflicts(
      ActiveStream stream, ActiveModule module, List<InstanceState> states, List<Slice> keys) {
    List<Integer> indexes = new ArrayList<>();
    for (int index = 0; index < keys.size(); index++) {
      String etag = states.get(index).ifEtag();
      if (etag != null) {
        byte[] instance = getInstance(module, keys.get(index));
        scheduler.chargeFuel(stream.tenant(), instance.length);
        if (!instanceRequests.matchesEtag(etag, instance)) {
          indexes.add(index);
        }
      }
    }
    return indexes;
  }

  private Task.Progress runStep(
      Call call, ActiveStream stream, PutInstances request, List<Slice> keys) {
    ActiveModule module = stream.getModule(request.module(), request.moduleId());
    if (!requestInstances(module, keys) || !readiness.canRunCallbacks()) {
      return Task.Progress.BLOCKED;
    }
    checkRequest(stream, module, request, keys);
    log.proposeIfFull();
    for (int index = 0; index < keys.size(); index++) {
      byte[] state = request.instances().get(index).state();
      byte[] instance = getInstance(module, keys.get(index));
      int loggedBytes = state.length + Instances.getStateSize(instance);
      log.appendPut(stream, module, keys.get(index), instance, state);
      scheduler.chargeCallback(stream.tenant(), 0, CallbackContext.CHECKPOINT_FUEL + loggedBytes);
    }
    call.replyAfterCommit(new Done());
    return Task.Progress.DONE;
  }

  private void checkRequest(
      ActiveStream stream, ActiveModule module, PutInstances request, List<Slice> keys) {
    if (!listConflicts(stream, module, request.instances(), keys).isEmpty()) {
      throw new PawlException(
          ErrorCode.GENERATION_MISMATCH,
          "the instance has changed since its etag was read; read it again");
    }
    boolean hasEtags = hasEtags(request.instances());
    boolean addsInstance = false;
    boolean addsState = false;
    for (int index = 0; index < keys.size(); index++) {
      byte[] instance = getInstance(module, keys.get(index));
      InstanceState state = request.instances().get(index);
      boolean wasRead =
          hasEtags
              ? state.ifEtag() != null && Instances.exists(instance)
              : checkCondition(request, instance);
      state.checkLayout(
          module.getDefinition(), getDefaultLayout(module, request, wasRead ? instance : null));
      addsInstance |= !Instances.exists(instance);
      addsState |= state.state().length > Instances.viewState(instance, new Slice()).getLength();
    }
    Failure refusal = quotas.checkPut(stream, addsInstance, addsState);
    if (refusal != null) {
      throw refusal.toException();
    }
  }

  /**
   * Returns the layout of a state that names no version, and may be an edit of {@code original}.
   */
  private static int getDefaultLayout(
      ActiveModule module, PutInstances request, byte @Nullable [] original) {
    if (original != null) {
      // A deploy or rollback changes no generation until the instance is converted.
      return module.getUpgradePlan().getLayout(Instances.getModuleVersion(original));
    }
    return request.layout() == PartitionRequest.UNCHECKED
        ? module.getDefinition().getCurrentVersion().layout()
        : request.layout();
  }

  /** Returns whether the request has a condition, or throws if that fails. */
  private boolean checkCondition(PutInstances request, byte[] instance) {
    StateCondition ifState = request.ifState();
    Long generation = ifState == null ? request.ifGeneration() : Long.valueOf(ifState.generation());
    if (generation == null) {
      return false;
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
    return true;
  }

  private byte[] getInstance(ActiveModule module, Slice key) {
    return requireNonNull(instances.find(module.getId(), key));
  }
}
