package dev.pawl.engine.leader;

import dev.pawl.engine.log.EntryWriter;
import dev.pawl.engine.log.RecordCursor;
import dev.pawl.engine.log.RecordType;
import dev.pawl.engine.log.Slice;
import dev.pawl.engine.state.PartitionState;
import dev.pawl.engine.state.RecordApplier;
import dev.pawl.engine.state.StreamState;
import dev.pawl.replication.GatedAction;
import dev.pawl.replication.Replica;
import java.util.ArrayList;
import java.util.List;

/**
 * The leader's open entry. Records are applied as they are written, and {@link #propose} hands the
 * entry to replication and whatever observed it to the commit gate.
 */
final class LeaderLog {
  private static final int FULL_ENTRY_BYTES = 256 << 10;

  private final Replica replica;
  private final PartitionState state;
  private final RecordApplier applier;
  private final LoopServices loop;
  private final EntryWriter entry = new EntryWriter();
  private final List<GatedAction> awaitingCommit = new ArrayList<>();
  private final List<GatedAction> awaitingConfirmation = new ArrayList<>();

  private boolean isEntryTimeTrusted;

  LeaderLog(Replica replica, PartitionState state, RecordApplier applier, LoopServices loop) {
    this.replica = replica;
    this.state = state;
    this.applier = applier;
    this.loop = loop;
  }

  /**
   * Returns the open entry, after opening one if needed. That reads the clock for its callbacks.
   */
  EntryWriter openEntry() {
    if (!entry.isOpen()) {
      long revision = Math.max(state.getRevision(), loop.directory().getRevision());
      isEntryTimeTrusted = replica.isClockTrusted();
      applier.applyHeader(
          entry.open(readTimeMillis(isEntryTimeTrusted), revision, loop.random().nextLong()));
    }
    return entry;
  }

  /** Returns the time that a new entry would have. */
  long readTimeMillis() {
    return readTimeMillis(replica.isClockTrusted());
  }

  /** Returns whether a callback would get a trusted time. An open entry has its time already. */
  boolean hasTrustedTime() {
    return entry.isOpen() ? isEntryTimeTrusted : replica.isClockTrusted();
  }

  private long readTimeMillis(boolean isClockTrusted) {
    return isClockTrusted
        ? Math.max(state.getTimeMillis(), loop.clock().getEpochMillis())
        : state.getTimeMillis();
  }

  /** Applies the record that a method of {@link #openEntry}'s writer just returned. */
  void apply(RecordCursor record) {
    applier.apply(record);
  }

  void append(RecordType type, int tenantId, int streamId, long id, long value) {
    apply(openEntry().writeStreamRecord(type, tenantId, streamId, id, value));
  }

  void append(RecordType type, StreamState stream, long id, long value) {
    append(type, stream.getTenantId(), stream.getId(), id, value);
  }

  /** Names the key and input of the instance records that follow. */
  void appendSubject(ActiveStream stream, Slice key, Slice input) {
    proposeIfFull();
    apply(openEntry().writeSubject(stream.tenant().getId(), stream.id(), key, input));
  }

  /** Gates an action on everything written so far. */
  void releaseAfterCommit(GatedAction action) {
    awaitingCommit.add(action);
  }

  /** Gates a read, which must also show that no newer leader exists. */
  void releaseAfterConfirmation(GatedAction action) {
    awaitingConfirmation.add(action);
  }

  boolean hasPendingWork() {
    return entry.isOpen() || !awaitingCommit.isEmpty() || !awaitingConfirmation.isEmpty();
  }

  /**
   * Starts a new entry if this one is large. Records that must be atomic may not be in progress.
   */
  void proposeIfFull() {
    if (entry.getSizeBytes() >= FULL_ENTRY_BYTES) {
      propose();
    }
  }

  void propose() {
    if (entry.isOpen()) {
      replica.propose(entry.close());
    }
    awaitingCommit.forEach(replica::afterCommit);
    awaitingCommit.clear();
    awaitingConfirmation.forEach(replica::afterConfirmedCommit);
    awaitingConfirmation.clear();
  }

  /** Fails what has not reached the gate. */
  void close() {
    awaitingCommit.forEach(GatedAction::onOutcomeUnknown);
    awaitingConfirmation.forEach(GatedAction::onOutcomeUnknown);
  }

  boolean isEntryOpen() {
    return entry.isOpen();
  }
}
