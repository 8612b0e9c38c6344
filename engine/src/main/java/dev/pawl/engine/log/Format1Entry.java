package dev.pawl.engine.log;

import dev.pawl.protocol.wire.Bytes;
import dev.pawl.protocol.wire.WireReader;
import dev.pawl.protocol.wire.WireWriter;
import dev.pawl.sandbox.api.Callback;

/**
 * Translates the entries that release 0.1.0 wrote, so that all other code reads one format. What it
 * reads is frozen.
 *
 * <p>Format 1 has each input in its record, and a count of texts where typed effects are now. Each
 * of its records raises the position by one, and a callback's seed derives from the offset of its
 * checkpoint.
 */
public final class Format1Entry {
  private static final RecordType[] TYPES = {
    RecordType.MARK,
    RecordType.SUBJECT,
    RecordType.CHECKPOINT,
    RecordType.RESET,
    RecordType.DELETE,
    RecordType.EVICT,
    RecordType.REARM,
    RecordType.OPEN_SOURCE,
    RecordType.EXPIRE_SOURCES,
    RecordType.COMMIT_CURSOR,
    RecordType.TRIM_OUTPUTS,
    RecordType.REMOVE_DEAD_LETTER,
    RecordType.DROP_MODULE,
    RecordType.DROP_STREAM,
    RecordType.START_TERM,
    RecordType.NOTE_REVISION,
    RecordType.CLAIM_IDEMPOTENCY_KEY
  };
  private static final Callback[] CALLBACKS = {Callback.MESSAGE, Callback.TIMER, Callback.UPGRADE};

  private static final int TYPE_MASK = 31;
  private static final int SAME_STREAM = 32;
  private static final int SAME_SOURCE = 64;
  private static final int SAME_CHECKSUM = 128;
  private static final int SAME_MODULE = 32;
  private static final int SAME_CALL = 64;
  private static final int CALLBACK_MASK = 3;
  private static final int TRAPPED_FLAG = 4;
  private static final int RESUBMITTED_FLAG = 8;

  private final WireReader reader;
  private final long timeMillis;
  private final long revision;
  private final long entrySeed;
  private final EntryWriter writer = new EntryWriter();
  private final Invocation invocation = new Invocation();
  private final Checkpoint checkpoint = new Checkpoint();
  private final Slice key = new Slice();
  private final Slice input = new Slice();
  private int tenantId;
  private int streamId;
  private long id;
  private long value;
  private int checksum;
  private int moduleId;
  private int moduleVersion;
  private int flags;
  private int argument;

  private Format1Entry(byte[] entry) {
    reader = new WireReader(entry, 1, entry.length);
    timeMillis = reader.readVarint();
    revision = reader.readVarint();
    entrySeed = reader.readLong();
  }

  /**
   * Returns an entry of format 1 in the current format, and any other as it is.
   *
   * @param startPosition the partition's position before the entry, which format 1 does not store
   */
  public static byte[] translate(byte[] entry, long startPosition) {
    return isFormat1(entry) ? new Format1Entry(entry).translateRecords(startPosition) : entry;
  }

  public static boolean isFormat1(byte[] entry) {
    return entry[0] == 1;
  }

  private byte[] translateRecords(long startPosition) {
    writer.open(new EntryHeader(startPosition, timeMillis, timeMillis, revision));
    while (reader.hasRemaining()) {
      writer.advancePosition();
      translateRecord();
    }
    return writer.close();
  }

  private void translateRecord() {
    int offset = reader.getPosition();
    int head = reader.readByte();
    RecordType type = TYPES[head & TYPE_MASK];
    switch (type) {
      case MARK -> translateMessage(head);
      case SUBJECT -> {
        readSubject(head);
        writer.writeSubject(tenantId, streamId, key, input);
      }
      case CHECKPOINT -> translateCheckpoint(head, SplitMix.mix(entrySeed + offset));
      case RESET, DELETE, EVICT, REARM -> {
        long generation = readInstance(head);
        moduleVersion = reader.readCount();
        writer.writeInstanceRecord(type, moduleId, generation, moduleVersion);
      }
      default -> {
        tenantId = reader.readCount();
        streamId = reader.readCount();
        id = reader.readVarint();
        value = reader.readVarint();
        writer.writeStreamRecord(type, tenantId, streamId, id, value);
      }
    }
  }

  private void translateMessage(int head) {
    readSubject(head);
    if ((head & SAME_SOURCE) == 0) {
      id = reader.readLong();
    }
    boolean isRelative = (head & SAME_STREAM) != 0 && (head & SAME_SOURCE) != 0;
    value = (isRelative ? value : 0) + reader.readVarint();
    if ((head & SAME_CHECKSUM) == 0) {
      checksum = reader.readInt();
    }
    writer.writeMark(tenantId, streamId, id, value, checksum);
    writer.writeSubject(tenantId, streamId, key, input);
  }

  private void readSubject(int head) {
    if ((head & SAME_STREAM) == 0) {
      tenantId = reader.readCount();
      streamId = reader.readCount();
    }
    key.readFrom(reader);
    input.readFrom(reader);
  }

  /** Returns the generation. */
  private long readInstance(int head) {
    if ((head & SAME_MODULE) == 0) {
      moduleId = reader.readCount();
    }
    return reader.readVarint();
  }

  private void translateCheckpoint(int head, long seed) {
    long generation = readInstance(head);
    if ((head & SAME_CALL) == 0) {
      moduleVersion = reader.readCount();
      flags = reader.readByte();
      argument = (int) reader.readVarint();
    }
    Callback callback = CALLBACKS[flags & CALLBACK_MASK];
    invocation.set(callback, argument, key, callback == Callback.MESSAGE ? input : new Slice());
    invocation.setRecordedValues(moduleVersion, timeMillis, Bytes.EMPTY);
    if ((flags & RESUBMITTED_FLAG) != 0) {
      invocation.markResubmitted();
    }
    checkpoint
        .open(moduleId, generation, invocation)
        .setOutcome((flags & TRAPPED_FLAG) != 0, SplitMix.encodeSeed(seed));
    translateEffects(new WireReader(reader.readSized()), checkpoint.getEffects());
    writer.writeCheckpoint(checkpoint);
  }

  private void translateEffects(WireReader effects, WireWriter translated) {
    skipDelta(effects);
    skipDelta(effects);
    translated.writeRaw(effects.getArray(), 0, effects.getPosition());
    if (effects.readCount() > 0) {
      translated.writeSized(effects.readSized());
    }
    while (effects.hasRemaining()) {
      if (checkpoint.isTrapped()) {
        EffectCursor.writeTrap(translated, invocation.getInput(), effects.readString());
      } else {
        int length = effects.readCount();
        EffectCursor.writeOutput(translated, effects.getArray(), effects.skip(length), length);
      }
    }
  }

  private static void skipDelta(WireReader effects) {
    if (effects.readCount() % 2 == 1) {
      effects.readCount();
    }
    for (int length = effects.readCount(); length > 0; length = effects.readCount()) {
      effects.readCount();
      effects.skip(length);
    }
  }
}
