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
  static final int FORMAT_VERSION = 1;
  static final int CALLBACK_MASK = 3;
  static final int TRAPPED_FLAG = 4;
  static final int RESUBMITTED_FLAG = 8;

  // In a record's first byte: the fields that a message omits, and those that a checkpoint omits.
  static final int SAME_STREAM = 1 << 5;
  static final int SAME_SOURCE = 1 << 6;
  static final int SAME_CHECKSUM = 1 << 7;
  static final int SAME_MODULE = 1 << 5;
  static final int SAME_CALL = 1 << 6;

  private static final int TYPE_MASK = 31;
  private static final RecordType[] TYPES = RecordType.values();
  private static final Callback[] CALLBACKS = Callback.values();

  private final WireReader reader = new WireReader(Bytes.EMPTY);
  private final Slice key = new Slice();
  private final Slice input = new Slice();
  private final Slice effects = new Slice();
  private RecordType type = RecordType.START_TERM;
  private long timeMillis;
  private long revision;
  private long entrySeed;
  private int recordOffset;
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

  /** Reads the header of the entry in the first {@code length} bytes of {@code entry}. */
  public RecordCursor openEntry(byte[] entry, int length) {
    FormatVersions.requireSupported(
        "a log entry", reader.wrap(entry, 0, length).readByte(), FORMAT_VERSION);
    timeMillis = reader.readVarint();
    revision = reader.readVarint();
    entrySeed = reader.readLong();
    tenantId = streamId = checksum = moduleId = moduleVersion = flags = argument = 0;
    id = value = 0;
    return this;
  }

  /** Continues in an entry that has grown to {@code length} bytes, and may have moved. */
  void extendEntry(byte[] entry, int length) {
    reader.wrap(entry, reader.getPosition(), length);
  }

  /** Moves to the next record, and returns whether there is one. */
  public boolean advance() {
    if (!reader.hasRemaining()) {
      return false;
    }
    recordOffset = reader.getPosition();
    int head = reader.readByte();
    type = TYPES[head & TYPE_MASK];
    switch (type) {
      case MESSAGE -> readMessage(head);
      case SUBJECT -> readSubject(head);
      case CHECKPOINT -> readCheckpoint(head);
      case RESET, DELETE, EVICT, REARM -> {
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

  private void readSubject(int head) {
    if ((head & SAME_STREAM) == 0) {
      readStream();
    }
    key.readFrom(reader);
    input.readFrom(reader);
  }

  private void readMessage(int head) {
    readSubject(head);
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
    }
    effects.readFrom(reader);
  }

  /** Returns whether a checkpoint with these fields may have the flag {@link #SAME_CALL}. */
  boolean hasCall(int otherModuleVersion, int otherFlags, int otherArgument) {
    return moduleVersion == otherModuleVersion && flags == otherFlags && argument == otherArgument;
  }

  /** Returns whether the record changes the instance of its module and the subject's key. */
  public boolean isInstanceRecord() {
    return switch (type) {
      case CHECKPOINT, RESET, DELETE, EVICT, REARM -> true;
      default -> false;
    };
  }

  /** Returns the random seed of the callback that this checkpoint records. */
  public long getCallbackSeed() {
    return deriveSeed(recordOffset);
  }

  /** Returns the random seed of a callback whose checkpoint starts at {@code offset}. */
  long deriveSeed(int offset) {
    return SplitMix.mix(entrySeed + offset);
  }

  public Callback getCallback() {
    return CALLBACKS[flags & CALLBACK_MASK];
  }

  public boolean isTrapped() {
    return (flags & TRAPPED_FLAG) != 0;
  }

  /** Returns whether the callback was run for a resubmitted dead letter. */
  public boolean isResubmitted() {
    return (flags & RESUBMITTED_FLAG) != 0;
  }

  /** Returns the bytes that the callback could read: only a message has any. */
  public byte[] copyCallbackInput() {
    return getCallback() == Callback.MESSAGE ? input.toByteArray() : Bytes.EMPTY;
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

  public long getTimeMillis() {
    return timeMillis;
  }

  public long getRevision() {
    return revision;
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
