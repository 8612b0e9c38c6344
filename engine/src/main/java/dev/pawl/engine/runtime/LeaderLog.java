package dev.pawl.engine.runtime;

import static java.util.Objects.requireNonNull;

import dev.pawl.engine.directory.ActiveModule;
import dev.pawl.engine.directory.ActiveStream;
import dev.pawl.engine.directory.LostVersions;
import dev.pawl.engine.directory.StreamDirectory;
import dev.pawl.engine.guest.DetachedInstance;
import dev.pawl.engine.guest.Execution;
import dev.pawl.engine.log.Checkpoint;
import dev.pawl.engine.log.CompressedInputs;
import dev.pawl.engine.log.EditFinder;
import dev.pawl.engine.log.EntryHeader;
import dev.pawl.engine.log.EntryWriter;
import dev.pawl.engine.log.Hold;
import dev.pawl.engine.log.Invocation;
import dev.pawl.engine.log.LogRecord;
import dev.pawl.engine.log.RebuildNote;
import dev.pawl.engine.log.RecordType;
import dev.pawl.engine.log.Slice;
import dev.pawl.engine.metrics.EngineMetrics;
import dev.pawl.engine.schedule.Scheduler;
import dev.pawl.engine.state.OutageNotes;
import dev.pawl.engine.state.PartitionState;
import dev.pawl.engine.state.RecordApplier;
import dev.pawl.engine.state.Retained;
import dev.pawl.engine.state.instances.Instances;
import dev.pawl.engine.state.rows.StreamState;
import dev.pawl.protocol.BackupItem;
import dev.pawl.protocol.BackupItem.SavedInstance;
import dev.pawl.protocol.PartitionRequest.ModuleId;
import dev.pawl.protocol.RolloutCounts;
import dev.pawl.protocol.frames.MessageCursor;
import dev.pawl.protocol.frames.RecordCodec;
import dev.pawl.protocol.time.Clock;
import dev.pawl.protocol.values.ClusterFeature;
import dev.pawl.replication.GatedAction;
import dev.pawl.replication.Replica;
import dev.pawl.storage.WriteBatch;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.function.LongConsumer;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The leader's open entry. Records are applied as they are written, and {@link #propose} hands the
 * entry to replication and whatever observed it to the commit gate.
 */
public final class LeaderLog {
  private static final int FULL_ENTRY_BYTES = 256 << 10;

  /** A record of 50 bytes can create an instance of 64 KiB. */
  private static final int FULL_INSTANCE_BYTES = 4 << 20;

  /** One put of 256 small states may replace 16 MiB. The states past this size are not logged. */
  private static final int MAX_REPLACING_ENTRY_BYTES = 2 << 20;

  private static final Slice NO_INPUT = new Slice();

  private final Replica replica;
  private final PartitionState state;
  private final RecordApplier applier;
  private final StreamDirectory directory;
  private final Scheduler scheduler;
  private final Clock clock;
  private final EngineMetrics metrics;
  private final Runnable onPendingWork;
  private final EditFinder editFinder;
  private final CompressedInputs compressor = new CompressedInputs();
  private final EntryWriter entry = new EntryWriter();
  private final EntryUsage usage = new EntryUsage(this::appendTotals);
  private final EntryRolloutCounts rolloutCounts =
      new EntryRolloutCounts(this::appendRolloutCounts);
  private final List<GatedAction> awaitingCommit = new ArrayList<>();
  private final List<GatedAction> awaitingConfirmation = new ArrayList<>();

  private final long startElapsedMillis;
  private final long startNanos;
  private final RecordedClock recordedClock;

  private ObjLongConsumer<byte[]> proposalListener = (_, _) -> {};
  private final List<LongConsumer> deadLetterListeners = new ArrayList<>();
  private IntFunction<@Nullable Hold> holdFinder = _ -> null;
  private boolean isEntryTimeTrusted;
  private boolean isClosed;
  private long appendCount;

  /** {@code onPendingWork} must arrange for {@link #propose} to be called. */
  public LeaderLog(
      Replica replica,
      PartitionState state,
      RecordApplier applier,
      StreamDirectory directory,
      Scheduler scheduler,
      Clock clock,
      EngineMetrics metrics,
      Runnable onPendingWork,
      EditFinder editFinder) {
    this.onPendingWork = onPendingWork;
    this.editFinder = editFinder;
    this.replica = replica;
    this.state = state;
    this.applier = applier;
    this.directory = directory;
    this.scheduler = scheduler;
    this.clock = clock;
    this.metrics = metrics;
    startElapsedMillis = state.getElapsedMillis();
    startNanos = clock.getMonotonicNanos();
    recordedClock = new RecordedClock(state.getTimeMillis(), startNanos);
  }

  /**
   * Returns the open entry, after opening one if needed. That reads the clock for its callbacks.
   */
  public EntryWriter openEntry() {
    appendCount++;
    if (!entry.isOpen()) {
      long revision = Math.max(state.getRevision(), directory.getRevision());
      // The clock may step just before or just after the reading that is checked.
      long earlierWallMillis = clock.getEpochMillis();
      isEntryTimeTrusted = replica.isClockTrusted();
      long wallMillis = Math.min(earlierWallMillis, clock.getEpochMillis());
      EntryHeader header =
          new EntryHeader(
              state.getPosition(),
              isEntryTimeTrusted
                  ? recordedClock.recordMillis(scheduler.getNowNanos(), wallMillis, clock)
                  : state.getTimeMillis(),
              readElapsedMillis(),
              revision);
      onPendingWork.run();
      entry.open(header);
      applier.applyHeader(header);
    }
    return entry;
  }

  /** Returns a number that changes before each append, except in {@link #appendWholeChange}. */
  public long getAppendCount() {
    return appendCount;
  }

  /**
   * Runs {@code change}, whose records may commit without any that follow. So a later exception of
   * the same step need not stop the node.
   */
  public void appendWholeChange(Runnable change) {
    long previousCount = appendCount;
    change.run();
    appendCount = previousCount;
  }

  /** Ends the open entry. The next has a time of at least {@code minMillis}. */
  public void advanceTime(long minMillis) {
    propose();
    recordedClock.advanceTo(minMillis, scheduler.getNowNanos());
  }

  /** Returns the time that a new entry would have. */
  public long readTimeMillis() {
    return replica.isClockTrusted() ? estimateTimeMillis() : state.getTimeMillis();
  }

  /** Like {@link #readTimeMillis}, without the cost of checking that the clock is trusted. */
  public long estimateTimeMillis() {
    return recordedClock.readMillis(scheduler.getNowNanos(), clock.getEpochMillis());
  }

  /** Returns the elapsed time that a new entry would have. No wall clock affects it. */
  public long readElapsedMillis() {
    long termNanos = Math.max(0, scheduler.getNowNanos() - startNanos);
    return startElapsedMillis + TimeUnit.NANOSECONDS.toMillis(termNanos);
  }

  /** Returns the time for a callback that starts now, which no later entry's time precedes. */
  public long readCallbackTimeMillis() {
    openEntry();
    appendCount--; // A header is a whole change.
    return state.getTimeMillis();
  }

  /** Returns whether a callback would get a trusted time. An open entry has its time already. */
  public boolean hasTrustedTime() {
    return entry.isOpen() ? isEntryTimeTrusted : replica.isClockTrusted();
  }

  private void apply(LogRecord record) {
    applier.apply(record, entry.getArray());
  }

  public void append(RecordType type, int tenantId, int streamId, long id, long value) {
    proposeIfFull();
    appendToOpenEntry(type, tenantId, streamId, id, value);
  }

  /** Appends a record that must commit together with the ones before it. */
  public void appendToOpenEntry(RecordType type, int tenantId, int streamId, long id, long value) {
    apply(openEntry().advancePosition().writeStreamRecord(type, tenantId, streamId, id, value));
  }

  public void append(RecordType type, StreamState stream, long id, long value) {
    append(type, stream.getTenantId(), stream.getId(), id, value);
  }

  /** Appends to the open entry. See {@link OutageNotes.Kind} for {@code millis}. */
  public void appendOutageNote(OutageNotes.Kind kind, int streamId, long millis) {
    boolean hasOwnType = directory.getDefinitions().isEnabled(ClusterFeature.LOGGED_OUTAGES);
    RecordType type = hasOwnType ? RecordType.NOTE_OUTAGE : RecordType.NOTE_REVISION;
    appendToOpenEntry(type, 0, streamId, kind.ordinal(), millis);
  }

  /** Moves a source's mark past messages whose checkpoints must be in the same entry. */
  public void appendMark(ActiveStream stream, long sourceId, long sequence, int checksum) {
    int tenantId = stream.tenant().getId();
    openEntry().writeMark(tenantId, stream.id(), sourceId, sequence, checksum);
    applier.moveMark(tenantId, stream.id(), sourceId, sequence, checksum);
  }

  /** Appends or merges the checkpoints of a message that has a source; see {@link #appendMark}. */
  public void appendMessage(ActiveStream stream, long keyHash, Execution execution) {
    int count = execution.getStepCount();
    boolean isMerged =
        openEntry()
            .mergeOrStartMessage(
                stream.tenant().getId(),
                stream.id(),
                keyHash,
                execution.getInvocation(),
                execution.getCheckpoints(),
                count);
    if (execution.isStateOnly()) {
      for (int index = 0; index < count; index++) {
        Execution.Step step = execution.getStep(index);
        if (!isMerged && step.checkpoint.mayHaveLargeDelta()) {
          appendStep(execution, step);
          continue;
        }
        applier.applyStateRuns(step.checkpoint, step.slot);
        if (!isMerged) {
          entry.writeCheckpoint(step.checkpoint);
        }
      }
    } else {
      appendSteps(execution);
    }
    addUsage(stream, execution);
  }

  /** Like {@link #appendMessage}, for a sequenced message whose key's row is in memory. */
  public void appendSequencedMessage(
      ActiveStream stream, Slice effects, long sequence, boolean isFirst, Execution execution) {
    apply(
        openEntry()
            .writeSequenceRecord(
                RecordType.KEY_SEQUENCE,
                stream.tenant().getId(),
                stream.id(),
                effects,
                sequence,
                isFirst));
    appendCheckpoints(stream, execution);
  }

  /** Changes the existing row of a key's sequences, which is in memory, in the open entry. */
  public void appendSequenceChange(RecordType type, ActiveStream stream, Slice digest, long epoch) {
    apply(
        openEntry()
            .writeSequenceRecord(
                type, stream.tenant().getId(), stream.id(), digest, epoch, /* isFirst= */ false));
  }

  /** Notes that a source skips from its mark to {@code nextSequence}, in the open entry. */
  public void appendSourceGap(ActiveStream stream, long sourceId, long nextSequence) {
    apply(
        openEntry()
            .writeStreamRecord(
                RecordType.NOTE_SOURCE_GAP,
                stream.tenant().getId(),
                stream.id(),
                sourceId,
                nextSequence));
  }

  /** Like {@link #appendMessage}, for a message from an outbox. */
  public void appendForwardedMessage(
      ActiveStream stream, MessageCursor message, Execution execution) {
    // Its step of the position lets the sender's receipt show whether this entry was lost.
    appendToOpenEntry(
        RecordType.FORWARD_MARK,
        stream.tenant().getId(),
        stream.id(),
        message.getSourceId(),
        message.getSequence());
    appendCheckpoints(stream, execution);
  }

  /** Appends a change of an existing instance that runs no callback. */
  public void appendInstanceChange(
      RecordType type, ActiveStream stream, int moduleId, Slice key, byte[] instance, int version) {
    long generation = Instances.getGeneration(instance);
    proposeIfFull();
    appendSubject(stream, key, NO_INPUT);
    if (type == RecordType.RESET || type == RecordType.DELETE) {
      appendReplaced(moduleId, instance);
    }
    apply(entry.advancePosition().writeInstanceRecord(type, moduleId, generation, version));
    appendNewLayouts(stream);
  }

  /** Replaces the state of an instance, which may be absent, in the open entry. */
  public void appendPut(
      ActiveStream stream, ActiveModule module, Slice key, byte[] instance, byte[] newState) {
    appendSubject(stream, key, NO_INPUT);
    if (Instances.exists(instance) && entry.getSizeBytes() < MAX_REPLACING_ENTRY_BYTES) {
      appendReplaced(module.getId(), instance);
    }
    apply(
        entry
            .advancePosition()
            .writePut(
                module.getId(),
                Instances.getGeneration(instance),
                module.getTargetVersion(key),
                newState,
                Instances.viewTimers(instance, new Slice()),
                /* isRebuild= */ false));
    appendNewLayouts(stream);
  }

  /** Replaces the state and the timers of an instance with those of {@code copy}. */
  public void appendRebuild(
      ActiveStream stream,
      int moduleId,
      Slice key,
      byte[] instance,
      int version,
      DetachedInstance copy,
      RebuildNote note) {
    proposeIfFull();
    appendSubject(stream, key, NO_INPUT);
    if (directory.getDefinitions().isEnabled(ClusterFeature.REPLACED_STATES)) {
      entry.writeRebuildNote(moduleId, note);
    }
    appendReplaced(moduleId, instance);
    apply(
        entry
            .advancePosition()
            .writePut(
                moduleId,
                Instances.getGeneration(instance),
                version,
                copy.getState(),
                Slice.of(copy.getEncodedTimers()),
                /* isRebuild= */ true));
    appendNewLayouts(stream);
  }

  /** Removes existing dead letters in the open entry, and then tells the listeners. */
  public void appendDeadLetterRemovals(ActiveStream stream, List<Retained> deadLetters) {
    for (Retained letter : deadLetters) {
      appendToOpenEntry(
          RecordType.REMOVE_DEAD_LETTER,
          stream.tenant().getId(),
          stream.id(),
          letter.getSequence(),
          letter.getChargedBytes());
    }
    for (LongConsumer listener : deadLetterListeners) {
      deadLetters.forEach(letter -> listener.accept(letter.getSequence()));
    }
  }

  /** {@code listener} gets the sequences of {@link #appendDeadLetterRemovals}. */
  public void addDeadLetterListener(LongConsumer listener) {
    deadLetterListeners.add(listener);
  }

  private void appendReplaced(int moduleId, byte[] instance) {
    if (directory.getDefinitions().isEnabled(ClusterFeature.REPLACED_STATES)) {
      entry.writeReplaced(
          moduleId,
          Instances.getGeneration(instance),
          Instances.getModuleVersion(instance),
          Instances.viewState(instance, new Slice()).toByteArray(),
          Instances.viewTimers(instance, new Slice()));
    }
  }

  /** Deletes the existing {@code instances} of a key and starts its erasure, atomically. */
  public void appendErasure(
      ActiveStream stream, Slice key, List<byte[]> instances, long lastSequence) {
    proposeIfFull();
    appendSubject(stream, key, NO_INPUT);
    for (byte[] instance : instances) {
      apply(
          entry
              .advancePosition()
              .writeInstanceRecord(
                  RecordType.DELETE,
                  Instances.getModuleId(instance),
                  Instances.getGeneration(instance),
                  Instances.getModuleVersion(instance)));
    }
    appendToOpenEntry(
        RecordType.ERASE_KEY,
        stream.tenant().getId(),
        stream.id(),
        lastSequence,
        readErasureMillis());
  }

  /** Returns the time for an erasure. A clock that is behind would make all history expire. */
  public long readErasureMillis() {
    return replica.isClockTrusted() ? clock.getEpochMillis() : WriteBatch.UNKNOWN_TIME;
  }

  /** Like {@link #appendPut}, with the version and the timers that a backup has. */
  public void appendRestoredInstance(ActiveStream stream, Slice key, SavedInstance item) {
    appendSubject(stream, key, NO_INPUT);
    apply(
        entry
            .advancePosition()
            .writePut(
                item.moduleId(),
                /* generation= */ 0,
                item.version(),
                item.state(),
                Slice.of(item.timers()),
                /* isRebuild= */ true));
    if (item.attemptedVersion() != item.version()) {
      apply(
          entry.writeInstanceRecord(
              RecordType.NOTE_ATTEMPT,
              item.moduleId(),
              state.getPosition(),
              item.attemptedVersion()));
    }
    appendNewLayouts(stream);
  }

  public void appendRestoredItem(ActiveStream stream, BackupItem item) {
    byte[] encoded = RecordCodec.encode(BackupItem.class, item);
    apply(openEntry().writeRestoredItem(stream.tenant().getId(), stream.id(), encoded));
  }

  /** Appends the result of an administrative change, in the same entry as its effects. */
  public void appendChangeResult(long nonce, byte[] result) {
    apply(openEntry().writeChangeResult(nonce, result));
  }

  public void appendSourceName(int tenantId, byte[] name) {
    proposeIfFull();
    apply(openEntry().advancePosition().writeIdAndEffects(RecordType.NAME_SOURCE, tenantId, name));
  }

  private void appendSubject(ActiveStream stream, Slice key, Slice input) {
    apply(openEntry().writeSubject(stream.tenant().getId(), stream.id(), key, input));
  }

  /** Appends the subject and the checkpoints of a finished {@code execution}. */
  public void appendCheckpoints(ActiveStream stream, Execution execution) {
    appendSubject(stream, execution.getInvocation().getKey(), execution.getInvocation().getInput());
    appendSteps(execution);
    addUsage(stream, execution);
  }

  private void appendSteps(Execution execution) {
    for (int index = 0; index < execution.getStepCount(); index++) {
      appendStep(execution, execution.getStep(index));
    }
  }

  private void appendStep(Execution execution, Execution.Step step) {
    Checkpoint checkpoint = step.checkpoint;
    if (checkpoint.mayHaveLargeDelta()) {
      byte[] instance =
          state.getInstances().find(checkpoint.getModuleId(), execution.getInvocation().getKey());
      checkpoint.convertLargeDelta(
          Instances.viewState(requireNonNull(instance), new Slice()),
          hasCompactEntries() ? editFinder : null);
    }
    if (checkpoint.startsLifetime()) {
      entry.advancePosition();
    }
    // Deleting an instance that was already empty would hide its inputs from every later rebuild.
    if (step.hasEmptyInstance
        && directory.getDefinitions().isEnabled(ClusterFeature.EMPTY_INSTANCES)) {
      checkpoint.keepEmptyInstance();
    }
    LogRecord record = entry.writeCheckpoint(checkpoint);
    applier.applyCheckpoint(record, entry.getArray(), step.slot);
  }

  private boolean hasCompactEntries() {
    return directory.getRevision() >= 0
        && directory.getDefinitions().isEnabled(ClusterFeature.COMPACT_ENTRIES);
  }

  private void addUsage(ActiveStream stream, Execution execution) {
    Invocation invocation = execution.getInvocation();
    boolean isMessage = invocation.isMessage() && !invocation.isResubmitted();
    usage.add(stream.tenant().getId(), stream.id(), isMessage ? 1 : 0, execution.getFuelUsed());
    if (stream.hasRollout()) {
      rolloutCounts.add(stream, execution);
    }
    appendNewLayouts(stream);
  }

  /** Must follow each record that can give an instance a version, in the same entry. */
  private void appendNewLayouts(ActiveStream stream) {
    if (!state.getVersionCounts().pollNewVersion()
        || !directory.getDefinitions().isEnabled(ClusterFeature.VERSION_LAYOUTS)) {
      return;
    }
    for (ActiveModule module : stream.modules()) {
      byte[] row = LostVersions.encodeNextRow(state, module.getDefinition());
      if (row != null) {
        apply(entry.writeIdAndEffects(RecordType.NOTE_LAYOUTS, module.getId(), row));
      }
    }
  }

  private void appendRolloutCounts(ModuleId module, RolloutCounts counts) {
    byte[] encoded = RecordCodec.encode(RolloutCounts.class, counts);
    apply(entry.writeIdAndEffects(RecordType.ADD_ROLLOUT_COUNTS, module.moduleId(), encoded));
    metrics.getRollouts().add(module, counts);
  }

  private void appendTotals(int tenantId, int streamId, long messageCount, long fuel) {
    apply(entry.writeStreamRecord(RecordType.ADD_TOTALS, tenantId, streamId, messageCount, fuel));
    Hold hold = holdFinder.apply(streamId);
    if (hold != null && directory.getDefinitions().isEnabled(ClusterFeature.RECORDED_HOLDS)) {
      long lengthMillis = hold.endMillis() - hold.startMillis();
      apply(
          entry.writeStreamRecord(
              RecordType.NOTE_HOLD, tenantId, streamId, lengthMillis, hold.startMillis()));
    }
  }

  /** Returns the time before which the stream's due timers could have fired by now. */
  public long readTimerHorizonMillis(int streamId) {
    Hold hold = holdFinder.apply(streamId);
    return Math.min(readTimeMillis(), hold == null ? Long.MAX_VALUE : hold.startMillis() + 1);
  }

  /**
   * {@code finder} returns the hold that a stream's timers are in, or would be if it had any. It is
   * logged once in each entry with the stream's callbacks, for rebuilds and backtests.
   */
  public void setHoldFinder(IntFunction<@Nullable Hold> finder) {
    holdFinder = finder;
  }

  /** {@code listener} gets each entry that is proposed, with its index. */
  public void setProposalListener(ObjLongConsumer<byte[]> listener) {
    proposalListener = listener;
  }

  /** Gates an action on everything written so far. */
  public void releaseAfterCommit(GatedAction action) {
    onPendingWork.run();
    awaitingCommit.add(action);
  }

  /** Gates a read, which must also show that no newer leader exists. */
  public void releaseAfterConfirmation(GatedAction action) {
    onPendingWork.run();
    awaitingConfirmation.add(action);
  }

  public boolean hasPendingWork() {
    return entry.isOpen() || !awaitingCommit.isEmpty() || !awaitingConfirmation.isEmpty();
  }

  /**
   * Starts a new entry if this one is large. Records that must be atomic may not be in progress.
   */
  public void proposeIfFull() {
    if (isFull()) {
      propose();
    }
  }

  public boolean isFull() {
    return entry.getSizeBytes() >= FULL_ENTRY_BYTES
        || applier.getChangedInstanceBytes() >= FULL_INSTANCE_BYTES;
  }

  public void propose() {
    appendCount++; // An exception in the proposal must stop the node.
    if (entry.isOpen()) {
      usage.drain();
      rolloutCounts.drain();
      byte[] payload = entry.close();
      applier.releaseEntry();
      long index =
          replica.propose(hasCompactEntries() ? compressor.compressEntry(payload) : payload);
      proposalListener.accept(payload, index);
    }
    for (GatedAction action : awaitingCommit) {
      replica.afterCommit(action);
    }
    awaitingCommit.clear();
    for (GatedAction action : awaitingConfirmation) {
      replica.afterConfirmedCommit(action);
    }
    awaitingConfirmation.clear();
    appendCount--;
  }

  /** Fails what has not reached the gate. */
  public void close() {
    isClosed = true;
    awaitingCommit.forEach(GatedAction::onOutcomeUnknown);
    awaitingConfirmation.forEach(GatedAction::onOutcomeUnknown);
  }

  public boolean isClosed() {
    return isClosed;
  }

  public boolean isEntryOpen() {
    return entry.isOpen();
  }
}
