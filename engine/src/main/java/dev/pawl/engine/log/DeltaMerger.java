package dev.pawl.engine.log;

import java.util.Arrays;

/**
 * Merges a message's deltas into those of the same key's previous message in the open entry, if
 * both change the same bytes and do nothing else. A busy key then costs its followers and the disks
 * one checkpoint per entry.
 */
final class DeltaMerger {
  static final int NOT_MERGED = -1;

  /** A key that collides with another only loses a merge. */
  private static final int SLOT_COUNT = 1024;

  /** Stands for the arrays until the first message, which the writer of an extract never has. */
  private static final int[] NO_INTS = {};

  private static final int RETAINED_FIELD_COUNT = 32 << 10;

  /** The bits of a slot that locate a message. The others are further bits of its key's hash. */
  private static final int START_MASK = (1 << 22) - 1;

  // The fields of a message. For each checkpoint, its effects' offset and its runs follow them.
  private static final int STREAM_ID = 0;
  private static final int SUBJECT_INDEX = 1;
  private static final int KEY_OFFSET = 2;
  private static final int KEY_LENGTH = 3;
  private static final int CHECKPOINTS = 4;

  /** By hash of the key: one more than the start of its last message's fields, or 0. */
  private int[] slots = NO_INTS;

  /** Has fewer elements than the entry has bytes. */
  private int[] messageFields = NO_INTS;

  private int fieldCount;
  private int messageSlotIndex;
  private boolean isMessageMergeable;

  void clear() {
    isMessageMergeable = false;
    if (fieldCount > 0) {
      fieldCount = 0;
      Arrays.fill(slots, 0);
    }
    if (messageFields.length > RETAINED_FIELD_COUNT) {
      messageFields = NO_INTS;
    }
  }

  /** Notes a message's subject. {@link #addCheckpoint} follows for each module of its stream. */
  void addMessage(long keyHash, LogRecord subject, int subjectIndex, boolean isMergeable) {
    if (slots.length == 0) {
      slots = new int[SLOT_COUNT];
    }
    isMessageMergeable = isMergeable && fieldCount < START_MASK;
    messageSlotIndex = getSlotIndex(keyHash);
    if (!isMessageMergeable) {
      slots[messageSlotIndex] = 0;
      return;
    }
    int start = reserveFields(CHECKPOINTS);
    slots[messageSlotIndex] = getTag(keyHash) | (start + 1);
    messageFields[start + STREAM_ID] = subject.streamId;
    messageFields[start + SUBJECT_INDEX] = subjectIndex;
    messageFields[start + KEY_OFFSET] = subject.keyOffset;
    messageFields[start + KEY_LENGTH] = subject.keyLength;
  }

  void addCheckpoint(int effectsOffset, Checkpoint checkpoint) {
    if (isMessageMergeable && checkpoint.hasEditDelta) {
      isMessageMergeable = false;
      slots[messageSlotIndex] = 0;
    } else if (isMessageMergeable) {
      DeltaRuns runs = checkpoint.getRuns();
      int start = reserveFields(1 + runs.getCopyLength());
      // A negative offset is that of a full state's bytes.
      messageFields[start] =
          checkpoint.fullStateOffset == 0
              ? effectsOffset
              : -(effectsOffset + checkpoint.fullStateOffset);
      runs.copyTo(messageFields, start + 1);
    }
  }

  private int reserveFields(int count) {
    fieldCount += count;
    if (fieldCount > messageFields.length) {
      messageFields = Arrays.copyOf(messageFields, 2 * fieldCount);
    }
    return fieldCount - count;
  }

  /**
   * Merges all of a message's checkpoints or none, and returns the index of the subject that took
   * them.
   */
  int tryMerge(
      byte[] records, int streamId, long keyHash, Slice key, Checkpoint[] checkpoints, int count) {
    int slot = slots.length == 0 ? 0 : slots[getSlotIndex(keyHash)];
    int start = (slot & START_MASK) - 1;
    int[] fields = messageFields;
    if ((slot & ~START_MASK) != getTag(keyHash)
        || start < 0
        || fields[start + STREAM_ID] != streamId
        || !key.hasSameBytes(records, fields[start + KEY_OFFSET], fields[start + KEY_LENGTH])) {
      return NOT_MERGED;
    }
    for (int index = 0, field = start + CHECKPOINTS; index < count; index++) {
      DeltaRuns runs = checkpoints[index].getRuns();
      if (!runs.equalsCopy(fields, field + 1)) {
        return NOT_MERGED;
      }
      field += 1 + runs.getCopyLength();
    }
    for (int index = 0, field = start + CHECKPOINTS; index < count; index++) {
      DeltaRuns runs = checkpoints[index].getRuns();
      byte[] encoded = checkpoints[index].getEffects().getArray();
      if (fields[field] < 0) {
        runs.applyToState(encoded, records, -fields[field]);
      } else {
        runs.mergeIntoDelta(encoded, records, fields[field]);
      }
      field += 1 + runs.getCopyLength();
    }
    return fields[start + SUBJECT_INDEX];
  }

  private static int getSlotIndex(long keyHash) {
    return (int) keyHash & (SLOT_COUNT - 1);
  }

  private static int getTag(long keyHash) {
    return (int) keyHash & ~START_MASK;
  }
}
