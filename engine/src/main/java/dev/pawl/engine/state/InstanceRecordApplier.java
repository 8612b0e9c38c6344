package dev.pawl.engine.state;

import dev.pawl.engine.log.Checkpoint;
import dev.pawl.engine.log.Delta;
import dev.pawl.engine.log.EditDelta;
import dev.pawl.engine.log.EffectCursor;
import dev.pawl.engine.log.FullState;
import dev.pawl.engine.log.LogRecord;
import dev.pawl.engine.log.RecordType;
import dev.pawl.engine.log.Slice;
import dev.pawl.engine.log.Timers;
import dev.pawl.engine.state.RetainedBodies.DeadLetterBody;
import dev.pawl.engine.state.instances.ColdDeltas;
import dev.pawl.engine.state.instances.InstanceCollector;
import dev.pawl.engine.state.instances.InstanceTable;
import dev.pawl.engine.state.instances.Instances;
import dev.pawl.engine.state.instances.VersionCounts;
import dev.pawl.engine.state.instances.Wakeup;
import dev.pawl.engine.state.memory.Resource;
import dev.pawl.engine.state.memory.ResourceUsage;
import dev.pawl.engine.state.rows.StreamState;
import dev.pawl.protocol.wire.Bytes;
import dev.pawl.protocol.wire.WireReader;
import dev.pawl.replication.Replica;
import dev.pawl.sandbox.api.Callback;

/** Applies the records that change one instance, and keeps usage and wake-ups in step with it. */
final class InstanceRecordApplier {
  private static final long HEAD_PAGE = 1;
  private static final long EVICTION_FLUSH_INTERVAL_MILLIS = 30_000;

  private final PartitionState state;
  private final Replica replica;
  private final InstanceTable table;
  private final InstanceCollector collector;
  private final ColdDeltas coldDeltas;
  private final WireReader effects = new WireReader(Bytes.EMPTY);
  private final EffectCursor effect = new EffectCursor();
  private final Slice key = new Slice();
  private long nextEvictionFlushMillis;
  private long changedInstanceBytes;

  InstanceRecordApplier(PartitionState state, Replica replica) {
    this.state = state;
    this.replica = replica;
    table = state.getInstances().getTable();
    collector = state.getInstances().getCollector();
    coldDeltas = state.getInstances().getColdDeltas();
  }

  /** Like {@link #apply}, for a checkpoint for which {@link LogRecord#isInPlace} holds. */
  void applyInPlace(LogRecord record, byte[] entry, int expectedSlot) {
    int slot = table.findAgain(expectedSlot, record.getModuleId(), record.viewKey(entry, key));
    record.openEffects(entry, effects);
    if (slot == InstanceTable.NO_SLOT && !state.getInstances().isComplete()) {
      coldDeltas.add(record, key, effects);
    } else {
      byte[] instance = state.getInstances().get(slot);
      checkGeneration(record.getModuleId(), record.getGeneration(), instance);
      prepareChange(slot);
      int stateOffset = Instances.getStateOffset(instance);
      int timersOffset = stateOffset + Instances.getStateSize(instance);
      long statePages = Delta.applyInPlace(effects, instance, stateOffset, timersOffset);
      long timerPages =
          Delta.applyInPlace(effects, instance, timersOffset, Instances.getEndOffset(instance));
      markDirty(instance, statePages | timerPages);
    }
    applyEffects(record, record.getGeneration());
  }

  long getChangedInstanceBytes() {
    return changedInstanceBytes;
  }

  void releaseEntry() {
    effects.wrap(Bytes.EMPTY, 0, 0);
    effect.releaseEffect();
    key.clear();
    coldDeltas.releaseEntry();
    changedInstanceBytes = 0;
  }

  private void prepareChange(int slot) {
    collector.collectBeforeChange(slot);
    table.markChanged(slot);
  }

  /** Applies a record of {@code entry}, whose instance is probably in {@code expectedSlot}. */
  void apply(LogRecord record, byte[] entry, int expectedSlot) {
    int slot = table.findAgain(expectedSlot, record.getModuleId(), record.viewKey(entry, key));
    boolean wasInTable = slot != InstanceTable.NO_SLOT;
    if (!wasInTable) {

      slot = table.insert(Instances.createAbsent(record.getModuleId(), key), 0);
    }
    prepareChange(slot);
    byte[] before = table.get(slot);
    checkGeneration(record.getModuleId(), record.getGeneration(), before);
    boolean didExist = Instances.exists(before);
    int oldStateSize = Instances.getStateSize(before);
    int oldTimersSize = Instances.getTimersSize(before);
    int oldVersion = Instances.getModuleVersion(before);
    int oldAttemptedVersion = Instances.getAttemptedVersion(before);

    switch (record.getType()) {
      case CHECKPOINT -> applyCheckpoint(record, entry, slot);
      case RESET -> startLifetime(resize(slot, 0, 0), record.getModuleVersion());
      case PUT -> applyPut(record, entry, slot);
      case ADOPT -> startLifetime(before, record.getModuleVersion());
      case NOTE_ATTEMPT ->
          Instances.setAttemptedVersion(markDirty(before, HEAD_PAGE), record.getModuleVersion());
      case DELETE -> endLifetime(slot);
      case EVICT -> {
        Instances.setGeneration(markDirty(before, HEAD_PAGE), state.position);
        table.setFlags(slot, InstanceTable.EXPENDABLE);
        requestEvictionFlush();
      }
      default -> {}
    }

    byte[] after = table.get(slot);
    changedInstanceBytes += Math.max(before.length, after.length);
    updateWakeup(record, after);
    if (record.getType() == RecordType.CHECKPOINT
        && FullState.isNext(record.openEffects(entry, effects))) {
      collector.markLogged(after, replica.getAppliedIndex() + 1);
    }
    int addedInstances = Boolean.compare(Instances.exists(after), didExist);
    int addedStateBytes = Instances.getStateSize(after) - oldStateSize;
    int addedTimers = (Instances.getTimersSize(after) - oldTimersSize) / Timers.TIMER_BYTES;
    if ((addedInstances | addedStateBytes | addedTimers) != 0) {
      ResourceUsage usage =
          state.getStreams().getModuleUsage(editStream(record), record.getModuleId());
      usage.add(Resource.INSTANCES, addedInstances);
      if (addedInstances > 0) {
        usage.lastCreationPosition = state.position;
      }
      usage.add(Resource.STATE_BYTES, addedStateBytes);
      usage.add(Resource.TIMERS, addedTimers);
    }
    int version = Instances.getModuleVersion(after);
    int attemptedVersion = Instances.getAttemptedVersion(after);
    if (addedInstances != 0
        || (didExist && (version != oldVersion || attemptedVersion != oldAttemptedVersion))) {
      VersionCounts counts = state.getVersionCounts();
      if (didExist) {
        counts.addInstances(record.getModuleId(), oldVersion, oldAttemptedVersion, -1);
      }
      if (Instances.exists(after)) {
        counts.addInstances(record.getModuleId(), version, attemptedVersion, 1);
      }
    }
    if (!wasInTable && !Instances.exists(after)) {
      // A stateless callback leaves no row to delete.
      table.remove(slot);
    }
  }

  /** An instance leaves memory with a flush, which costs all tenants. Later ones share the next. */
  private void requestEvictionFlush() {
    if (state.elapsedMillis >= nextEvictionFlushMillis) {
      nextEvictionFlushMillis = state.elapsedMillis + EVICTION_FLUSH_INTERVAL_MILLIS;
      replica.requestFlush();
    }
  }

  /** See {@link RecordApplier#applyStateRuns}. */
  void applyStateRuns(Checkpoint checkpoint, int slot) {
    prepareChange(slot);
    byte[] instance = markDirty(table.get(slot), checkpoint.getRuns().getPages());
    checkGeneration(checkpoint.getModuleId(), checkpoint.getGeneration(), instance);
    byte[] encoded = checkpoint.getEffects().getArray();
    checkpoint.getRuns().applyToState(encoded, instance, Instances.getStateOffset(instance));
  }

  private void checkGeneration(int moduleId, long generation, byte[] instance) {
    if (generation != Instances.getGeneration(instance)) {
      throw createGenerationError(moduleId, generation, instance);
    }
  }

  private IllegalStateException createGenerationError(
      int moduleId, long generation, byte[] instance) {
    return new IllegalStateException(
        "a record at position %d is for generation %d of an instance of module %d, which has generation %d"
            .formatted(state.position, generation, moduleId, Instances.getGeneration(instance)));
  }

  private void applyCheckpoint(LogRecord record, byte[] entry, int slot) {
    record.openEffects(entry, effects);
    byte[] instance =
        EditDelta.isNext(effects)
            ? applyEditDelta(slot)
            : FullState.isNext(effects) ? applyFullState(slot) : applyStateDelta(slot);
    int stateSize = Instances.getStateSize(instance);

    int timersSize = Delta.readNewSize(effects, Instances.getTimersSize(instance));
    instance = resize(slot, stateSize, timersSize);
    markDirty(
        instance,
        Delta.applyRuns(effects, instance, Instances.getTimersOffset(instance), timersSize));

    boolean isCreated = !Instances.exists(instance);
    if (isCreated || (record.getCallback() == Callback.UPGRADE && !record.isTrapped())) {
      startLifetime(instance, record.getModuleVersion());
    } else if (record.getCallback() == Callback.UPGRADE) {
      Instances.setAttemptedVersion(markDirty(instance, HEAD_PAGE), record.getModuleVersion());
    }
    applyEffects(record, Instances.getGeneration(instance));
    if (Instances.isEmpty(instance) && !record.keepsEmptyInstance()) {
      endLifetime(slot);
    }
  }

  private byte[] applyStateDelta(int slot) {
    int stateSize = Delta.readNewSize(effects, Instances.getStateSize(table.get(slot)));
    byte[] instance = resize(slot, stateSize, Instances.getTimersSize(table.get(slot)));
    return markDirty(
        instance,
        Delta.applyRuns(effects, instance, Instances.getStateOffset(instance), stateSize));
  }

  private byte[] applyEditDelta(int slot) {
    byte[] before = table.get(slot);
    Slice oldState = Slice.of(Instances.viewState(before, new Slice()).toByteArray());
    int oldSize = oldState.getLength();
    int newSize = EditDelta.readNewSize(effects, oldSize);
    byte[] instance = replace(slot, newSize, Instances.getTimersSize(before));
    int keptLength =
        EditDelta.applyEdits(effects, oldState, instance, Instances.getStateOffset(instance));
    return markDirty(instance, HEAD_PAGE | Delta.getPages(keptLength, Math.max(oldSize, newSize)));
  }

  private byte[] applyFullState(int slot) {
    Slice newState = FullState.read(effects);
    byte[] instance = resize(slot, newState.getLength(), Instances.getTimersSize(table.get(slot)));
    Instances.setState(instance, newState);
    return markDirty(instance, Delta.getPages(0, newState.getLength()));
  }

  private void applyPut(LogRecord record, byte[] entry, int slot) {
    int stateSize = record.openEffects(entry, effects).readCount();
    int sizeBytes = effects.getRemaining();
    byte[] instance = resize(slot, stateSize, sizeBytes - stateSize);
    System.arraycopy(
        entry, effects.getPosition(), instance, Instances.getStateOffset(instance), sizeBytes);
    startLifetime(markDirty(instance, Delta.getPages(0, stateSize)), record.getModuleVersion());
  }

  /** Applies what follows the deltas in {@link #effects}. */
  private void applyEffects(LogRecord record, long generation) {
    if (effects.hasRemaining()) {
      for (effect.open(effects); effect.advance(); ) {
        applyEffect(record, state.getPublishedGeneration(generation));
      }
    }
  }

  private void applyEffect(LogRecord record, long generation) {
    StreamState stream = editStream(record);
    Slice module = effect.getModuleName();
    long timeMillis = record.getCallbackTimeMillis();
    switch (effect.getType()) {
      case OUTPUT ->
          state
              .getRetained()
              .appendOutput(stream, module, key, generation, timeMillis, effect.getPayload());
      case SEND ->
          state
              .getOutboxes()
              .append(
                  stream,
                  ++state.position,
                  effect.getRoute(),
                  key,
                  effect.getKey(),
                  effect.getPayload());
      case TRAP -> {
        DeadLetterBody body =
            new DeadLetterBody(
                module.decodeText(),
                key.decodeText(),
                record.getModuleVersion(),
                record.getCallback(),
                record.getArgument(),
                timeMillis,
                effect.copyPayload(),
                effect.getReason(),
                effect.getLogLines());
        state.getRetained().appendDeadLetter(stream, record.getModuleId(), body);
      }
    }
  }

  private void startLifetime(byte[] instance, int moduleVersion) {
    Instances.setGeneration(markDirty(instance, HEAD_PAGE), state.position);
    Instances.setFirstGeneration(instance, state.position);
    Instances.setModuleVersion(instance, moduleVersion);
    Instances.setAttemptedVersion(instance, moduleVersion);
  }

  private void endLifetime(int slot) {
    Instances.setGeneration(markDirty(resize(slot, 0, 0), HEAD_PAGE), Instances.NO_GENERATION);
    table.setFlags(slot, InstanceTable.EXPENDABLE);
  }

  private byte[] resize(int slot, int stateSize, int timersSize) {
    byte[] instance = table.get(slot);
    return stateSize == Instances.getStateSize(instance)
            && timersSize == Instances.getTimersSize(instance)
        ? instance
        : replace(slot, stateSize, timersSize);
  }

  private byte[] replace(int slot, int newSize, int timersSize) {
    collector.unmarkLogged(table.get(slot));
    int oldSize = Instances.getStateSize(table.get(slot));
    byte[] resized = Instances.resizeInPlace(table.get(slot), newSize, timersSize);
    table.replace(slot, resized);
    return markDirty(
        resized,
        HEAD_PAGE | Delta.getPages(Math.min(oldSize, newSize), Math.max(oldSize, newSize)));
  }

  /** Moves the wake-up if a timer now precedes it, or if it has been handled. */
  private void updateWakeup(LogRecord record, byte[] instance) {
    long oldMillis = Instances.getWakeupMillis(instance);
    long newMillis = Instances.NO_WAKEUP;
    if (Instances.getTimersSize(instance) > 0) {
      long deadlineMillis =
          Timers.getEarliestMillis(
              instance, Instances.getTimersOffset(instance), Instances.getEndOffset(instance));
      // A guest that keeps setting timers in the past gets one callback per millisecond.
      newMillis = Math.max(deadlineMillis, state.timeMillis + 1);
      boolean isHandled =
          record.getType() == RecordType.REARM
              || (record.getType() == RecordType.CHECKPOINT
                  && record.getCallback() == Callback.TIMER
                  && !record.isResubmitted());
      if (!isHandled) {
        newMillis = Math.min(newMillis, oldMillis);
      }
    }
    if (newMillis != oldMillis) {
      moveWakeup(record, instance, oldMillis, newMillis);
    }
  }

  private void moveWakeup(LogRecord record, byte[] instance, long oldMillis, long newMillis) {
    byte[] keyBytes = key.toByteArray();
    if (oldMillis != Instances.NO_WAKEUP) {
      state
          .getWakeups()
          .remove(new Wakeup(oldMillis, record.getStreamId(), record.getModuleId(), keyBytes));
    }
    if (newMillis != Instances.NO_WAKEUP) {
      state
          .getWakeups()
          .add(new Wakeup(newMillis, record.getStreamId(), record.getModuleId(), keyBytes));
    }
    Instances.setWakeupMillis(markDirty(instance, HEAD_PAGE), newMillis);
  }

  private StreamState editStream(LogRecord record) {
    return state.getStreams().edit(record.getTenantId(), record.getStreamId());
  }

  private byte[] markDirty(byte[] instance, long pages) {
    collector.markDirty(instance, pages);
    return instance;
  }
}
