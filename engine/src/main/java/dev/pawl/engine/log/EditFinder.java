package dev.pawl.engine.log;

import dev.pawl.protocol.values.Limits;
import dev.pawl.protocol.wire.Bytes;
import dev.pawl.protocol.wire.WireReader;
import dev.pawl.protocol.wire.WireWriter;
import java.util.Arrays;

/**
 * Finds an {@link EditDelta} in linear time. After each difference it looks for the next long
 * match: at the same shift, or through a hash table of samples of the old state. Replay accepts any
 * edits with the right result, so this search may change. One thread reuses it.
 */
public final class EditFinder {
  /** The length of a sample, and the distance between two. */
  private static final int SAMPLE_BYTES = 16;

  private static final int MIN_MATCH_BYTES = 24;

  private final WireWriter edits = new WireWriter();
  private final Slice removed = new Slice();
  private final Slice added = new Slice();

  /** By hash: the offset of the first sample of the old state that has it, or 0. */
  private final char[] sampleOffsets = new char[2 * Limits.MAX_STATE_BYTES / SAMPLE_BYTES];

  private byte[] older = Bytes.EMPTY;
  private byte[] newer = Bytes.EMPTY;
  private int oldStart;
  private int oldSize;
  private int newSize;
  private int slotMask;

  // The ends of the last match.
  private int oldOffset;
  private int newOffset;
  private int matchLength;

  /**
   * Consumes the XOR delta of {@code oldState}. If edits take at most {@code maxBytes}, it writes
   * them to {@code target} and returns true.
   */
  boolean tryConvert(WireReader delta, Slice oldState, int maxBytes, WireWriter target) {
    older = oldState.getArray();
    oldStart = oldState.getOffset();
    oldSize = oldState.getLength();
    newSize = Delta.readNewSize(delta, oldSize);
    if (newer.length < newSize) {
      newer = new byte[Math.min(2 * newSize, Limits.MAX_STATE_BYTES)];
    }
    System.arraycopy(older, oldStart, newer, 0, Math.min(oldSize, newSize));
    Arrays.fill(newer, Math.min(oldSize, newSize), newSize, (byte) 0);
    Delta.applyRuns(delta, newer, 0, newSize);
    indexSamples();
    boolean isSmall = findEdits(maxBytes);
    older = Bytes.EMPTY;
    removed.clear();
    if (isSmall) {
      EditDelta.writeHeader(target, oldSize, newSize, edits.getSize());
      target.writeRaw(edits.getArray(), 0, edits.getSize()).writeByte(0);
    }
    return isSmall;
  }

  private void indexSamples() {
    int sampleCount = oldSize / SAMPLE_BYTES;
    slotMask = Math.min(4 * Integer.highestOneBit(sampleCount | 1), sampleOffsets.length) - 1;
    Arrays.fill(sampleOffsets, 0, slotMask + 1, (char) 0);
    for (int offset = (sampleCount - 1) * SAMPLE_BYTES; offset > 0; offset -= SAMPLE_BYTES) {
      sampleOffsets[getSlot(older, oldStart + offset)] = (char) offset;
    }
  }

  private int getSlot(byte[] array, int offset) {
    long mixed = Bytes.getLong(array, offset) * 0x9e3779b97f4a7c15L;
    mixed = (mixed ^ Bytes.getLong(array, offset + Long.BYTES)) * 0xc2b2ae3d27d4eb4fL;
    return (int) (mixed >>> 48) & slotMask;
  }

  private boolean findEdits(int maxBytes) {
    edits.truncate(0);
    oldOffset = newOffset = matchLength = countEqualBytes(0, 0);
    do {
      int keptLength = matchLength;
      int removedStart = oldOffset;
      int addedStart = newOffset;
      findNextMatch(maxBytes - edits.getSize());
      removed.wrap(older, oldStart + removedStart, oldOffset - matchLength - removedStart);
      added.wrap(newer, addedStart, newOffset - matchLength - addedStart);
      if (edits.getSize() + Math.max(removed.getLength(), added.getLength()) > maxBytes) {
        return false;
      }
      EditDelta.writeEdit(edits, keptLength, removed, added);
    } while (oldOffset < oldSize || newOffset < newSize);
    return true;
  }

  /**
   * Moves past the next match, or else past the two states' common suffix. A match that is long
   * enough covers a sample, so one of any {@link #SAMPLE_BYTES} consecutive probes in it finds it.
   */
  private void findNextMatch(int maxSkippedBytes) {
    int lastOffset = Math.min(newSize - SAMPLE_BYTES, newOffset + maxSkippedBytes);
    for (int start = newOffset; start <= lastOffset; ) {
      if (tryMatch(oldOffset + start - newOffset, start)) {
        return;
      }
      int end = Math.min(start + SAMPLE_BYTES, lastOffset + 1);
      for (int probe = start; probe < end; probe++) {
        if (tryMatch(sampleOffsets[getSlot(newer, probe)], probe)) {
          return;
        }
      }
      // The gaps grow, so that a state that is all new takes few probes.
      start = end + (end - newOffset) / 4 / SAMPLE_BYTES * SAMPLE_BYTES;
    }
    matchLength = countEqualBytesBefore(oldSize, newSize);
    oldOffset = oldSize;
    newOffset = newSize;
  }

  private boolean tryMatch(int oldProbe, int newProbe) {
    if (oldProbe < oldOffset
        || oldProbe > oldSize - Long.BYTES
        || Bytes.getLong(older, oldStart + oldProbe) != Bytes.getLong(newer, newProbe)) {
      return false;
    }
    int forwardLength = countEqualBytes(oldProbe, newProbe);
    int length = forwardLength + countEqualBytesBefore(oldProbe, newProbe);
    // A short match at a distant shift is usually a field's name in another element.
    int shift = Math.abs(oldProbe - oldOffset - (newProbe - newOffset));
    if (length < MIN_MATCH_BYTES + shift) {
      return false;
    }
    oldOffset = oldProbe + forwardLength;
    newOffset = newProbe + forwardLength;
    matchLength = length;
    return true;
  }

  private int countEqualBytes(int oldIndex, int newIndex) {
    int count =
        Arrays.mismatch(older, oldStart + oldIndex, oldStart + oldSize, newer, newIndex, newSize);
    return count < 0 ? newSize - newIndex : count;
  }

  /** Counts back to the last match at most. */
  private int countEqualBytesBefore(int oldIndex, int newIndex) {
    int maxCount = Math.min(oldIndex - oldOffset, newIndex - newOffset);
    int count = 0;
    while (count < maxCount
        && older[oldStart + oldIndex - count - 1] == newer[newIndex - count - 1]) {
      count++;
    }
    return count;
  }
}
