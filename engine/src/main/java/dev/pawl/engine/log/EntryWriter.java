package dev.pawl.engine.log;

import static dev.pawl.engine.log.RecordCursor.HAS_POSITION_STEP;
import static dev.pawl.engine.log.RecordCursor.SAME_CALL;
import static dev.pawl.engine.log.RecordCursor.SAME_CHECKSUM;
import static dev.pawl.engine.log.RecordCursor.SAME_MODULE;
import static dev.pawl.engine.log.RecordCursor.SAME_SOURCE;
import static dev.pawl.engine.log.RecordCursor.SAME_STREAM;

import dev.pawl.protocol.Bytes;
import dev.pawl.protocol.WireWriter;
import java.util.Arrays;

/**
 * Builds one entry at a time. Each write returns a cursor on the new record, so that the leader
 * applies exactly the bytes that its followers will.
 */
public final class EntryWriter {
  private static final int RETAINED_BUFFER_BYTES = 1 << 20;

  private final RecordCursor cursor = new RecordCursor();
  private WireWriter records = new WireWriter();
  private WireWriter inputs = new WireWriter();
  private long positionStep;

  public boolean isOpen() {
    return records.getSize() > 0;
  }

  public int getSizeBytes() {
    return records.getSize() + inputs.getSize();
  }

  public void open(EntryHeader header) {
    header.writeTo(records.writeByte(RecordCursor.FORMAT_VERSION).writeInt(0));
    writeRecordsEnd();
    cursor.openEntry(records.getArray());
  }

  /** Returns the finished entry. */
  public byte[] close() {
    writeRecordsEnd();
    byte[] entry = Arrays.copyOf(records.getArray(), getSizeBytes());
    System.arraycopy(inputs.getArray(), 0, entry, records.getSize(), inputs.getSize());
    records.truncate(0);
    inputs.truncate(0);
    if (entry.length > RETAINED_BUFFER_BYTES) {
      records = new WireWriter();
      inputs = new WireWriter();
    }
    return entry;
  }

  private void writeRecordsEnd() {
    Bytes.putInt(records.getArray(), RecordCursor.RECORDS_END_OFFSET, records.getSize());
  }

  /** Makes the next record, other than a message, raise the partition's position by one more. */
  public EntryWriter advancePosition() {
    positionStep++;
    return this;
  }

  /** Writes the source mark of a message whose key and input are {@code key} and {@code input}. */
  public RecordCursor writeMessage(
      int tenantId,
      int streamId,
      long sourceId,
      long sequence,
      int checksum,
      Slice key,
      Slice input) {
    int head =
        RecordType.MESSAGE.ordinal()
            | (streamId == cursor.getStreamId() && tenantId == cursor.getTenantId()
                ? SAME_STREAM
                : 0)
            | (sourceId == cursor.getId() ? SAME_SOURCE : 0)
            | (checksum == cursor.getChecksum() ? SAME_CHECKSUM : 0);
    records.writeByte(head);
    if ((head & SAME_STREAM) == 0) {
      records.writeVarint(tenantId).writeVarint(streamId);
    }
    key.writeTo(records);
    if ((head & SAME_SOURCE) == 0) {
      records.writeLong(sourceId);
    }
    records.writeVarint(sequence - cursor.getSequenceBase(head));
    if ((head & SAME_CHECKSUM) == 0) {
      records.writeInt(checksum);
    }
    input.writeTo(inputs);
    return readBack();
  }

  public RecordCursor writeSubject(int tenantId, int streamId, Slice key, Slice input) {
    writeHead(RecordType.SUBJECT.ordinal());
    key.writeTo(records.writeVarint(tenantId).writeVarint(streamId));
    input.writeTo(inputs);
    return readBack();
  }

  /** The callback's time may not be later than the entry's. */
  public RecordCursor writeCheckpoint(Checkpoint checkpoint) {
    int head =
        RecordType.CHECKPOINT.ordinal()
            | (checkpoint.moduleId == cursor.getModuleId() ? SAME_MODULE : 0)
            | (cursor.hasSameCall(checkpoint) ? SAME_CALL : 0);
    writeInstance(head, checkpoint.moduleId, checkpoint.generation);
    if ((head & SAME_CALL) == 0) {
      records.writeVarint(checkpoint.moduleVersion).writeByte(checkpoint.flags);
      records.writeVarint(Integer.toUnsignedLong(checkpoint.argument));
      records.writeVarint(cursor.getTimeMillis() - checkpoint.timeMillis);
    }
    WireWriter effects = checkpoint.getEffects();
    records.writeSized(effects.getArray(), 0, effects.getSize());
    if ((checkpoint.flags & Checkpoint.SEEDED_FLAG) != 0) {
      inputs.writeLong(checkpoint.seed);
    }
    return readBack();
  }

  /** Writes a record of a type that has the fields {@code module, generation, version}. */
  public RecordCursor writeInstanceRecord(
      RecordType type, int moduleId, long generation, int version) {
    writeInstance(type.ordinal(), moduleId, generation);
    records.writeVarint(version);
    return readBack();
  }

  /** Writes a record of a type that has the fields {@code tenant, stream, id, value}. */
  public RecordCursor writeStreamRecord(
      RecordType type, int tenantId, int streamId, long id, long value) {
    writeHead(type.ordinal());
    records.writeVarint(tenantId).writeVarint(streamId).writeVarint(id).writeVarint(value);
    return readBack();
  }

  public RecordCursor writeChangeResult(long nonce, byte[] result) {
    writeHead(RecordType.DECIDE_CHANGE.ordinal());
    records.writeLong(nonce).writeSized(result);
    return readBack();
  }

  private void writeInstance(int head, int moduleId, long generation) {
    writeHead(head);
    if ((head & SAME_MODULE) == 0) {
      records.writeVarint(moduleId);
    }
    records.writeVarint(generation);
  }

  private void writeHead(int head) {
    if (positionStep == 0) {
      records.writeByte(head);
    } else {
      records.writeByte(head | HAS_POSITION_STEP).writeVarint(positionStep);
      positionStep = 0;
    }
  }

  private RecordCursor readBack() {
    cursor.extendEntry(records.getArray(), records.getSize());
    cursor.advance();
    return cursor;
  }
}
