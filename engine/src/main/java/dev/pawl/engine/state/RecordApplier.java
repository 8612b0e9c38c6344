package dev.pawl.engine.state;

import static java.util.Objects.requireNonNull;

import dev.pawl.engine.log.Checkpoint;
import dev.pawl.engine.log.EntryHeader;
import dev.pawl.engine.log.Format1Entry;
import dev.pawl.engine.log.LogRecord;
import dev.pawl.engine.log.RecordCursor;
import dev.pawl.engine.log.RecordType;
import dev.pawl.engine.state.instances.ColdDeltas;
import dev.pawl.engine.state.instances.InstanceTable;
import dev.pawl.engine.state.instances.Instances;
import dev.pawl.engine.state.memory.Resource;
import dev.pawl.engine.state.rows.StreamState;
import dev.pawl.engine.state.rows.Streams;
import dev.pawl.engine.state.sources.ProducerSequences;
import dev.pawl.engine.state.sources.SequenceRows;
import dev.pawl.protocol.wire.MalformedDataException;
import dev.pawl.replication.Replica;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.Map;

/** Applies log records to a {@link PartitionState}. It runs no guest code and reads no clock. */
public final class RecordApplier {
  /** Applies the records of some types, in the same way on every replica. */
  public interface Handler {
    void apply(LogRecord record, byte[] entry);
  }

  private final PartitionState state;
  private final Streams streams;
  private final ProducerSequences marks;
  private final InstanceTable table;
  private final InstanceRecordApplier instanceApplier;
  private final SequenceRows sequenceRows;
  private final Prefetcher prefetcher;
  private final RecordCursor entryCursor = new RecordCursor();
  private final Map<RecordType, Handler> handlersByType = new EnumMap<>(RecordType.class);

  /** Records that are decoded and prefetched together, and the hash of each one's key. */
  private final LogRecord[] chunk = new LogRecord[2 * Prefetcher.MESSAGE_COUNT];

  private final long[] keyHashes = new long[chunk.length];

  /** Of the last subject that was decoded. */
  private long keyHash;

  public RecordApplier(PartitionState state, Replica replica) {
    this.state = state;
    streams = state.getStreams();
    marks = state.getMarks();
    prefetcher = new Prefetcher(state);
    instanceApplier = new InstanceRecordApplier(state, replica);
    sequenceRows = new SequenceRows(streams, state.getInstances());
    table = state.getInstances().getTable();
    Arrays.setAll(chunk, _ -> new LogRecord());
    setCoreHandlers();
  }

  /** Applies a whole entry or, if instances must be loaded first, nothing; returns which. */
  public boolean applyEntry(byte[] stored) {
    byte[] entry = Format1Entry.translate(stored, state.position);
    if (!state.getInstances().isComplete() && !requestInstances(entry)) {
      return false;
    }
    applyHeader(entryCursor.openEntry(entry).getHeader());
    prefetcher.prefetchBytes(entry, RecordCursor.getRecordsEnd(entry));
    for (int count = decodeChunk(); count > 0; count = decodeChunk()) {
      for (int index = 0; index < count; index++) {
        LogRecord record = chunk[index];
        if (record.getType() == RecordType.CHECKPOINT) {
          int hash = InstanceTable.computeHash(keyHashes[index], record.getModuleId());
          applyCheckpoint(record, entry, table.findCandidate(hash));
        } else {
          apply(record, entry);
        }
      }
    }
    releaseEntry();
    return true;
  }

  /**
   * Ends the current entry. Otherwise every partition's views would keep its last one in memory.
   */
  public void releaseEntry() {
    entryCursor.releaseEntry();
    sequenceRows.releaseEntry();
    instanceApplier.releaseEntry();
  }

  /**
   * Returns the size of the instances that the current entry has changed other than in place, all
   * of which a follower holds in memory at once.
   */
  public long getChangedInstanceBytes() {
    return instanceApplier.getChangedInstanceBytes();
  }

  /** Decodes the next records that have an effect, prefetches for them, and returns their count. */
  private int decodeChunk() {
    int count = 0;
    while (count < chunk.length && entryCursor.advance()) {
      RecordType type = entryCursor.getType();
      switch (type) {
        case SUBJECT -> keyHash = table.computeKeyHash(entryCursor.getKey());
        case CHECKPOINT -> {
          prefetcher.addInstance(keyHash, entryCursor.getModuleId());
          if (!entryCursor.isInPlace()) {
            prefetcher.addUsage(entryCursor.getStreamId(), entryCursor.getModuleId());
          }
        }
        case MARK -> prefetcher.addMark(entryCursor.getStreamId(), entryCursor.getId());
        case FORWARD_MARK -> prefetcher.addMark(-entryCursor.getStreamId(), entryCursor.getId());
        case KEY_SEQUENCE ->
            prefetcher.addInstance(
                table.computeKeyHash(SequenceRows.viewDigest(entryCursor.getEffects())),
                SequenceRows.getOwnerId(entryCursor.getStreamId()));
        default -> {}
      }
      if (type != RecordType.SUBJECT || entryCursor.getPositionStep() != 0) {
        keyHashes[count] = keyHash;
        chunk[count++].copyFrom(entryCursor);
      }
    }
    prefetcher.prefetch();
    return count;
  }

  /** Starts to load the instances that an entry needs, and returns whether all are in memory. */
  public boolean requestInstances(byte[] stored) {
    boolean areAllResident = true;
    byte[] entry = Format1Entry.translate(stored, state.position);
    entryCursor.openEntry(entry);
    while (entryCursor.advance()) {
      if (entryCursor.isInstanceRecord()
          && entryCursor.getGeneration() != Instances.NO_GENERATION) {
        areAllResident &=
            state.getInstances().getColdDeltas().canAdd(entryCursor, entry)
                || state.getInstances().find(entryCursor.getModuleId(), entryCursor.getKey())
                    != null;
      } else if (entryCursor.isSequenceRecord() && !entryCursor.isFirstSequence()) {
        int ownerId = SequenceRows.getOwnerId(entryCursor.getStreamId());
        areAllResident &=
            state.getInstances().find(ownerId, SequenceRows.viewDigest(entryCursor.getEffects()))
                != null;
      }
    }
    releaseEntry();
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

  /** Applies a leader's {@linkplain Checkpoint#isStateOnly state-only} checkpoint in a slot. */
  public void applyStateRuns(Checkpoint checkpoint, int slot) {
    instanceApplier.applyStateRuns(checkpoint, slot);
  }

  /** Like {@link #apply}, for a checkpoint whose instance was last seen in {@code slot}. */
  public void applyCheckpoint(LogRecord record, byte[] entry, int slot) {
    state.position += record.getPositionStep();
    try {
      if (record.isInPlace()) {
        instanceApplier.applyInPlace(record, entry, slot);
      } else {
        instanceApplier.apply(record, entry, slot);
      }
    } catch (MalformedDataException e) {
      throw createMalformedRecordError(record, e);
    }
  }

  /**
   * Applies one record of {@code entry}. An existing instance that it changes must be in memory,
   * unless {@link ColdDeltas} can take the change.
   */
  public void apply(LogRecord record, byte[] entry) {
    try {
      state.position += record.getPositionStep();
      requireNonNull(handlersByType.get(record.getType())).apply(record, entry);
    } catch (MalformedDataException e) {
      throw createMalformedRecordError(record, e);
    }
  }

  /** A leader must not take its own record for a client's malformed frame, and replicate it. */
  private static IllegalStateException createMalformedRecordError(
      LogRecord record, MalformedDataException cause) {
    return new IllegalStateException(
        "a record of type " + record.getType() + " is malformed", cause);
  }

  /** Adds the records that change the instances, or every kind of row. Features add the others. */
  private void setCoreHandlers() {
    setHandler((_, _) -> {}, RecordType.SUBJECT, RecordType.NOTE_REPLACED);
    setHandler((record, _) -> moveMark(record), RecordType.MARK);
    setHandler(
        (record, entry) -> instanceApplier.apply(record, entry, InstanceTable.NO_SLOT),
        RecordType.CHECKPOINT,
        RecordType.RESET,
        RecordType.DELETE,
        RecordType.EVICT,
        RecordType.REARM,
        RecordType.ADOPT,
        RecordType.PUT,
        RecordType.NOTE_ATTEMPT);
    setHandler(
        sequenceRows::apply,
        RecordType.KEY_SEQUENCE,
        RecordType.NOTE_SEQUENCE_REUSE,
        RecordType.ERASE_PAYLOAD_HASHES);
    setHandler(
        (record, entry) ->
            state.getVersionLayouts().setRow((int) record.getId(), record.copyEffects(entry)),
        RecordType.NOTE_LAYOUTS);
    setHandler(
        (record, _) -> state.dropModule(editStream(record), (int) record.getId()),
        RecordType.DROP_MODULE);
    setHandler((record, _) -> dropStream(record), RecordType.DROP_STREAM);
    setHandler(
        (record, _) -> state.startTerm(record.getId(), record.getValue()), RecordType.START_TERM);
  }

  /** Makes {@code handler} the only one of {@code types}. */
  public void setHandler(Handler handler, RecordType... types) {
    for (RecordType type : types) {
      if (handlersByType.put(type, handler) != null) {
        throw new IllegalStateException("record type " + type + " has two handlers");
      }
    }
  }

  public void requireAllHandlers() {
    for (RecordType type : RecordType.values()) {
      if (!handlersByType.containsKey(type)) {
        throw new IllegalStateException("record type " + type + " has no handler");
      }
    }
  }

  private void dropStream(LogRecord record) {
    state.dropStream(editStream(record));
    if (record.getValue() != 0) { // Format 1 has no time.
      state.getErasures().requestPurge(record.getValue());
    }
  }

  /** Returns the stream that {@code record} is about to change. */
  public StreamState editStream(LogRecord record) {
    return streams.edit(record.getTenantId(), record.getStreamId());
  }

  private void moveMark(LogRecord record) {
    moveMark(
        record.getTenantId(),
        record.getStreamId(),
        record.getId(),
        record.getValue(),
        record.getChecksum());
  }

  /**
   * Applies a {@link RecordType#MARK}, which a leader writes only after a source's last message.
   */
  public void moveMark(int tenantId, int streamId, long sourceId, long sequence, int checksum) {
    marks.setMessage(
        findOrAddMark(tenantId, streamId, sourceId), sequence, checksum, state.elapsedMillis);
  }

  /** Returns the slot of a source's mark. */
  public int findOrAddMark(int tenantId, int streamId, long sourceId) {
    int slot = marks.find(streamId, sourceId);
    if (slot != ProducerSequences.NO_SLOT) {
      return slot;
    }
    streams.edit(tenantId, streamId).getUsage().add(Resource.SOURCES, 1);
    return marks.insert(streamId, sourceId);
  }
}
