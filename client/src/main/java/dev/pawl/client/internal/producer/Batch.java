package dev.pawl.client.internal.producer;

import static java.util.Objects.requireNonNull;

import dev.pawl.client.internal.message.SendListener;
import dev.pawl.protocol.Sources;
import dev.pawl.protocol.frames.MessageCursor;
import dev.pawl.protocol.wire.WireWriter;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The body of one SEND frame, and what the producer needs to end each of its messages, in parallel
 * arrays that are reused. The producer's lock guards it.
 */
final class Batch {
  /** An attempt of the message got no definite answer. */
  static final int MAY_BE_APPLIED = 1;

  /**
   * Every earlier message of the source partition had been acknowledged when this one was batched.
   */
  static final int FIRST_OF_SOURCE_PARTITION = 2;

  private static final int ENDED = 4;

  /** Leaves room for a last message in a body of 64 KiB, which would otherwise double. */
  static final int TARGET_BYTES = 60 << 10;

  private static final int MAX_GROWING_BYTES = 4 << 10;

  private static final int INITIAL_MESSAGE_CAPACITY = 4;

  /** Orders a partition's batches. */
  long serialNumber;

  /** No pending message has an earlier deadline. */
  long earliestDeadlineMillis = Long.MAX_VALUE;

  /**
   * Whether a message starts its source partition, and still needs an epoch before its first
   * attempt.
   */
  private boolean needsEpoch;

  private WireWriter body;
  private int size;
  private int pendingCount;
  private int[] ordinals = new int[INITIAL_MESSAGE_CAPACITY];
  private int[] endOffsets = new int[INITIAL_MESSAGE_CAPACITY];
  private byte[] flags = new byte[INITIAL_MESSAGE_CAPACITY];
  private long[] tags = new long[INITIAL_MESSAGE_CAPACITY];
  private long[] deadlinesMillis = new long[INITIAL_MESSAGE_CAPACITY];
  private @Nullable SourcePartitionState[] sourcePartitions =
      new SourcePartitionState[INITIAL_MESSAGE_CAPACITY];
  private @Nullable SendListener[] callbacks = new SendListener[INITIAL_MESSAGE_CAPACITY];

  @SuppressWarnings(
      "unused") // Keeps the compiler from removing the reads of prefetchSourcePartitions.
  private long prefetchedSum;

  Batch(int capacityBytes) {
    body = new WireWriter(capacityBytes);
  }

  WireWriter getBody() {
    return body;
  }

  int getSize() {
    return size;
  }

  int getPendingCount() {
    return pendingCount;
  }

  boolean isFull() {
    return body.getSize() >= TARGET_BYTES;
  }

  /** Returns whether a large body would soon grow, although its pool may have a larger one. */
  boolean isNearCapacity() {
    int capacityBytes = body.getArray().length;
    return capacityBytes > MAX_GROWING_BYTES
        && body.getSize() >= capacityBytes - capacityBytes / 16;
  }

  boolean needsEpoch() {
    return needsEpoch;
  }

  /** Learns the header of a message that is being added. */
  void noteHeader(long epoch, long previousSequence) {
    needsEpoch |= lacksEpoch(epoch, previousSequence);
  }

  /** Gives an epoch to the messages that need one. Each keeps it in all its attempts. */
  void assignEpoch(long epoch) {
    MessageCursor message = new MessageCursor().wrap(body.getArray(), 0, body.getSize());
    while (message.advance()) {
      if (lacksEpoch(message.getEpoch(), message.getPreviousSequence())) {
        message.setEpoch(epoch);
      }
    }
    needsEpoch = false;
  }

  /** Lets a message get a newer epoch, unless it could then apply twice. Returns which. */
  boolean tryClearEpoch(int index) {
    if (hasFlag(index, MAY_BE_APPLIED)
        || !requireNonNull(sourcePartitions[index]).source.canChangeEpoch()) {
      return false;
    }
    MessageCursor message =
        new MessageCursor().wrap(body.getArray(), getStartOffset(index), endOffsets[index]);
    message.advance();
    message.setEpoch(Sources.NO_EPOCH);
    return true;
  }

  /** Registers the message that was just written to the body, and returns its length. */
  int add(
      SourcePartitionState sourcePartition,
      SendListener callback,
      long tag,
      long deadlineMillis,
      int messageFlags) {
    if (size == tags.length) {
      resizeArrays(2 * size);
    }
    ordinals[size] = size;
    endOffsets[size] = body.getSize();
    flags[size] = (byte) messageFlags;
    tags[size] = tag;
    deadlinesMillis[size] = deadlineMillis;
    sourcePartitions[size] = sourcePartition;
    callbacks[size] = callback;
    earliestDeadlineMillis = Math.min(earliestDeadlineMillis, deadlineMillis);
    pendingCount++;
    return getLength(size++);
  }

  /** Returns the index of the first message whose ordinal in the frame is at least this one. */
  int findIndex(int ordinal) {
    int index = Arrays.binarySearch(ordinals, 0, size, ordinal);
    return index >= 0 ? index : -index - 1;
  }

  /**
   * Reads the source partitions of a range of messages together, so that their cache misses
   * overlap.
   */
  void prefetchSourcePartitions(int startIndex, int endIndex) {
    long sum = 0;
    for (int index = startIndex; index < endIndex; index++) {
      sum += requireNonNull(sourcePartitions[index]).prefetch();
    }
    prefetchedSum = sum;
  }

  boolean isPending(int index) {
    return !hasFlag(index, ENDED);
  }

  boolean hasFlag(int index, int flag) {
    return (flags[index] & flag) != 0;
  }

  void setFlag(int index, int flag) {
    flags[index] = (byte) (flags[index] | flag);
  }

  SendListener getCallback(int index) {
    return requireNonNull(callbacks[index]);
  }

  long getTag(int index) {
    return tags[index];
  }

  long getDeadlineMillis(int index) {
    return deadlinesMillis[index];
  }

  int getLength(int index) {
    return endOffsets[index] - getStartOffset(index);
  }

  /** Removes a pending message, and returns its source partition. Other indexes do not change. */
  SourcePartitionState remove(int index) {
    setFlag(index, ENDED);
    pendingCount--;
    SourcePartitionState sourcePartition = requireNonNull(sourcePartitions[index]);
    sourcePartition.batchedCount--;
    return sourcePartition;
  }

  /** Removes a pending message, and returns a copy of it. */
  DetachedMessage detach(int index) {
    byte[] encoded = Arrays.copyOfRange(body.getArray(), getStartOffset(index), endOffsets[index]);
    MessageCursor cursor = new MessageCursor().wrap(encoded, 0, encoded.length);
    cursor.advance();
    return new DetachedMessage(
        remove(index),
        cursor.getEpoch(),
        cursor.getPreviousSequence(),
        cursor.getSequence(),
        encoded,
        getCallback(index),
        tags[index],
        deadlinesMillis[index],
        hasFlag(index, MAY_BE_APPLIED));
  }

  /** Frees the space of removed messages. Indexes change, but ordinals do not. */
  void compact() {
    WireWriter compacted = new WireWriter();
    int target = 0;
    for (int index = 0, start = 0; index < size; index++) {
      int end = endOffsets[index];
      if (isPending(index)) {
        endOffsets[target] = compacted.writeRaw(body.getArray(), start, end - start).getSize();
        ordinals[target] = ordinals[index];
        flags[target] = flags[index];
        tags[target] = tags[index];
        deadlinesMillis[target] = deadlinesMillis[index];
        sourcePartitions[target] = sourcePartitions[index];
        callbacks[target++] = callbacks[index];
      }
      start = end;
    }
    body = compacted;
    size = target;
    resizeArrays(Math.max(size, INITIAL_MESSAGE_CAPACITY));
  }

  /** Makes the body a frame of exactly the pending messages. */
  void prepareFrame() {
    if (pendingCount < size) {
      compact();
    }
    if (size > 0 && ordinals[size - 1] >= size) {
      Arrays.setAll(ordinals, index -> index);
    }
  }

  void clear() {
    Arrays.fill(sourcePartitions, 0, size, null);
    Arrays.fill(callbacks, 0, size, null);
    body.truncate(0);
    size = 0;
    needsEpoch = false;
    earliestDeadlineMillis = Long.MAX_VALUE;
  }

  private static boolean lacksEpoch(long epoch, long previousSequence) {
    return previousSequence <= Sources.NO_SEQUENCE && epoch == Sources.NO_EPOCH;
  }

  private int getStartOffset(int index) {
    return index == 0 ? 0 : endOffsets[index - 1];
  }

  private void resizeArrays(int capacity) {
    ordinals = Arrays.copyOf(ordinals, capacity);
    endOffsets = Arrays.copyOf(endOffsets, capacity);
    flags = Arrays.copyOf(flags, capacity);
    tags = Arrays.copyOf(tags, capacity);
    deadlinesMillis = Arrays.copyOf(deadlinesMillis, capacity);
    sourcePartitions = Arrays.copyOf(sourcePartitions, capacity);
    callbacks = Arrays.copyOf(callbacks, capacity);
  }
}
