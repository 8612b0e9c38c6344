package dev.pawl.engine.log;

import dev.pawl.protocol.wire.WireReader;
import dev.pawl.sandbox.api.Callback;

/**
 * The decoded fields of a record; see {@link RecordType}. A field keeps its value until a later
 * record of the entry has that field.
 *
 * <p>It is reused for every record, and so has offsets into the entry instead of references: to
 * store a reference in a long-lived object costs a G1 barrier with a fence.
 */
public class LogRecord {
  private static final RecordType[] TYPES = RecordType.values();
  private static final Callback[] CALLBACKS = Callback.values();

  int typeOrdinal;
  long positionStep;
  int tenantId;
  int streamId;
  long id;
  long value;
  int checksum;
  int keyOffset;
  int keyLength;
  int moduleId;
  long generation;
  int moduleVersion;
  int flags;
  int argument;
  long callbackTimeMillis;
  int effectsOffset;
  int effectsLength;
  boolean isFirstSequence;

  /** Sets the fields that a record may omit to their values at the start of an entry. */
  final void resetFields(EntryHeader header) {
    callbackTimeMillis = header.timeMillis();
    tenantId = streamId = checksum = moduleId = moduleVersion = flags = argument = 0;
    keyOffset = keyLength = 0;
    id = 0;
  }

  public final void copyFrom(LogRecord other) {
    typeOrdinal = other.typeOrdinal;
    positionStep = other.positionStep;
    tenantId = other.tenantId;
    streamId = other.streamId;
    id = other.id;
    value = other.value;
    checksum = other.checksum;
    keyOffset = other.keyOffset;
    keyLength = other.keyLength;
    moduleId = other.moduleId;
    generation = other.generation;
    moduleVersion = other.moduleVersion;
    flags = other.flags;
    argument = other.argument;
    callbackTimeMillis = other.callbackTimeMillis;
    effectsOffset = other.effectsOffset;
    effectsLength = other.effectsLength;
    isFirstSequence = other.isFirstSequence;
  }

  /** Points {@code view} at the key of the last subject, in the record's {@code entry}. */
  public final Slice viewKey(byte[] entry, Slice view) {
    return view.wrap(entry, keyOffset, keyLength);
  }

  public final Slice viewEffects(byte[] entry, Slice view) {
    return view.wrap(entry, effectsOffset, effectsLength);
  }

  public byte[] copyEffects(byte[] entry) {
    return viewEffects(entry, new Slice()).toByteArray();
  }

  public final WireReader openEffects(byte[] entry, WireReader reader) {
    return reader.wrap(entry, effectsOffset, effectsOffset + effectsLength);
  }

  /** Returns whether the record changes the instance of its module and the subject's key. */
  public boolean isInstanceRecord() {
    return switch (getType()) {
      case CHECKPOINT, RESET, DELETE, EVICT, REARM, ADOPT, PUT, NOTE_ATTEMPT -> true;
      default -> false;
    };
  }

  /**
   * Returns whether the record changes the row of a key's sequences. Its effects start with the
   * digest.
   */
  public boolean isSequenceRecord() {
    return switch (getType()) {
      case KEY_SEQUENCE, NOTE_SEQUENCE_REUSE, ERASE_PAYLOAD_HASHES -> true;
      default -> false;
    };
  }

  /** Returns whether such a record creates its row. */
  public boolean isFirstSequence() {
    return isFirstSequence;
  }

  public Callback getCallback() {
    return CALLBACKS[flags & Checkpoint.CALLBACK_MASK];
  }

  public boolean keepsEmptyInstance() {
    return (flags & Checkpoint.KEEP_EMPTY_FLAG) != 0;
  }

  public boolean isTrapped() {
    return (flags & Checkpoint.TRAPPED_FLAG) != 0;
  }

  /** Returns whether the callback was run for a resubmitted dead letter. */
  public boolean isResubmitted() {
    return (flags & Checkpoint.RESUBMITTED_FLAG) != 0;
  }

  /**
   * Returns whether a checkpoint only overwrites bytes of an existing instance's state and timers:
   * its sizes, generation, versions and wake-up stay as they are. It may have typed effects.
   */
  public boolean isInPlace() {
    return (flags & Checkpoint.IN_PLACE_FLAG) != 0;
  }

  /** Returns the size of the callback's seed among the inputs, or 0 if it drew no random value. */
  int getSeedBytes() {
    if ((flags & Checkpoint.SEEDED_FLAG) == 0) {
      return 0;
    }
    return (flags & Checkpoint.SECURE_SEED_FLAG) != 0 ? Invocation.SECURE_SEED_BYTES : Long.BYTES;
  }

  /** Returns by how much this record raises the partition's position before it takes effect. */
  public long getPositionStep() {
    return positionStep;
  }

  public RecordType getType() {
    return TYPES[typeOrdinal];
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
