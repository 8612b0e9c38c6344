package dev.pawl.engine.history;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.pawl.engine.directory.ActiveModule;
import dev.pawl.engine.directory.ActiveStream;
import dev.pawl.engine.directory.StreamDirectory;
import dev.pawl.engine.guest.DetachedInstance;
import dev.pawl.engine.instances.InstanceRequests;
import dev.pawl.engine.instances.InstanceScan;
import dev.pawl.engine.log.RebuildNote;
import dev.pawl.engine.log.Slice;
import dev.pawl.engine.quota.StorageQuotas;
import dev.pawl.engine.runtime.Call;
import dev.pawl.engine.runtime.LeaderLog;
import dev.pawl.engine.runtime.LeaderReadiness;
import dev.pawl.engine.schedule.Scheduler;
import dev.pawl.engine.schedule.Task;
import dev.pawl.engine.state.PartitionState;
import dev.pawl.engine.state.Retained;
import dev.pawl.engine.state.instances.Instances;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.PartitionRequest.Instance;
import dev.pawl.protocol.PartitionRequest.NotRebuilt;
import dev.pawl.protocol.PartitionRequest.RebuildInstances;
import dev.pawl.protocol.PartitionRequest.RebuildPage;
import dev.pawl.protocol.PartitionRequest.RebuildResult;
import dev.pawl.protocol.PartitionRequest.Rebuilt;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.frames.Etag;
import dev.pawl.protocol.values.ClusterFeature;
import dev.pawl.protocol.wire.Bytes;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One client's rebuild in one partition, across its requests. It takes the keys in {@link
 * RebuildBatch}es. In a step in which a batch has caught up, no message can intervene, so that is
 * when the copies replace their instances, in key order.
 */
final class Rebuild {
  /** A page ends with the result that brings it to this size. */
  static final int PAGE_BYTES = 128 << 10;

  private static final int RESULT_OVERHEAD_BYTES = 64;
  private static final int RESULTS_PER_STEP = 64;

  /** The removal of a dead letter that is not yet stored may copy its block. */
  private static final long FUEL_PER_REMOVAL = 2_000;

  private final PartitionState state;
  private final LeaderLog log;
  private final LeaderReadiness readiness;
  private final Scheduler scheduler;
  private final StorageQuotas quotas;
  private final InstanceRequests instanceRequests;
  private final HistoryServices services;
  private final StreamDirectory directory;
  private final HistoryScope scope;
  private final RebuildInstances request;
  private final List<RebuildResult> results = new ArrayList<>();
  private RebuildToken token;
  private RebuildBatch batch;
  private InstanceScan scan;
  private @Nullable RewindLoader loader;
  private boolean hasListedAllKeys;
  private int pageBytes;

  /** It continues after the last key of {@code token}. */
  Rebuild(
      HistoryServices services,
      StreamDirectory directory,
      LeaderReadiness readiness,
      StorageQuotas quotas,
      InstanceRequests instanceRequests,
      HistoryScope scope,
      RebuildInstances request,
      RebuildToken token) {
    this.services = services;
    state = services.state();
    log = services.log();
    scheduler = services.scheduler();
    this.directory = directory;
    this.readiness = readiness;
    this.quotas = quotas;
    this.instanceRequests = instanceRequests;
    this.scope = scope;
    this.request = request;
    this.token = token;
    startBatch();
  }

  private void startBatch() {
    batch =
        new RebuildBatch(
            services,
            directory,
            scope,
            request.config(),
            request.isDryRun() ? 0 : token.startIndex());
    String lastKey = token.lastKey();
    scan =
        new InstanceScan(
            services.replica(),
            state,
            services.waiting(),
            token.startPosition(),
            lastKey == null ? null : lastKey.getBytes(UTF_8));
    hasListedAllKeys = false;
    if (scope.hasStartTime()) {
      // Without room for a key, the loader only searches the history.
      int maxBytes = request.isHistoryCheck() ? 0 : RebuildBatch.MAX_BYTES * 3 / 4;
      loader = new RewindLoader(services, scope, Rewind.WriteRule.STOP, maxBytes);
      loader =
          request.key() == null
              ? loader.selectKeysAfter(lastKey, services.proposeAndGetLastIndex())
              : loader.selectKey(request.key());
    }
  }

  /** Takes a step for {@code call}. Returns {@code DONE} once the page is full, or is the last. */
  Task.Progress runStep(Call call, ActiveStream stream) {
    ActiveModule module = stream.getModule(request.module());
    if (module.getId() != token.moduleId() || module.getCurrentVersion() != token.moduleVersion()) {
      throw new PawlException(
          ErrorCode.GENERATION_MISMATCH,
          "module " + request.module() + " was replaced during the rebuild");
    } else if (loader != null) {
      return loadRewinds(loader, stream, module);
    } else if (!hasListedAllKeys && batch.hasRoomForKey()) {
      return request.key() == null ? listNextKey(module) : addOnlyKey(module, request.key());
    } else if (batch.getCopies().isEmpty() && !isFinished()) {
      startBatch();
      return Task.Progress.YIELDED;
    }
    Task.Progress progress = isPageComplete() ? Task.Progress.DONE : batch.catchUp(stream, module);
    return progress == Task.Progress.DONE ? addResults(call, stream, module) : progress;
  }

  private Task.Progress loadRewinds(
      RewindLoader current, ActiveStream stream, ActiveModule module) {
    Task.Progress progress = current.runStep(stream.tenant(), module);
    if (progress != Task.Progress.DONE) {
      return progress;
    }
    batch.addRewinds(current.getRewinds(), module);
    hasListedAllKeys = !current.hasOmittedKeys() || request.isHistoryCheck();
    loader = null;
    return Task.Progress.YIELDED;
  }

  private Task.Progress listNextKey(ActiveModule module) {
    Task.Progress progress =
        scan.runStep(
            module.getId(),
            key -> {
              batch.addKey(key.decodeText(), module);
              return Task.Progress.DONE;
            });
    hasListedAllKeys = progress == Task.Progress.DONE;
    return hasListedAllKeys ? Task.Progress.YIELDED : progress;
  }

  private Task.Progress addOnlyKey(ActiveModule module, String key) {
    byte[] instance = findInstance(module, Slice.of(key.getBytes(UTF_8)));
    if (instance == null) {
      return Task.Progress.BLOCKED;
    }
    InstanceRequests.requireExisting(instance, request.module(), key);
    batch.addKey(key, module);
    hasListedAllKeys = true;
    return Task.Progress.YIELDED;
  }

  private byte @Nullable [] findInstance(ActiveModule module, Slice key) {
    return state.getInstances().find(module.getId(), key);
  }

  private Task.Progress addResults(Call call, ActiveStream stream, ActiveModule module) {
    List<RebuiltInstance> copies = batch.getCopies().stream().limit(RESULTS_PER_STEP).toList();
    for (RebuiltInstance copy : copies) {
      if (isPageComplete() || !scheduler.canRun(stream.tenant())) {
        break;
      }
      byte[] instance = findInstance(module, copy.encodeKey());
      if (instance == null || !readiness.canRunCallbacks()) {
        copies.forEach(next -> findInstance(module, next.encodeKey()));
        return Task.Progress.BLOCKED;
      } else if (batch.planDueTimer(copy, module)) {
        break;
      }
      Task.Progress search = batch.searchDeadLetters(copy, stream.tenant(), module);
      if (search != Task.Progress.DONE) {
        return search;
      }
      boolean isEmpty = batch.findFailure(copy) == null && copy.getInstance().isEmpty();
      if (scope.hasStartTime() && isEmpty && request.key() != null) {
        InstanceRequests.requireExisting(instance, request.module(), request.key());
      }
      // The store's keys include those of instances that were deleted since the last flush.
      if (Instances.exists(instance) || (scope.hasStartTime() ? !isEmpty : request.key() != null)) {
        int sizeBytes = RESULT_OVERHEAD_BYTES + instance.length + copy.getSizeBytes();
        call.reserveReply(sizeBytes);
        results.add(replaceInstance(stream, module, copy, instance));
        pageBytes += sizeBytes;
        scheduler.chargeCallback(stream.tenant(), 0, copy.getSizeBytes());
      }
      batch.removeCopy(copy);
      token = token.withLastKey(copy.getKey());
    }
    return isPageComplete() ? Task.Progress.DONE : Task.Progress.YIELDED;
  }

  private RebuildResult replaceInstance(
      ActiveStream stream, ActiveModule module, RebuiltInstance copy, byte[] instance) {
    Failure failure = findRefusal(stream, copy, instance);
    if (failure != null) {
      return new NotRebuilt(
          copy.getKey(),
          mayBeReplacedAlready(instance)
              ? Failure.of(
                  ErrorCode.OUTCOME_UNKNOWN,
                  "an earlier leader may have rebuilt the instance, but now " + failure.message())
              : failure);
    }
    long[] resolvedTrapHashes = copy.getResolvedTraps().listHashes();
    List<Retained> deadLetters = batch.takeDeadLetters(copy);
    if (!deadLetters.isEmpty() && !request.reportsDeadLetters()) {
      return new NotRebuilt(
          copy.getKey(),
          Failure.of(
              ErrorCode.INVALID_ARGUMENT,
              "the rebuild would apply and remove %d dead letters of the instance, which needs a client of release 0.4.0; upgrade it, or resubmit them first"
                  .formatted(deadLetters.size())));
    }
    Slice key = copy.encodeKey();
    Instance before =
        Instances.exists(instance)
            ? instanceRequests.describe(key, instance)
            : new Instance(copy.getKey(), 0, 0, Bytes.EMPTY, List.of(), Etag.ABSENT);
    if (request.isDryRun()) {
      // With this etag, the result can be imported in place of the state that it was compared with.
      return copy.describeResult(before, before.generation(), before.etag(), deadLetters.size());
    }
    RebuildNote note =
        new RebuildNote(copy.findFirstLocation(), resolvedTrapHashes, deadLetters.size());
    log.appendRebuild(
        stream, module.getId(), key, instance, copy.getStateVersion(), copy.getInstance(), note);
    byte[] rebuilt = requireNonNull(state.getInstances().find(module.getId(), key));
    Rebuilt result =
        copy.describeResult(
            before,
            state.getPosition(),
            instanceRequests.describe(key, rebuilt).etag(),
            deadLetters.size());
    log.appendDeadLetterRemovals(stream, deadLetters);
    scheduler.chargeFuel(stream.tenant(), FUEL_PER_REMOVAL * deadLetters.size());
    return result;
  }

  private @Nullable Failure findRefusal(
      ActiveStream stream, RebuiltInstance copy, byte[] instance) {
    if (!Instances.exists(instance) && !scope.hasStartTime()) {
      return Failure.of(
          ErrorCode.GENERATION_MISMATCH, "the instance was deleted during the rebuild");
    } else if (!copy.hasTargetVersion(stream.getModule(request.module()))) {
      // As after a deploy, the whole rebuild ends. The instance still needs one.
      throw new PawlException(
          ErrorCode.GENERATION_MISMATCH,
          "the rollout of module " + request.module() + " was promoted during the rebuild");
    }
    Failure failure = batch.findFailure(copy);
    if (failure != null) {
      return failure;
    }
    if (!copy.getResolvedTraps().isEmpty()
        && !directory.getDefinitions().isEnabled(ClusterFeature.REBUILT_DEAD_LETTERS)) {
      return Failure.of(
          ErrorCode.INVALID_ARGUMENT,
          "the rebuild would apply dead letters of the instance, which needs cluster version 6; finish the upgrade, or resubmit them first");
    }
    DetachedInstance result = copy.getInstance();
    boolean addsState = result.getState().length > Instances.getStateSize(instance);
    Failure refusal = quotas.checkPut(stream, !Instances.exists(instance), addsState);
    return refusal == null && result.getEncodedTimers().length > Instances.getTimersSize(instance)
        ? quotas.checkAddedTimers(stream.tenant())
        : refusal;
  }

  /** A leader may have replaced an instance, and lost its leadership before it answered. */
  private boolean mayBeReplacedAlready(byte[] instance) {
    return !request.isDryRun()
        && state.getPublishedGeneration(Instances.ABSENT) > token.startPosition()
        && Instances.getFirstGeneration(instance) > token.startPosition();
  }

  private boolean isPageComplete() {
    return pageBytes >= PAGE_BYTES || isFinished();
  }

  private boolean isFinished() {
    return hasListedAllKeys && batch.getCopies().isEmpty() && !batch.isTruncated();
  }

  boolean hasResults() {
    return !results.isEmpty();
  }

  /** Returns the results since the last page. */
  RebuildPage takePage() {
    RebuildPage page =
        new RebuildPage(List.copyOf(results), isFinished() ? Bytes.EMPTY : token.encode());
    results.clear();
    pageBytes = 0;
    return page;
  }

  /** Returns whether {@code other} differs from this rebuild's requests only in its token. */
  boolean isRequestedBy(RebuildInstances other) {
    return other.module().equals(request.module())
        && Objects.equals(other.key(), request.key())
        && other.isDryRun() == request.isDryRun()
        && other.isHistoryCheck() == request.isHistoryCheck()
        && other.config() == request.config()
        && other.sinceMillis() == request.sinceMillis();
  }

  void onDeadLetterRemoved(long sequence) {
    batch.onDeadLetterRemoved(sequence);
  }

  void onProposed(long index, byte[] entry) {
    batch.onProposed(index, entry);
  }
}
