package dev.pawl.engine.state;

import static java.util.Objects.requireNonNull;

import dev.pawl.engine.log.EntryHeader;
import dev.pawl.engine.log.Format1Entry;
import dev.pawl.engine.log.RecordCursor;
import dev.pawl.engine.log.RecordType;
import dev.pawl.protocol.Sources;
import dev.pawl.replication.Replica;

/** Applies log records to a {@link PartitionState}. It runs no guest code and reads no clock. */
public final class RecordApplier {
  private final PartitionState state;
  private final Streams streams;
  private final SourceMarks marks;
  private final InstanceRecordApplier instanceApplier;
  private final Prefetcher prefetcher;
  private final RecordCursor entryCursor = new RecordCursor();
  private final RecordCursor lookahead = new RecordCursor();

  public RecordApplier(PartitionState state, Replica replica) {
    this.state = state;
    streams = state.getStreams();
    marks = state.getMarks();
    prefetcher = new Prefetcher(state);
    instanceApplier = new InstanceRecordApplier(state, replica);
  }

  /** Applies a whole entry or, if instances must be loaded first, nothing; returns which. */
  public boolean applyEntry(byte[] stored) {
    byte[] entry = Format1Entry.translate(stored, state.position);
    if (!state.getInstances().isComplete() && !requestInstances(entry)) {
      return false;
    }
    applyHeader(entryCursor.openEntry(entry).getHeader());
    prefetcher.prefetchBytes(entry, RecordCursor.getRecordsEnd(entry));
    lookahead.openEntry(entry);
    for (int count = prefetchNext(); count > 0; count = prefetchNext()) {
      for (; count > 0 && entryCursor.advance(); count--) {
        apply(entryCursor);
      }
    }
    return true;
  }

  /** Prefetches for the next records, about two per message, and returns their count. */
  private int prefetchNext() {
    int count = 0;
    for (; count < 2 * Prefetcher.MESSAGE_COUNT && lookahead.advance(); count++) {
      if (lookahead.getType() == RecordType.MESSAGE) {
        prefetcher.addMark(lookahead.getStreamId(), lookahead.getId());
      } else if (lookahead.isInstanceRecord()) {
        prefetcher.addInstance(lookahead.getModuleId(), lookahead.getKey());
      }
    }
    prefetcher.prefetch();
    return count;
  }

  /** Starts to load the instances that an entry changes, and returns whether all are in memory. */
  public boolean requestInstances(byte[] entry) {
    boolean areAllResident = true;
    entryCursor.openEntry(Format1Entry.translate(entry, state.position));
    while (entryCursor.advance()) {
      if (entryCursor.isInstanceRecord()
          && entryCursor.getGeneration() != Instances.NO_GENERATION) {
        areAllResident &=
            state.getInstances().find(entryCursor.getModuleId(), entryCursor.getKey()) != null;
      }
    }
    state.getInstances().startLoads();
    return areAllResident;
  }

  public void applyHeader(EntryHeader header) {
    if (header.startPosition() != state.position) {
      throw new IllegalStateException(
          "an entry that starts at position %d was applied at position %d"
              .formatted(header.startPosition(), state.position));
    }
    state.timeMillis = header.timeMillis();
    state.elapsedMillis = header.elapsedMillis();
    state.revision = header.revision();
  }

  /** Applies one record. An existing instance that it changes must be in memory. */
  public void apply(RecordCursor record) {
    state.position += record.getPositionStep();
    switch (record.getType()) {
      case MESSAGE -> moveMark(record, record.getChecksum());
      case CLAIM_IDEMPOTENCY_KEY -> {
        if (marks.find(record.getStreamId(), record.getId()) == SourceMarks.NO_SLOT) {
          moveMark(record, 0);
        }
      }
      case CHECKPOINT, RESET, DELETE, EVICT, REARM, ADOPT -> instanceApplier.apply(record);
      case OPEN_SOURCE -> marks.setStamp(findOrAddMark(record), record.getValue());
      case EXPIRE_SOURCES -> expireSources(record.getValue());
      case COMMIT_CURSOR ->
          editStream(record).cursorsBySubscriptionId.put((int) record.getId(), record.getValue());
      case TRIM_OUTPUTS ->
          state.getRetained().trimOutputs(editStream(record), record.getValue(), state.position);
      case REMOVE_DEAD_LETTER ->
          state
              .getRetained()
              .removeDeadLetter(editStream(record), record.getId(), record.getValue());
      case DECIDE_CHANGE ->
          state.getChangeResults().add(record.getId(), record.getEffects().toByteArray());
      case DROP_MODULE -> state.dropModule(editStream(record), (int) record.getId());
      case DROP_STREAM -> state.dropStream(editStream(record));
      case START_TERM -> state.startTerm(record.getId(), record.getValue());
      case SUBJECT, NOTE_REVISION -> {}
    }
  }

  private StreamState editStream(RecordCursor record) {
    return streams.edit(record.getTenantId(), record.getStreamId());
  }

  private void moveMark(RecordCursor record, int checksum) {
    int slot = findOrAddMark(record);
    marks.setMessage(slot, record.getValue(), checksum);
    if (!Sources.isNamed(record.getId())) {
      marks.setStamp(slot, state.elapsedMillis);
    }
  }

  private int findOrAddMark(RecordCursor record) {
    int slot = marks.find(record.getStreamId(), record.getId());
    if (slot != SourceMarks.NO_SLOT) {
      return slot;
    }
    editStream(record).getUsage().add(Resource.SOURCES, 1);
    return marks.insert(record.getStreamId(), record.getId());
  }

  private void expireSources(long beforeMillis) {
    marks.retain(
        slot -> {
          if (!marks.isExpired(slot, beforeMillis)) {
            return true;
          }
          StreamState stream = requireNonNull(streams.find(marks.getStreamId(slot)));
          streams.edit(stream).getUsage().add(Resource.SOURCES, -1);
          return false;
        });
  }
}
