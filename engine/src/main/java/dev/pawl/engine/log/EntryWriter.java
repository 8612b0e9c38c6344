package dev.pawl.engine.log;

import static dev.pawl.engine.log.RecordCursor.SAME_CALL;
import static dev.pawl.engine.log.RecordCursor.SAME_CHECKSUM;
import static dev.pawl.engine.log.RecordCursor.SAME_MODULE;
import static dev.pawl.engine.log.RecordCursor.SAME_SOURCE;
import static dev.pawl.engine.log.RecordCursor.SAME_STREAM;

import dev.pawl.protocol.MessageCursor;
import dev.pawl.protocol.WireWriter;

/**
 * Builds one entry at a time. Each write returns a cursor on the new record, so that the leader
 * applies exactly the bytes that its followers will.
 */
public final class EntryWriter {
  private static final int RETAINED_BUFFER_BYTES = 1 << 20;

  private final RecordCursor cursor = new RecordCursor();
  private WireWriter buffer = new WireWriter();

  public boolean isOpen() {
    return buffer.getSize() > 0;
  }

  public int getSizeBytes() {
    return buffer.getSize();
  }

  public RecordCursor open(long timeMillis, long revision, long seed) {
    buffer.writeByte(RecordCursor.FORMAT_VERSION);
    buffer.writeVarint(timeMillis).writeVarint(revision).writeLong(seed);
    return cursor.openEntry(buffer.getArray(), buffer.getSize());
  }

  /** Returns the finished entry. */
  public byte[] close() {
    byte[] entry = buffer.toByteArray();
    buffer.truncate(0);
    if (entry.length > RETAINED_BUFFER_BYTES) {
      buffer = new WireWriter();
    }
    return entry;
  }

  /** Returns the random seed for a callback whose checkpoint is the next record. */
  public long getNextCallbackSeed() {
    return cursor.deriveSeed(buffer.getSize());
  }

  public RecordCursor writeMessage(int tenantId, MessageCursor message, Slice key, Slice input) {
    int streamId = message.getStreamId();
    int head =
        RecordType.MESSAGE.ordinal()
            | (streamId == cursor.getStreamId() && tenantId == cursor.getTenantId()
                ? SAME_STREAM
                : 0)
            | (message.getSourceId() == cursor.getId() ? SAME_SOURCE : 0)
            | (message.getChecksum() == cursor.getChecksum() ? SAME_CHECKSUM : 0);
    writeStream(head, tenantId, streamId);
    key.writeTo(buffer);
    input.writeTo(buffer);
    if ((head & SAME_SOURCE) == 0) {
      buffer.writeLong(message.getSourceId());
    }
    buffer.writeVarint(message.getSequence() - cursor.getSequenceBase(head));
    if ((head & SAME_CHECKSUM) == 0) {
      buffer.writeInt(message.getChecksum());
    }
    return readBack();
  }

  public RecordCursor writeSubject(int tenantId, int streamId, Slice key, Slice input) {
    writeStream(RecordType.SUBJECT.ordinal(), tenantId, streamId);
    key.writeTo(buffer);
    input.writeTo(buffer);
    return readBack();
  }

  public RecordCursor writeCheckpoint(
      int moduleId, long generation, Invocation invocation, boolean isTrapped, WireWriter effects) {
    int version = invocation.getModuleVersion();
    int flags =
        invocation.getCallback().ordinal()
            | (isTrapped ? RecordCursor.TRAPPED_FLAG : 0)
            | (invocation.isResubmitted() ? RecordCursor.RESUBMITTED_FLAG : 0);
    int head =
        RecordType.CHECKPOINT.ordinal()
            | (moduleId == cursor.getModuleId() ? SAME_MODULE : 0)
            | (cursor.hasCall(version, flags, invocation.getArgument()) ? SAME_CALL : 0);
    writeInstance(head, moduleId, generation);
    if ((head & SAME_CALL) == 0) {
      buffer.writeVarint(version).writeByte(flags);
      buffer.writeVarint(Integer.toUnsignedLong(invocation.getArgument()));
    }
    buffer.writeSized(effects.getArray(), 0, effects.getSize());
    return readBack();
  }

  /** Writes a reset, delete, evict or rearm. */
  public RecordCursor writeInstanceRecord(
      RecordType type, int moduleId, long generation, int version) {
    writeInstance(type.ordinal(), moduleId, generation);
    buffer.writeVarint(version);
    return readBack();
  }

  /** Writes a record of a type that has the fields {@code tenant, stream, id, value}. */
  public RecordCursor writeStreamRecord(
      RecordType type, int tenantId, int streamId, long id, long value) {
    writeStream(type.ordinal(), tenantId, streamId);
    buffer.writeVarint(id).writeVarint(value);
    return readBack();
  }

  public RecordCursor writeChangeResult(long nonce, byte[] result) {
    buffer.writeByte(RecordType.DECIDE_CHANGE.ordinal()).writeLong(nonce).writeSized(result);
    return readBack();
  }

  private void writeStream(int head, int tenantId, int streamId) {
    buffer.writeByte(head);
    if ((head & SAME_STREAM) == 0) {
      buffer.writeVarint(tenantId).writeVarint(streamId);
    }
  }

  private void writeInstance(int head, int moduleId, long generation) {
    buffer.writeByte(head);
    if ((head & SAME_MODULE) == 0) {
      buffer.writeVarint(moduleId);
    }
    buffer.writeVarint(generation);
  }

  private RecordCursor readBack() {
    cursor.extendEntry(buffer.getArray(), buffer.getSize());
    cursor.advance();
    return cursor;
  }
}
