package dev.pawl.engine.log;

import dev.pawl.protocol.node.FormatVersions;
import dev.pawl.protocol.wire.Bytes;
import dev.pawl.protocol.wire.WireReader;
import java.util.function.Predicate;

/**
 * Steps through the records of an entry without allocating; see {@link RecordType} for the format.
 */
public final class RecordCursor extends LogRecord {
  static final int FORMAT_VERSION = 2;
  static final int RECORDS_END_OFFSET = 1;

  // In a mark's first byte: the fields that it omits. A subject may have the first flag.
  static final int SAME_STREAM = 1 << 5;
  static final int SAME_SOURCE = 1 << 6;
  static final int SAME_CHECKSUM = 1 << 7;

  // In a checkpoint's first byte: the fields that it omits.
  static final int SAME_MODULE = 1 << 5;
  static final int SAME_CALL = 1 << 6;

  /** In the first byte of a key's sequence, which may also have {@link #SAME_STREAM}. */
  static final int IS_FIRST_SEQUENCE = 1 << 6;

  /** In the first byte of a put. */
  static final int IS_REBUILD = 1 << 6;

  /** In the first byte of any record but a mark. */
  static final int HAS_POSITION_STEP = 1 << 7;

  private static final int TYPE_MASK = 31;

  /** In the type bits of a first byte: the next byte has the type's ordinal. */
  static final int EXTENDED_TYPE = TYPE_MASK;

  private final WireReader reader = new WireReader(Bytes.EMPTY);
  private final Slice key = new Slice();
  private final Slice effects = new Slice();
  private EntryHeader header = new EntryHeader(0, 0, 0, 0);
  private boolean isRebuild;

  /** Returns the offset of an entry's inputs. The bytes before it can be applied without them. */
  public static int getRecordsEnd(byte[] entry) {
    return Bytes.getInt(entry, RECORDS_END_OFFSET);
  }

  /** Returns the header of an entry that has the current format. */
  public static EntryHeader readHeader(byte[] entry) {
    return new RecordCursor().openEntry(entry).header;
  }

  static boolean hasRecord(byte[] entry, Predicate<RecordCursor> filter) {
    for (RecordCursor record = new RecordCursor().openEntry(entry); record.advance(); ) {
      if (filter.test(record)) {
        return true;
      }
    }
    return false;
  }

  /** Reads the header of an entry, which has passed {@link Format1Entry#translate}. */
  public RecordCursor openEntry(byte[] entry) {
    FormatVersions.requireSupported(
        "a log entry", Byte.toUnsignedInt(entry[0]), CompressedInputs.FORMAT_VERSION);
    reader.wrap(entry, RECORDS_END_OFFSET + Integer.BYTES, getRecordsEnd(entry));
    header = EntryHeader.readFrom(reader);
    resetFields(header);
    return this;
  }

  /** Drops the references to the entry. */
  public void releaseEntry() {
    reader.wrap(Bytes.EMPTY, 0, 0);
    key.clear();
    effects.clear();
  }

  /** Moves to the next record, and returns whether there is one. */
  public boolean advance() {
    if (!reader.hasRemaining()) {
      return false;
    }
    int head = reader.readByte();
    typeOrdinal = (head & TYPE_MASK) == EXTENDED_TYPE ? reader.readByte() : head & TYPE_MASK;
    RecordType type = getType();
    positionStep =
        (head & HAS_POSITION_STEP) == 0 || type == RecordType.MARK ? 0 : reader.readVarint();
    switch (type) {
      case MARK -> readMark(head);
      case SUBJECT -> {
        readStream(head);
        keyLength = reader.readCount();
        keyOffset = reader.skip(keyLength);
      }
      case CHECKPOINT -> readCheckpoint(head);
      case RESET, DELETE, EVICT, REARM, ADOPT, NOTE_ATTEMPT -> {
        readInstance(head);
        moduleVersion = reader.readCount();
      }
      case PUT, NOTE_REPLACED -> {
        isRebuild = (head & IS_REBUILD) != 0;
        readInstance(head);
        moduleVersion = reader.readCount();
        readEffects();
      }
      case RESTORE_ITEM -> {
        readStream(head);
        readEffects();
      }
      case DECIDE_CHANGE, NAME_SOURCE, ADD_ROLLOUT_COUNTS, NOTE_LAYOUTS -> {
        id = reader.readLong();
        readEffects();
      }
      case KEY_SEQUENCE, NOTE_SEQUENCE_REUSE, ERASE_PAYLOAD_HASHES -> {
        readStream(head);
        isFirstSequence = (head & IS_FIRST_SEQUENCE) != 0;
        readEffects();
        value = reader.readVarint();
      }
      default -> {
        readStream(head);
        id = reader.readVarint();
        value = reader.readVarint();
      }
    }
    return true;
  }

  private void readStream(int head) {
    if ((head & SAME_STREAM) == 0) {
      tenantId = reader.readCount();
      streamId = reader.readCount();
    }
  }

  private void readMark(int head) {
    readStream(head);
    if ((head & SAME_SOURCE) == 0) {
      id = reader.readLong();
    }
    value = reader.readVarint();
    if ((head & SAME_CHECKSUM) == 0) {
      checksum = reader.readInt();
    }
  }

  private void readInstance(int head) {
    if ((head & SAME_MODULE) == 0) {
      moduleId = reader.readCount();
    }
    generation = reader.readVarint();
  }

  private void readCheckpoint(int head) {
    readInstance(head);
    if ((head & SAME_CALL) == 0) {
      moduleVersion = reader.readCount();
      flags = reader.readByte();
      argument = (int) reader.readVarint();
      callbackTimeMillis = header.timeMillis() - reader.readVarint();
    }
    readEffects();
  }

  private void readEffects() {
    effectsLength = reader.readCount();
    effectsOffset = reader.skip(effectsLength);
  }

  public EntryHeader getHeader() {
    return header;
  }

  /** Returns whether a {@link RecordType#PUT} is the result of a rebuild. */
  boolean isRebuild() {
    return isRebuild;
  }

  public Slice getKey() {
    return viewKey(reader.getArray(), key);
  }

  public Slice getEffects() {
    return viewEffects(reader.getArray(), effects);
  }
}
