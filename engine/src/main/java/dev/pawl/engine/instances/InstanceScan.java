package dev.pawl.engine.instances;

import dev.pawl.engine.log.Slice;
import dev.pawl.engine.runtime.WaitingWork;
import dev.pawl.engine.schedule.Task;
import dev.pawl.engine.state.PartitionState;
import dev.pawl.engine.state.instances.InstanceCache.StoredKeys;
import dev.pawl.protocol.wire.Bytes;
import dev.pawl.protocol.wire.WireReader;
import dev.pawl.protocol.wire.WireWriter;
import dev.pawl.replication.Replica;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Visits a module's keys in order, one per step of a task. It sees every instance that exists from
 * the start of the scan until its turn: the keys come from the store, in batches, after a flush
 * that covers that start. Any later leader resumes it from its token.
 *
 * <pre>
 * token: | position at the start of the scan | last visited key, sized, if there is one |
 * </pre>
 */
public final class InstanceScan {
  private static final int PREFETCH_KEY_COUNT = 64;

  private final Replica replica;
  private final PartitionState state;
  private final WaitingWork waiting;
  private final long startPosition;
  private byte @Nullable [] lastKey;
  private @Nullable List<Slice> batch;
  private @Nullable Supplier<StoredKeys> nextBatch;
  private boolean isBatchRequested;
  private boolean isLastBatch;
  private int keyIndex;

  /** An empty {@code token} starts a new scan. */
  public InstanceScan(Replica replica, PartitionState state, WaitingWork waiting, byte[] token) {
    this.replica = replica;
    this.state = state;
    this.waiting = waiting;
    WireReader reader = new WireReader(token);
    long position = state.getPosition();
    startPosition = reader.hasRemaining() ? Math.min(reader.readVarint(), position) : position;
    lastKey = reader.hasRemaining() ? reader.readSized() : null;
  }

  /** Continues a scan that started at {@code startPosition}, after {@code lastKey} if not null. */
  public InstanceScan(
      Replica replica,
      PartitionState state,
      WaitingWork waiting,
      long startPosition,
      byte @Nullable [] lastKey) {
    this.replica = replica;
    this.state = state;
    this.waiting = waiting;
    this.startPosition = Math.min(startPosition, state.getPosition());
    this.lastKey = lastKey;
  }

  /**
   * Passes the next key to {@code visitor}, and again in later steps until that returns {@code
   * DONE}. The key's instance may have been deleted. Returns {@code DONE} once no key is left.
   */
  public Task.Progress runStep(int moduleId, Function<Slice, Task.Progress> visitor) {
    if (nextBatch != null) {
      startBatch(nextBatch.get());
      return Task.Progress.YIELDED;
    } else if (isFinished()) {
      return Task.Progress.DONE;
    }
    if (batch == null || isAtEndOfBatch()) {
      requestBatch(moduleId);
      return Task.Progress.BLOCKED;
    }
    Slice key = batch.get(keyIndex);
    Task.Progress progress = visitor.apply(key);
    if (progress == Task.Progress.BLOCKED) {
      batch.stream()
          .skip(keyIndex)
          .limit(PREFETCH_KEY_COUNT)
          .forEach(next -> state.getInstances().find(moduleId, next));
    }
    if (progress != Task.Progress.DONE) {
      return progress;
    }
    lastKey = key.toByteArray();
    keyIndex++;
    return Task.Progress.YIELDED;
  }

  /** Returns whether the scan is finished, or its next step would wait for the store. */
  boolean isAtEndOfBatch() {
    return batch != null && keyIndex == batch.size();
  }

  /** Returns the token that continues after the last visited key; it is empty at the end. */
  public byte[] createToken() {
    return isFinished() ? Bytes.EMPTY : createTokenAfter(lastKey);
  }

  /**
   * Returns the token that continues after a visited {@code key}, or at the start if it is null.
   */
  public byte[] createTokenAfter(byte @Nullable [] key) {
    WireWriter token = new WireWriter().writeVarint(startPosition);
    return (key == null ? token : token.writeSized(key)).toByteArray();
  }

  public boolean isFinished() {
    return isLastBatch && isAtEndOfBatch();
  }

  private void startBatch(StoredKeys storedKeys) {
    batch = storedKeys.keys();
    isLastBatch = storedKeys.isLast();
    nextBatch = null;
    isBatchRequested = false;
    keyIndex = 0;
  }

  private void requestBatch(int moduleId) {
    if (!state.areKeysStored(moduleId, startPosition)) {
      replica.requestFlush();
    } else if (!isBatchRequested) {
      isBatchRequested = true;
      state
          .getInstances()
          .readStoredKeys(
              moduleId,
              lastKey,
              storedKeys -> {
                nextBatch = storedKeys;
                waiting.wakeBlockedQueues();
              });
    }
  }
}
