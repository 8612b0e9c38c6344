package dev.pawl.engine.erasure;

import dev.pawl.engine.directory.ActiveStream;
import dev.pawl.engine.directory.StreamDirectory;
import dev.pawl.engine.feature.ErasureListener;
import dev.pawl.engine.guest.CallbackContext;
import dev.pawl.engine.log.RecordType;
import dev.pawl.engine.log.Slice;
import dev.pawl.engine.runtime.Call;
import dev.pawl.engine.runtime.KeyDigest;
import dev.pawl.engine.runtime.LeaderLog;
import dev.pawl.engine.runtime.RequestQueue;
import dev.pawl.engine.runtime.WaitingWork;
import dev.pawl.engine.schedule.Scheduler;
import dev.pawl.engine.schedule.Task;
import dev.pawl.engine.state.Erasure;
import dev.pawl.engine.state.OutboxQueue;
import dev.pawl.engine.state.PartitionState;
import dev.pawl.engine.state.instances.Instances;
import dev.pawl.engine.state.rows.StreamState;
import dev.pawl.engine.state.rows.Streams;
import dev.pawl.engine.state.sources.SequenceRows;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.PartitionRequest.CountForwarded;
import dev.pawl.protocol.PartitionRequest.EraseKey;
import dev.pawl.protocol.PartitionRequest.ForwardedCount;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.Request.Done;
import dev.pawl.protocol.values.ClusterFeature;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Starts erasures. One entry makes a key invisible, and the {@link ErasureSweeper} does the rest.
 */
final class ErasureRequests {
  private static final int MAX_PENDING_COUNT = 1_024;
  private static final int MAX_PENDING_COUNT_PER_TENANT = 64;

  private final int partitionId;
  private final PartitionState state;
  private final LeaderLog log;
  private final WaitingWork waiting;
  private final RequestQueue requestQueue;
  private final StreamDirectory directory;
  private final Scheduler scheduler;
  private final BooleanSupplier isBackupPaused;
  private final ErasureListener listener;
  private final KeyDigest keyDigest;

  ErasureRequests(
      int partitionId,
      PartitionState state,
      LeaderLog log,
      WaitingWork waiting,
      RequestQueue requestQueue,
      StreamDirectory directory,
      Scheduler scheduler,
      BooleanSupplier isBackupPaused,
      ErasureListener listener) {
    this.isBackupPaused = isBackupPaused;
    this.partitionId = partitionId;
    this.state = state;
    this.log = log;
    this.waiting = waiting;
    this.requestQueue = requestQueue;
    this.directory = directory;
    this.scheduler = scheduler;
    this.listener = listener;
    keyDigest = new KeyDigest(directory);
  }

  void countForwarded(Call call, ActiveStream target, CountForwarded request) {
    long messageCount =
        state.getOutboxes().getQueues().stream()
            .filter(queue -> queue.getId().destinationStreamId() == target.id())
            .filter(queue -> queue.getId().destinationPartition() == request.partition())
            .mapToLong(OutboxQueue::getCount)
            .sum();
    call.replyAfterConfirmation(new ForwardedCount(messageCount));
  }

  void eraseKey(Call call, ActiveStream target, EraseKey request) {
    Slice key = Slice.of(request.encodeKey());
    long arrivalNanos = scheduler.getNowNanos();
    // An earlier message that waits for its turn would create the instance again.
    requestQueue.submit(
        call,
        target,
        stream ->
            waiting.hasMessageFrom(stream.id(), arrivalNanos)
                ? Task.Progress.BLOCKED
                : runStep(call, stream, key));
  }

  private Task.Progress runStep(Call call, ActiveStream stream, Slice key) {
    if (!canStartErasure(stream.tenant().getId())) {
      throw new PawlException(
          ErrorCode.UNAVAILABLE,
          "partition %d has yet to finish %d earlier erasures; retry"
              .formatted(partitionId, state.getErasures().getPending().size()));
    }
    if (isBackupPaused.getAsBoolean()) {
      // So a restore knows from the pause's position that every cut has the erasure, or none.
      throw new PawlException(
          ErrorCode.UNAVAILABLE,
          "partition %d is taking the cut of a backup; retry".formatted(partitionId));
    }
    if (!tryErase(stream, key)) {
      return Task.Progress.BLOCKED;
    }
    call.replyAfterCommit(new Done());
    return Task.Progress.DONE;
  }

  /** Logs the key's erasure, or returns false while its rows are being loaded. */
  boolean tryErase(ActiveStream stream, Slice key) {
    boolean isOwner = directory.getPartition(stream, key) == partitionId;
    List<byte[]> instances = isOwner ? findInstances(stream, key) : List.of();
    Slice digest = keyDigest.computeDigest(stream.id(), key.getArray(), 0, key.getLength());
    byte[] sequenceRow =
        isOwner && directory.getDefinitions().isEnabled(ClusterFeature.SEQUENCE_EPOCHS)
            ? state.getInstances().find(SequenceRows.getOwnerId(stream.id()), digest)
            : Instances.ABSENT;
    if (instances == null || sequenceRow == null) {
      return false;
    }
    long lastSequence = isOwner ? state.getRetained().getLastSequence() : 0;
    log.appendErasure(stream, key, instances, lastSequence);
    if (Instances.exists(sequenceRow)) {
      log.appendSequenceChange(RecordType.ERASE_PAYLOAD_HASHES, stream, digest, 0);
    }
    listener.onKeyErased(stream.id(), key.decodeText());
    scheduler.chargeFuel(stream.tenant(), CallbackContext.CHECKPOINT_FUEL);
    return true;
  }

  /** Returns the key's existing instances, or null while some are being loaded. */
  private @Nullable List<byte[]> findInstances(ActiveStream stream, Slice key) {
    StreamState held = state.getStreams().find(stream.id());
    List<byte[]> instances = new ArrayList<>();
    boolean areAllLoaded = true;
    for (int moduleId : held == null ? List.<Integer>of() : held.getModuleIds()) {
      if (!Streams.isSequenceOwnerId(moduleId)) {
        byte[] instance = state.getInstances().find(moduleId, key);
        areAllLoaded &= instance != null;
        if (instance != null && Instances.exists(instance)) {
          instances.add(instance);
        }
      }
    }
    return areAllLoaded ? instances : null;
  }

  boolean canStartErasure(int tenantId) {
    List<Erasure> pending = state.getErasures().getPending();
    long tenantCount = pending.stream().filter(it -> it.tenantId() == tenantId).count();
    return tenantCount < Math.min(MAX_PENDING_COUNT_PER_TENANT, MAX_PENDING_COUNT - pending.size());
  }
}
