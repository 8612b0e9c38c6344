package dev.pawl.engine.guest;

import dev.pawl.engine.log.Delta;
import dev.pawl.engine.log.DeltaRuns;
import dev.pawl.engine.log.Slice;
import dev.pawl.protocol.wire.Bytes;
import dev.pawl.protocol.wire.WireWriter;
import java.util.Arrays;

/**
 * A callback's changes to a byte range, kept as their XOR with it. A write computes its part of the
 * {@link Delta} at once and copies nothing else, so a small change to a large state is cheap. The
 * range stays intact until the delta is applied, so a trap or a suspension has nothing to undo.
 */
final class StagedBytes {
  /** The bytes that one element of {@link #writtenWords} covers. */
  private static final int GROUP_BYTES = Long.SIZE * Long.BYTES;

  /** A longer write is first compared with the base, which takes a tenth of the time of an XOR. */
  private static final int MIN_COMPARED_BYTES = 256;

  /** What follows an isolated difference is staged up to this length without a comparison. */
  private static final int MIN_CHUNK_BYTES = 64;

  private final Slice base;

  /** The XOR of the base and the current bytes, both padded with zeros. */
  private final byte[] difference;

  /** A bit for each 8-byte word of {@link #difference} that may not be zero. */
  private final long[] writtenWords;

  private int firstGroup;
  private int endGroup;
  private int size;

  /** The owner points {@code base} at each callback's range, and then calls {@link #reset}. */
  StagedBytes(Slice base, int capacity) {
    this.base = base;
    difference = new byte[capacity + Long.BYTES]; // A last word of zeros ends every run.
    writtenWords = new long[Math.ceilDiv(capacity, GROUP_BYTES)];
    firstGroup = writtenWords.length;
  }

  /** Discards all changes. */
  void reset() {
    if (isWritten()) {
      clearWords();
    }
    size = base.getLength();
  }

  private void clearWords() {
    for (int group = firstGroup; group < endGroup; group++) {
      if (writtenWords[group] == -1) {
        Arrays.fill(difference, group * GROUP_BYTES, (group + 1) * GROUP_BYTES, (byte) 0);
      } else {
        for (long words = writtenWords[group]; words != 0; words &= words - 1) {
          Bytes.putLong(difference, getFirstOffset(group, words), 0);
        }
      }
      writtenWords[group] = 0;
    }
    firstGroup = writtenWords.length;
    endGroup = 0;
  }

  int getSize() {
    return size;
  }

  boolean isWritten() {
    return endGroup > 0;
  }

  /** Changes the size. Added bytes are zero. */
  void resize(int newSize) {
    if (newSize < size) {
      int baseLength = getBaseLength(newSize, size - newSize);
      if (baseLength > 0) {
        System.arraycopy(
            base.getArray(), base.getOffset() + newSize, difference, newSize, baseLength);
        markWritten(newSize, baseLength);
      }
      Arrays.fill(difference, newSize + baseLength, size, (byte) 0);
    }
    size = newSize;
  }

  void read(int offset, byte[] target, int targetOffset, int length) {
    int baseOffset = base.getOffset() + offset;
    if (endGroup == 0 && offset + length <= base.getLength()) {
      System.arraycopy(base.getArray(), baseOffset, target, targetOffset, length);
    } else {
      xorWithBase(offset, difference, offset, target, targetOffset, length);
    }
  }

  void write(int offset, byte[] source, int sourceOffset, int length) {
    int comparedLength = length < MIN_COMPARED_BYTES ? 0 : getBaseLength(offset, length);
    if (comparedLength > 0) {
      stageDifferences(offset, source, sourceOffset, comparedLength);
    }
    if (comparedLength < length) {
      stage(
          offset + comparedLength, source, sourceOffset + comparedLength, length - comparedLength);
    }
  }

  /** Like {@link #stage}, but skips what equals the base: most of a state that is encoded again. */
  private void stageDifferences(int offset, byte[] source, int sourceOffset, int length) {
    int writtenStart = Math.max(offset, firstGroup * GROUP_BYTES);
    int writtenEnd = Math.min(offset + length, endGroup * GROUP_BYTES);
    if (writtenStart < writtenEnd) {
      Arrays.fill(difference, writtenStart, writtenEnd, (byte) 0);
    }
    int baseOffset = base.getOffset() + offset;
    int chunkBytes = MIN_CHUNK_BYTES;
    for (int index = 0; index < length; index += chunkBytes) {
      int equalBytes =
          Arrays.mismatch(
              base.getArray(),
              baseOffset + index,
              baseOffset + length,
              source,
              sourceOffset + index,
              sourceOffset + length);
      if (equalBytes < 0) {
        return;
      }
      index += equalBytes;
      // Chunks grow while the differences are dense, so that those take few comparisons.
      chunkBytes = equalBytes < MIN_CHUNK_BYTES ? 2 * chunkBytes : MIN_CHUNK_BYTES;
      stage(offset + index, source, sourceOffset + index, Math.min(chunkBytes, length - index));
    }
  }

  private void stage(int offset, byte[] source, int sourceOffset, int length) {
    xorWithBase(offset, source, sourceOffset, difference, offset, length);
    markWritten(offset, length);
  }

  private void xorWithBase(
      int offset, byte[] source, int sourceOffset, byte[] target, int targetOffset, int length) {
    int baseLength = getBaseLength(offset, length);
    Delta.xorBytes(
        base.getArray(),
        base.getOffset() + offset,
        source,
        sourceOffset,
        target,
        targetOffset,
        baseLength);
    if (baseLength < length) {
      System.arraycopy(
          source,
          sourceOffset + baseLength,
          target,
          targetOffset + baseLength,
          length - baseLength);
    }
  }

  /** Returns how many bytes of a range the base has. */
  private int getBaseLength(int offset, int length) {
    return Math.max(0, Math.min(length, base.getLength() - offset));
  }

  private void markWritten(int offset, int length) {
    int firstWord = offset / Long.BYTES;
    int lastWord = (offset + length - 1) / Long.BYTES;
    int group = firstWord / Long.SIZE;
    firstGroup = Math.min(firstGroup, group);
    long words = -1L << firstWord;
    for (; group < lastWord / Long.SIZE; group++, words = -1) {
      writtenWords[group] |= words;
    }
    writtenWords[group] |= words & (-1L >>> ~lastWord);
    endGroup = Math.max(endGroup, group + 1);
  }

  /**
   * Writes the changes as a {@link Delta}: a run for each sequence of changed words, less the
   * unchanged bytes at its two ends. Replay compares deltas, so this form must not change.
   *
   * @return whether any byte has changed
   */
  boolean writeDelta(WireWriter writer, DeltaRuns runs) {
    Delta.writeSizes(writer, base.getLength(), size);
    boolean hasRuns = isWritten() && writeRuns(writer, runs);
    writer.writeByte(0);
    return hasRuns;
  }

  private boolean writeRuns(WireWriter writer, DeltaRuns runs) {
    int lastRunEnd = 0;
    for (int group = firstGroup; group < endGroup; group++) {
      for (long words = writtenWords[group];
          words != 0 && lastRunEnd < (group + 1) * GROUP_BYTES;
          words &= words - 1) {
        int offset = getFirstOffset(group, words);
        if (offset >= lastRunEnd && getWord(offset) != 0) {
          lastRunEnd = writeRun(writer, runs, offset, lastRunEnd);
        }
      }
    }
    return lastRunEnd > 0;
  }

  /** Writes the run that starts in the word at {@code wordOffset}, and returns its end. */
  private int writeRun(WireWriter writer, DeltaRuns runs, int wordOffset, int lastRunEnd) {
    int start = wordOffset + Long.numberOfTrailingZeros(getWord(wordOffset)) / Byte.SIZE;
    int end = wordOffset + Long.BYTES;
    while (getWord(end) != 0) {
      end += Long.BYTES;
    }
    end -= Long.numberOfLeadingZeros(getWord(end - Long.BYTES)) / Byte.SIZE;
    writer.writeVarint(end - start).writeVarint(start - lastRunEnd);
    runs.addRun(start, end - start, writer.getSize());
    writer.writeRaw(difference, start, end - start);
    return end;
  }

  private long getWord(int offset) {
    return Bytes.getLong(difference, offset);
  }

  /** Returns the offset of the first of a group's {@code words}. */
  private static int getFirstOffset(int group, long words) {
    return group * GROUP_BYTES + Long.numberOfTrailingZeros(words) * Long.BYTES;
  }
}
