package dev.pawl.engine.log;

import dev.pawl.protocol.Bytes;
import dev.pawl.protocol.Limits;
import dev.pawl.protocol.WireReader;
import dev.pawl.protocol.WireWriter;
import java.util.Arrays;

/**
 * Merges a message's deltas into those of the same key's previous message in the open entry, if
 * both change the same bytes and do nothing else. A busy key then costs its followers and the disks
 * one checkpoint per entry.
 */
final class DeltaMerger {
  /** A key that collides with another only loses a merge. */
  private static final int SLOT_COUNT = 1024;

  // The fields of a message in messageFields. An offset and a length per checkpoint follow them.
  private static final int STREAM_ID = 0;
  private static final int SUBJECT_INDEX = 1;
  private static final int KEY_OFFSET = 2;
  private static final int KEY_LENGTH = 3;
  private static final int EFFECTS = 4;
  private static final int MAX_FIELD_COUNT = EFFECTS + 2 * Limits.MAX_MODULES_PER_STREAM;

  static final int NOT_MERGED = -1;

  /** By hash of the key: one more than the start of its last message's fields, or 0. */
  private final int[] messagesBySlot = new int[SLOT_COUNT];

  /** Further bits of each slot's hash, which spare most other keys a comparison. */
  private final int[] tagsBySlot = new int[SLOT_COUNT];

  private int[] messageFields = new int[SLOT_COUNT];
  private int fieldCount;
  private final WireReader reader = new WireReader(Bytes.EMPTY);

  void clear() {
    if (fieldCount > 0) {
      fieldCount = 0;
      Arrays.fill(messagesBySlot, 0);
    }
  }

  /** Notes a message's subject. {@link #addCheckpoint} follows for each module of its stream. */
  void addMessage(long keyHash, LogRecord subject, int subjectIndex, boolean isMergeable) {
    if (fieldCount + MAX_FIELD_COUNT > messageFields.length) {
      messageFields = Arrays.copyOf(messageFields, 2 * messageFields.length);
    }
    tagsBySlot[getSlot(keyHash)] = Long.hashCode(keyHash);
    messagesBySlot[getSlot(keyHash)] = isMergeable ? fieldCount + 1 : 0;
    messageFields[fieldCount++] = subject.streamId;
    messageFields[fieldCount++] = subjectIndex;
    messageFields[fieldCount++] = subject.keyOffset;
    messageFields[fieldCount++] = subject.keyLength;
  }

  void addCheckpoint(LogRecord checkpoint) {
    if (fieldCount > 0) {
      messageFields[fieldCount++] = checkpoint.effectsOffset;
      messageFields[fieldCount++] = checkpoint.effectsLength;
    }
  }

  /**
   * Merges all of a message's checkpoints or none, and returns the index of the subject that took
   * them.
   */
  int tryMerge(
      byte[] records, int streamId, long keyHash, Slice key, Checkpoint[] checkpoints, int count) {
    int start = messagesBySlot[getSlot(keyHash)] - 1;
    if (tagsBySlot[getSlot(keyHash)] != Long.hashCode(keyHash)
        || start < 0
        || messageFields[start + STREAM_ID] != streamId
        || !key.hasSameBytes(
            records, messageFields[start + KEY_OFFSET], messageFields[start + KEY_LENGTH])) {
      return NOT_MERGED;
    }
    for (int index = 0, field = start + EFFECTS; index < count; index++, field += 2) {
      WireWriter effects = checkpoints[index].getEffects();
      if (effects.getSize() != messageFields[field + 1]
          || !hasSameRuns(effects, records, messageFields[field])) {
        return NOT_MERGED;
      }
    }
    for (int index = 0, field = start + EFFECTS; index < count; index++, field += 2) {
      mergeRuns(checkpoints[index].getEffects(), records, messageFields[field]);
    }
    return messageFields[start + SUBJECT_INDEX];
  }

  /** Merges one callback's effects into those of the previous one, if that is possible. */
  boolean tryMergeEffects(byte[] later, byte[] earlier) {
    WireWriter effects = new WireWriter(later.length).writeRaw(later, 0, later.length);
    boolean canMerge = later.length == earlier.length && hasSameRuns(effects, earlier, 0);
    if (canMerge) {
      mergeRuns(effects, earlier, 0);
    }
    return canMerge;
  }

  /**
   * Returns whether {@code effects} only change bytes of the state, and differ from those of equal
   * length at {@code offset} only in the values of those bytes.
   */
  private boolean hasSameRuns(WireWriter effects, byte[] records, int offset) {
    reader.wrap(effects.getArray(), 0, effects.getSize());
    if (Delta.readIsResized(reader)) {
      return false;
    }
    int start = 0;
    for (int length = reader.readCount(); length > 0; length = reader.readCount()) {
      reader.readCount();
      if (!hasReadSameBytes(start, records, offset)) {
        return false;
      }
      start = reader.skip(length) + length;
    }
    boolean areTimersUnchanged = !Delta.readIsResized(reader) && reader.readCount() == 0;
    return areTimersUnchanged && !reader.hasRemaining() && hasReadSameBytes(start, records, offset);
  }

  private boolean hasReadSameBytes(int start, byte[] records, int offset) {
    int difference = 0;
    for (int index = start; index < reader.getPosition(); index++) {
      difference |= reader.getArray()[index] ^ records[offset + index];
    }
    return difference == 0;
  }

  private void mergeRuns(WireWriter effects, byte[] records, int offset) {
    reader.wrap(effects.getArray(), 0, effects.getSize()).readCount();
    for (int length = reader.readCount(); length > 0; length = reader.readCount()) {
      reader.readCount();
      int start = reader.skip(length);
      Delta.xorBytes(
          effects.getArray(), start, records, offset + start, records, offset + start, length);
    }
  }

  private static int getSlot(long keyHash) {
    return (int) keyHash & (SLOT_COUNT - 1);
  }
}
