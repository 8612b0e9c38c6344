package dev.pawl.engine.state.sources;

import dev.pawl.protocol.values.Limits;
import dev.pawl.protocol.wire.Bytes;
import dev.pawl.protocol.wire.WireReader;
import dev.pawl.protocol.wire.WireWriter;

/**
 * The applied sequences of one key, as a bounded list of ranges. Mutable, for reuse.
 *
 * <p>No sequence outside the ranges has been applied. All sequences of an <em>exact</em> range have
 * been, and of an inexact one at least the first and the last. One range too many merges the two
 * that are closest into an inexact one. The upper half of the ranges and the latest one are exempt,
 * since retries are of recent messages, and a large gap stays open for a backlog.
 *
 * <pre>
 * range: | first sequence, less the end of the range before it | 2 * (last - first) + is inexact |
 * </pre>
 */
public final class SequenceRanges {
  /** What the ranges tell about a sequence. */
  public enum Status {
    UNAPPLIED,
    APPLIED,
    UNDECIDABLE
  }

  private static final int MAX_COUNT = Limits.MAX_SEQUENCE_RANGES_PER_KEY;

  private final long[] firstSequences = new long[MAX_COUNT + 1];
  private final long[] lastSequences = new long[MAX_COUNT + 1];
  private final boolean[] isInexact = new boolean[MAX_COUNT + 1];
  private final WireReader reader = new WireReader(Bytes.EMPTY);
  private int count;

  /** Replaces the ranges with those of an encoded byte range. */
  public SequenceRanges decode(byte[] array, int start, int end) {
    reader.wrap(array, start, end);
    long nextSequence = 0;
    for (count = 0; reader.hasRemaining(); count++) {
      firstSequences[count] = nextSequence + reader.readVarint();
      long lengthAndFlag = reader.readVarint();
      lastSequences[count] = firstSequences[count] + (lengthAndFlag >>> 1);
      isInexact[count] = (lengthAndFlag & 1) != 0;
      nextSequence = lastSequences[count] + 1;
    }
    return this;
  }

  public void encode(WireWriter writer) {
    long nextSequence = 0;
    for (int index = 0; index < count; index++) {
      writer.writeVarint(firstSequences[index] - nextSequence);
      writer.writeVarint(
          (lastSequences[index] - firstSequences[index]) << 1 | (isInexact[index] ? 1 : 0));
      nextSequence = lastSequences[index] + 1;
    }
  }

  public Status getStatus(long sequence) {
    int index = findInsertionIndex(sequence) - 1;
    if (index < 0 || sequence > lastSequences[index]) {
      return Status.UNAPPLIED;
    }
    boolean isBound = sequence == firstSequences[index] || sequence == lastSequences[index];
    return isInexact[index] && !isBound ? Status.UNDECIDABLE : Status.APPLIED;
  }

  /** Returns -1 if there is no range. */
  long getHighestSequence() {
    return count == 0 ? -1 : lastSequences[count - 1];
  }

  /** Adds a sequence whose status is {@link Status#UNAPPLIED}. */
  public void add(long sequence) {
    int index = findInsertionIndex(sequence);
    if (sequence < 0 || (index > 0 && sequence <= lastSequences[index - 1])) {
      throw new IllegalStateException("sequence " + sequence + " is negative or within a range");
    }
    boolean extendsLower =
        index > 0 && !isInexact[index - 1] && lastSequences[index - 1] == sequence - 1;
    boolean extendsUpper =
        index < count && !isInexact[index] && firstSequences[index] - 1 == sequence;
    if (extendsLower && extendsUpper) {
      mergeWithNext(index - 1);
    } else if (extendsLower) {
      lastSequences[index - 1] = sequence;
    } else if (extendsUpper) {
      firstSequences[index] = sequence;
    } else {
      moveRanges(index, index + 1);
      firstSequences[index] = lastSequences[index] = sequence;
      isInexact[index] = false;
      if (count > MAX_COUNT) {
        mergeClosestRanges(index);
      }
    }
  }

  /** Returns the index of the first range that starts above {@code sequence}. */
  private int findInsertionIndex(long sequence) {
    int index = count;
    while (index > 0 && firstSequences[index - 1] > sequence) {
      index--;
    }
    return index;
  }

  private void mergeClosestRanges(int latestIndex) {
    int closestIndex = -1;
    for (int index = 0; index + 1 < count - MAX_COUNT / 2; index++) {
      if (index != latestIndex
          && index + 1 != latestIndex
          && (closestIndex < 0 || getGapAfter(index) < getGapAfter(closestIndex))) {
        closestIndex = index;
      }
    }
    mergeWithNext(closestIndex);
    isInexact[closestIndex] = true;
  }

  private long getGapAfter(int index) {
    return firstSequences[index + 1] - lastSequences[index];
  }

  private void mergeWithNext(int index) {
    lastSequences[index] = lastSequences[index + 1];
    moveRanges(index + 2, index + 1);
  }

  /** Moves the ranges from {@code sourceIndex} on to {@code targetIndex}. */
  private void moveRanges(int sourceIndex, int targetIndex) {
    int movedCount = count - sourceIndex;
    System.arraycopy(firstSequences, sourceIndex, firstSequences, targetIndex, movedCount);
    System.arraycopy(lastSequences, sourceIndex, lastSequences, targetIndex, movedCount);
    System.arraycopy(isInexact, sourceIndex, isInexact, targetIndex, movedCount);
    count = targetIndex + movedCount;
  }
}
