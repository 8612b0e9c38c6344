package dev.pawl.engine.log;

import dev.pawl.protocol.Bytes;
import dev.pawl.protocol.FormatVersions;
import dev.pawl.protocol.WireReader;
import dev.pawl.sandbox.Callback;

/**
 * Steps through the records of an entry without allocating; see {@link RecordType} for the format.
 * A field keeps its value until a later record has that field.
 */
public final class RecordCursor {
  static final int FORMAT_VERSION = 2;
  static final int RECORDS_END_OFFSET = 1;

  // In a message's first byte: the fields that it omits.
  static final int SAME_STREAM = 1 << 5;
  static final int SAME_SOURCE = 1 << 6;
  static final int SAME_CHECKSUM = 1 << 7;

  // In a checkpoint's first byte: the fields that it omits.
  static final int SAME_MODULE = 1 << 5;
  static final int SAME_CALL = 1 << 6;

  /** In the first byte of any record but a message. */
  static final int HAS_POSITION_STEP = 1 << 7;

  private static final int TYPE_MASK = 31;
  private static final RecordType[] TYPES = RecordType.values();
  private static final Callback[] CALLBACKS = Callback.values();

  private final WireReader reader = new WireReader(Bytes.EMPTY);
  private final Slice key = new Slice();
  private final Slice effects = new Slice();
  private EntryHeader header = new EntryHeader(0, 0, 0, 0);
  private RecordType type = RecordType.START_TERM;
  private long positionStep;
  private int tenantId;
  private int streamId;
  private long id;
  private long value;
  private int checksum;
  private int moduleId;
  private long generation;
  private int moduleVersion;
  private int flags;
  private int argument;
  private long callbackTimeMillis;

  /** Returns the offset of an entry's inputs. The bytes before it can be applied without them. */
  public static int getRecordsEnd(byte[] entry) {
    return Bytes.getInt(entry, RECORDS_END_OFFSET);
  }

  /** Reads the header of an entry, which has passed {@link Format1Entry#translate}. */
  public RecordCursor openEntry(byte[] entry) {
    FormatVersions.requireSupported("a log entry", Byte.toUnsignedInt(entry[0]), FORMAT_VERSION);
    reader.wrap(entry, RECORDS_END_OFFSET + Integer.BYTES, getRecordsEnd(entry));
    header = EntryHeader.readFrom(reader);
    callbackTimeMillis = header.timeMillis();
    tenantId = streamId = checksum = moduleId = moduleVersion = flags = argument = 0;
    id = value = 0;
    return this;
  }

  /** Continues in an entry whose records now end at {@code recordsEnd}, and may have moved. */
  void extendEntry(byte[] entry, int recordsEnd) {
    reader.wrap(entry, reader.getPosition(), recordsEnd);
  }

  /** Moves to the next record, and returns whether there is one. */
  public boolean advance() {
    if (!reader.hasRemaining()) {
      return false;
    }
    int head = reader.readByte();
    type = TYPES[head & TYPE_MASK];
    positionStep =
        (head & HAS_POSITION_STEP) == 0 || type == RecordType.MESSAGE ? 0 : reader.readVarint();
    switch (type) {
      case MESSAGE -> readMessage(head);
      case SUBJECT -> {
        readStream();
        key.readFrom(reader);
      }
      case CHECKPOINT -> readCheckpoint(head);
      case RESET, DELETE, EVICT, REARM, ADOPT -> {
        readInstance(head);
        moduleVersion = reader.readCount();
      }
      case DECIDE_CHANGE -> {
        id = reader.readLong();
        effects.readFrom(reader);
      }
      default -> {
        readStream();
        id = reader.readVarint();
        value = reader.readVarint();
      }
    }
    return true;
  }

  private void readStream() {
    tenantId = reader.readCount();
    streamId = reader.readCount();
  }

  private void readMessage(int head) {
    if ((head & SAME_STREAM) == 0) {
      readStream();
    }
    key.readFrom(reader);
    if ((head & SAME_SOURCE) == 0) {
      id = reader.readLong();
    }
    value = getSequenceBase(head) + reader.readVarint();
    if ((head & SAME_CHECKSUM) == 0) {
      checksum = reader.readInt();
    }
  }

  /** Returns what the next message's sequence is stored relative to. */
  long getSequenceBase(int head) {
    return (head & SAME_STREAM) != 0 && (head & SAME_SOURCE) != 0 ? value : 0;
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
    effects.readFrom(reader);
  }

  /** Returns whether the record of {@code checkpoint} may have the flag {@link #SAME_CALL}. */
  boolean hasSameCall(Checkpoint checkpoint) {
    return moduleVersion == checkpoint.moduleVersion
        && flags == checkpoint.flags
        && argument == checkpoint.argument
        && callbackTimeMillis == checkpoint.timeMillis;
  }

  /** Returns whether the record changes the instance of its module and the subject's key. */
  public boolean isInstanceRecord() {
    return switch (type) {
      case CHECKPOINT, RESET, DELETE, EVICT, REARM, ADOPT -> true;
      default -> false;
    };
  }

  public Callback getCallback() {
    return CALLBACKS[flags & Checkpoint.CALLBACK_MASK];
  }

  public boolean isTrapped() {
    return (flags & Checkpoint.TRAPPED_FLAG) != 0;
  }

  /** Returns whether the callback was run for a resubmitted dead letter. */
  public boolean isResubmitted() {
    return (flags & Checkpoint.RESUBMITTED_FLAG) != 0;
  }

  /** Returns whether the callback drew a random value, so that its seed is among the inputs. */
  boolean hasSeed() {
    return (flags & Checkpoint.SEEDED_FLAG) != 0;
  }

  public EntryHeader getHeader() {
    return header;
  }

  /** Returns by how much this record raises the partition's position before it takes effect. */
  public long getPositionStep() {
    return positionStep;
  }

  public RecordType getType() {
    return type;
  }

  public Slice getKey() {
    return key;
  }

  public Slice getEffects() {
    return effects;
  }

  /** Returns the time of the entry. */
  public long getTimeMillis() {
    return header.timeMillis();
  }

  /** Returns the time that a checkpoint's callback saw. */
  public long getCallbackTimeMillis() {
    return callbackTimeMillis;
  }

  public int getTenantId() {
    return tenantId;
  }

  public int getStreamId() {
    return streamId;
  }

  public long getId() {
    return id;
  }

  public long getValue() {
    return value;
  }

  public int getChecksum() {
    return checksum;
  }

  public int getModuleId() {
    return moduleId;
  }

  public long getGeneration() {
    return generation;
  }

  public int getModuleVersion() {
    return moduleVersion;
  }

  public int getArgument() {
    return argument;
  }
}
