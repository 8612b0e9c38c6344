package dev.pawl.engine.guest;

import dev.pawl.engine.log.Delta;
import dev.pawl.engine.log.Slice;
import dev.pawl.protocol.Bytes;
import dev.pawl.protocol.WireWriter;
import java.util.Arrays;
import java.util.BitSet;

/**
 * A copy-on-write view of a byte range. Only the blocks that a callback touches are copied and
 * compared, so a small change to a large state is cheap, and a trap leaves the original intact.
 */
final class StagedBytes {
  private static final int BLOCK_BYTES = 64;

  private final byte[] staged;
  private final byte[] original;
  private final BitSet stagedBlocks;
  private Slice base = new Slice();
  private int size;

  StagedBytes(int capacity) {
    staged = new byte[capacity];
    original = new byte[capacity];
    stagedBlocks = new BitSet(capacity / BLOCK_BYTES);
  }

  /** Discards all changes, and starts again from {@code newBase}. */
  void reset(Slice newBase) {
    base = newBase;
    size = newBase.getLength();
    stagedBlocks.clear();
  }

  int getSize() {
    return size;
  }

  /** Changes the size. Added bytes are zero. */
  void resize(int newSize) {
    int start = Math.min(size, newSize);
    int end = Math.max(size, newSize);
    Arrays.fill(stage(start, end - start), start, end, (byte) 0);
    size = newSize;
  }

  void read(int offset, byte[] destination, int destinationOffset, int length) {
    if (stagedBlocks.isEmpty()) {
      System.arraycopy(
          base.getArray(), base.getOffset() + offset, destination, destinationOffset, length);
    } else {
      System.arraycopy(stage(offset, length), offset, destination, destinationOffset, length);
    }
  }

  /** Returns an array in which the given range holds the current bytes, and may be changed. */
  byte[] stage(int offset, int length) {
    int endBlock = length == 0 ? 0 : Math.ceilDiv(offset + length, BLOCK_BYTES);
    int block = stagedBlocks.nextClearBit(offset / BLOCK_BYTES);
    while (block < endBlock) {
      int nextStaged = stagedBlocks.nextSetBit(block);
      int runEnd = nextStaged < 0 ? endBlock : Math.min(nextStaged, endBlock);
      copyFromBase(block * BLOCK_BYTES, runEnd * BLOCK_BYTES);
      stagedBlocks.set(block, runEnd);
      block = stagedBlocks.nextClearBit(runEnd);
    }
    return staged;
  }

  private void copyFromBase(int start, int end) {
    int baseEnd = Math.clamp(base.getLength(), start, end);
    if (start < baseEnd) {
      System.arraycopy(base.getArray(), base.getOffset() + start, original, start, baseEnd - start);
    }
    Arrays.fill(original, baseEnd, end, (byte) 0);
    System.arraycopy(original, start, staged, start, end - start);
  }

  /** Writes the changes as a {@link Delta}. */
  void writeDelta(WireWriter writer) {
    Delta.writeSizes(writer, base.getLength(), size);
    int lastRunEnd = 0;
    int block = stagedBlocks.nextSetBit(0);
    while (block >= 0) {
      int endBlock = stagedBlocks.nextClearBit(block);
      lastRunEnd = writeRuns(writer, block * BLOCK_BYTES, endBlock * BLOCK_BYTES, lastRunEnd);
      block = stagedBlocks.nextSetBit(endBlock);
    }
    writer.writeVarint(0);
  }

  /** Writes a run for each sequence of changed words, less the unchanged bytes at its two ends. */
  private int writeRuns(WireWriter writer, int start, int end, int previousRunEnd) {
    int lastRunEnd = previousRunEnd;
    for (int word = start; word < end; word += Long.BYTES) {
      if (getDifference(word) == 0) {
        continue;
      }
      int runStart = word + Long.numberOfTrailingZeros(getDifference(word)) / Byte.SIZE;
      while (word + Long.BYTES < end && getDifference(word + Long.BYTES) != 0) {
        word += Long.BYTES;
      }
      int runEnd = word + Long.BYTES - Long.numberOfLeadingZeros(getDifference(word)) / Byte.SIZE;
      writer.writeVarint(runEnd - runStart).writeVarint(runStart - lastRunEnd);
      int position = runStart;
      for (; position + Long.BYTES <= runEnd; position += Long.BYTES) {
        writer.writeLong(getDifference(position));
      }
      for (; position < runEnd; position++) {
        writer.writeByte(original[position] ^ staged[position]);
      }
      lastRunEnd = runEnd;
    }
    return lastRunEnd;
  }

  private long getDifference(int offset) {
    return Bytes.getLong(original, offset) ^ Bytes.getLong(staged, offset);
  }
}
