package dev.pawl.engine.log;

import static dev.pawl.engine.log.RecordCursor.EXTENDED_TYPE;
import static dev.pawl.engine.log.RecordCursor.HAS_POSITION_STEP;
import static dev.pawl.engine.log.RecordCursor.SAME_CALL;
import static dev.pawl.engine.log.RecordCursor.SAME_CHECKSUM;
import static dev.pawl.engine.log.RecordCursor.SAME_MODULE;
import static dev.pawl.engine.log.RecordCursor.SAME_SOURCE;
import static dev.pawl.engine.log.RecordCursor.SAME_STREAM;

import dev.pawl.protocol.wire.Bytes;
import dev.pawl.protocol.wire.WireWriter;
import java.util.List;

/**
 * Builds one entry at a time. Each write returns the new record as a {@link RecordCursor} would
 * decode it, so that the leader applies it with its followers' code.
 */
public final class EntryWriter {
  /** Every leader of a node keeps its own buffers. */
  private static final int RETAINED_BUFFER_BYTES = 64 << 10;

  private final DeltaMerger merger = new DeltaMerger();
  private final LogRecord last = new LogRecord();

  /** The mark of the last message, which the next one replaces if it has the same source. */
  private final LogRecord pendingMark = new LogRecord();

  private boolean hasPendingMark;
  private WireWriter records = new WireWriter();
  private WireWriter inputs = new WireWriter();
  private WireWriter mergedInputs = new WireWriter();
  private int subjectCount;
  private long positionStep;
  private long timeMillis;

  public boolean isOpen() {
    return records.getSize() > 0;
  }

  public int getSizeBytes() {
    return records.getSize() + inputs.getSize() + mergedInputs.getSize();
  }

  public void open(EntryHeader header) {
    header.writeTo(records.writeByte(RecordCursor.FORMAT_VERSION).writeInt(0));
    last.resetFields(header);
    timeMillis = header.timeMillis();
  }

  /** Returns the array to which the last record's offsets refer. */
  public byte[] getArray() {
    return records.getArray();
  }

  /** Returns the finished entry. */
  public byte[] close() {
    writePendingMark();
    writeRecordsEnd();
    byte[] entry = new byte[getSizeBytes()];
    int offset = 0;
    for (WireWriter part : List.of(records, inputs, mergedInputs)) {
      System.arraycopy(part.getArray(), 0, entry, offset, part.getSize());
      offset += part.getSize();
      part.truncate(0);
    }
    merger.clear();
    subjectCount = 0;

    if (entry.length > RETAINED_BUFFER_BYTES) {
      records = new WireWriter();
      inputs = new WireWriter();
      mergedInputs = new WireWriter();
    }
    return entry;
  }

  private void writeRecordsEnd() {
    Bytes.putInt(records.getArray(), RecordCursor.RECORDS_END_OFFSET, records.getSize());
  }

  /** Makes the next record, other than a mark, raise the partition's position by one more. */
  public EntryWriter advancePosition() {
    positionStep++;
    return this;
  }

  /** Moves a source's mark. Consecutive calls for one source take one record. */
  public void writeMark(int tenantId, int streamId, long sourceId, long sequence, int checksum) {
    if (sourceId != pendingMark.id || streamId != pendingMark.streamId) {
      writePendingMark();
    }
    hasPendingMark = true;
    pendingMark.tenantId = tenantId;
    pendingMark.streamId = streamId;
    pendingMark.id = sourceId;
    pendingMark.value = sequence;
    pendingMark.checksum = checksum;
  }

  private void writePendingMark() {
    if (!hasPendingMark) {
      return;
    }
    hasPendingMark = false;
    int head =
        RecordType.MARK.ordinal()
            | getStreamFlag(pendingMark.tenantId, pendingMark.streamId)
            | (pendingMark.id == last.id ? SAME_SOURCE : 0)
            | (pendingMark.checksum == last.checksum ? SAME_CHECKSUM : 0);
    records.writeByte(head);
    writeStream(head, pendingMark.tenantId, pendingMark.streamId);
    if ((head & SAME_SOURCE) == 0) {
      last.id = pendingMark.id;
      records.writeLong(last.id);
    }
    records.writeVarint(pendingMark.value);
    if ((head & SAME_CHECKSUM) == 0) {
      last.checksum = pendingMark.checksum;
      records.writeInt(last.checksum);
    }
  }

  /** Writes a {@link LogRecord#isSequenceRecord}. {@code effects} start at index 0. */
  public LogRecord writeSequenceRecord(
      RecordType type, int tenantId, int streamId, Slice effects, long value, boolean isFirst) {
    int flags = getStreamFlag(tenantId, streamId) | (isFirst ? RecordCursor.IS_FIRST_SEQUENCE : 0);
    writeHead(type, flags);
    writeStream(flags, tenantId, streamId);
    writeEffects(effects.getArray(), effects.getLength());
    records.writeVarint(value);
    last.value = value;
    last.isFirstSequence = isFirst;
    return last;
  }

  /**
   * Merges a message's first {@code count} checkpoints into earlier ones, and returns true. If that
   * is not possible, it writes the message's subject, which the caller follows with the
   * checkpoints.
   *
   * @param keyHash any hash that is the same for equal keys
   */
  public boolean mergeOrStartMessage(
      int tenantId,
      int streamId,
      long keyHash,
      Invocation message,
      Checkpoint[] checkpoints,
      int count) {
    boolean isMergeable = true;
    for (int index = 0; index < count; index++) {
      isMergeable &= checkpoints[index].isMergeableAt(timeMillis);
    }
    int subjectIndex =
        isMergeable
            ? merger.tryMerge(
                records.getArray(), streamId, keyHash, message.getKey(), checkpoints, count)
            : DeltaMerger.NOT_MERGED;
    if (subjectIndex != DeltaMerger.NOT_MERGED) {
      writeMergedInput(subjectIndex, message.getInput());
      return true;
    }
    encodeSubject(tenantId, streamId, message.getKey(), message.getInput());
    merger.addMessage(keyHash, last, subjectCount - 1, isMergeable);
    return false;
  }

  /** Writes a subject whose records no later message is merged into, or moved ahead of. */
  public LogRecord writeSubject(int tenantId, int streamId, Slice key, Slice input) {
    merger.clear();
    return encodeSubject(tenantId, streamId, key, input);
  }

  int getSubjectCount() {
    return subjectCount;
  }

  /** Adds a message that was merged into that of the subject at {@code subjectIndex}. */
  void writeMergedInput(int subjectIndex, Slice input) {
    input.writeTo(mergedInputs.writeVarint(subjectIndex));
  }

  private LogRecord encodeSubject(int tenantId, int streamId, Slice key, Slice input) {
    subjectCount++;
    int flags = getStreamFlag(tenantId, streamId);
    writeHead(RecordType.SUBJECT, flags);
    writeStream(flags, tenantId, streamId);
    key.writeTo(records);
    last.keyLength = key.getLength();
    last.keyOffset = records.getSize() - key.getLength();
    input.writeTo(inputs);
    return last;
  }

  /** The callback's time may not be later than the entry's. */
  public LogRecord writeCheckpoint(Checkpoint checkpoint) {
    int flags =
        (checkpoint.moduleId == last.moduleId ? SAME_MODULE : 0)
            | (hasSameCall(checkpoint) ? SAME_CALL : 0);
    writeInstance(RecordType.CHECKPOINT, flags, checkpoint.moduleId, checkpoint.generation);
    if ((flags & SAME_CALL) == 0) {
      last.moduleVersion = checkpoint.moduleVersion;
      last.flags = checkpoint.flags;
      last.argument = checkpoint.argument;
      last.callbackTimeMillis = checkpoint.timeMillis;
      records.writeVarint(checkpoint.moduleVersion).writeByte(checkpoint.flags);
      records.writeVarint(Integer.toUnsignedLong(checkpoint.argument));
      records.writeVarint(timeMillis - checkpoint.timeMillis);
    }
    writeEffects(checkpoint.getEffects().getArray(), checkpoint.getEffects().getSize());
    merger.addCheckpoint(last.effectsOffset, checkpoint);
    if ((checkpoint.flags & Checkpoint.SEEDED_FLAG) != 0) {
      inputs.writeRaw(checkpoint.seed, 0, checkpoint.seed.length);
    }
    return last;
  }

  private boolean hasSameCall(Checkpoint checkpoint) {
    return last.moduleVersion == checkpoint.moduleVersion
        && last.flags == checkpoint.flags
        && last.argument == checkpoint.argument
        && last.callbackTimeMillis == checkpoint.timeMillis;
  }

  /** Writes a record of a type that has the fields {@code module, generation, version}. */
  public LogRecord writeInstanceRecord(
      RecordType type, int moduleId, long generation, int version) {
    return writeInstanceRecord(type, /* flags= */ 0, moduleId, generation, version);
  }

  private LogRecord writeInstanceRecord(
      RecordType type, int flags, int moduleId, long generation, int version) {
    writeInstance(type, flags, moduleId, generation);
    records.writeVarint(version);
    last.moduleVersion = version;
    return last;
  }

  public LogRecord writePut(
      int moduleId, long generation, int version, byte[] state, Slice timers, boolean isRebuild) {
    writeInstanceRecord(
        RecordType.PUT, isRebuild ? RecordCursor.IS_REBUILD : 0, moduleId, generation, version);
    return writeStateAndTimers(state, timers);
  }

  public LogRecord writeReplaced(
      int moduleId, long generation, int version, byte[] state, Slice timers) {
    writeInstanceRecord(RecordType.NOTE_REPLACED, moduleId, generation, version);
    return writeStateAndTimers(state, timers);
  }

  /** Must precede the {@link #writeReplaced} of the rebuild. */
  public void writeRebuildNote(int moduleId, RebuildNote note) {
    writeInstanceRecord(RecordType.NOTE_REPLACED, RecordCursor.IS_REBUILD, moduleId, 0, 0);
    writeStateAndTimers(note.encode(), new Slice());
  }

  /** Copies a record that has the fields {@code module, generation, version, effects}. */
  void copyInstanceRecord(RecordCursor record) {
    int flags = record.isRebuild() ? RecordCursor.IS_REBUILD : 0;
    writeInstanceRecord(
        record.getType(), flags, record.moduleId, record.generation, record.moduleVersion);
    writeEffects(record.getEffects().toByteArray(), record.effectsLength);
  }

  private LogRecord writeStateAndTimers(byte[] state, Slice timers) {
    WireWriter effects = new WireWriter().writeSized(state);
    effects.writeRaw(timers.getArray(), timers.getOffset(), timers.getLength());
    writeEffects(effects.getArray(), effects.getSize());
    return last;
  }

  /** Writes a record of a type that has the fields {@code tenant, stream, id, value}. */
  public LogRecord writeStreamRecord(
      RecordType type, int tenantId, int streamId, long id, long value) {
    writePendingMark(); // Such a record may read or drop marks.
    writeHead(type, /* flags= */ 0);
    writeStream(/* flags= */ 0, tenantId, streamId);
    records.writeVarint(id).writeVarint(value);
    last.id = id;
    last.value = value;
    return last;
  }

  public LogRecord writeRestoredItem(int tenantId, int streamId, byte[] item) {
    writeHead(RecordType.RESTORE_ITEM, /* flags= */ 0);
    writeStream(/* flags= */ 0, tenantId, streamId);
    writeEffects(item, item.length);
    return last;
  }

  public LogRecord writeChangeResult(long nonce, byte[] result) {
    return writeIdAndEffects(RecordType.DECIDE_CHANGE, nonce, result);
  }

  public LogRecord writeIdAndEffects(RecordType type, long id, byte[] effects) {
    writeHead(type, /* flags= */ 0);
    records.writeLong(id);
    last.id = id;
    writeEffects(effects, effects.length);
    return last;
  }

  private int getStreamFlag(int tenantId, int streamId) {
    return streamId == last.streamId && tenantId == last.tenantId ? SAME_STREAM : 0;
  }

  private void writeStream(int flags, int tenantId, int streamId) {
    if ((flags & SAME_STREAM) == 0) {
      records.writeVarint(tenantId).writeVarint(streamId);
      last.tenantId = tenantId;
      last.streamId = streamId;
    }
  }

  private void writeInstance(RecordType type, int flags, int moduleId, long generation) {
    writeHead(type, flags);
    if ((flags & SAME_MODULE) == 0) {
      records.writeVarint(moduleId);
      last.moduleId = moduleId;
    }
    records.writeVarint(generation);
    last.generation = generation;
  }

  private void writeEffects(byte[] effects, int length) {
    records.writeSized(effects, 0, length);
    last.effectsLength = length;
    last.effectsOffset = records.getSize() - length;
  }

  private void writeHead(RecordType type, int flags) {
    last.typeOrdinal = type.ordinal();
    last.positionStep = positionStep;
    records.writeByte(
        Math.min(type.ordinal(), EXTENDED_TYPE)
            | flags
            | (positionStep == 0 ? 0 : HAS_POSITION_STEP));
    if (type.ordinal() >= EXTENDED_TYPE) {
      records.writeByte(type.ordinal());
    }
    if (positionStep != 0) {
      records.writeVarint(positionStep);
      positionStep = 0;
    }
  }
}
