package dev.pawl.engine.state;

import dev.pawl.engine.log.Slice;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The outputs, or the dead letters, that one stream has in {@link RecentEntries}. */
final class RecentQueue {
  /** A position in a queue. It is valid until the queue changes. */
  final class Cursor {
    private int blockIndex;
    private int entryIndex;

    private Cursor(long afterSequence) {
      long sequence = Math.max(afterSequence, removedSequence);
      for (int endIndex = blocks.size(); blockIndex < endIndex; ) {
        int middleIndex = (blockIndex + endIndex) >>> 1;
        if (blocks.get(middleIndex).getLastSequence() <= sequence) {
          blockIndex = middleIndex + 1;
        } else {
          endIndex = middleIndex;
        }
      }
      entryIndex = blockIndex < blocks.size() ? blocks.get(blockIndex).findIndexAfter(sequence) : 0;
    }

    /** Returns whether there is an entry here, with a sequence of at most {@code sequence}. */
    boolean hasEntryThrough(long sequence) {
      return blockIndex < blocks.size() && getSequence() <= sequence;
    }

    long getSequence() {
      return blocks.get(blockIndex).getSequence(entryIndex);
    }

    /** Returns the entry at this position, and moves to the next. */
    Retained readEntry() {
      RecentBlock block = blocks.get(blockIndex);
      Retained entry =
          new Retained(
              block.getSequence(entryIndex),
              streamId,
              isDeadLetter,
              block.viewBody(entryIndex),
              block.getModuleId(entryIndex));
      if (++entryIndex == block.getCount()) {
        blockIndex++;
        entryIndex = 0;
      }
      return entry;
    }
  }

  /** The memory of a queue and of its entries in the maps of {@link RecentEntries}. */
  private static final int QUEUE_BYTES = 160;

  private static final int MAX_BLOCK_COUNT = 256;
  private static final int MAX_BLOCK_BYTES = 32 << 10;

  final int streamId;
  final boolean isDeadLetter;

  /** Each has an entry that follows {@link #removedSequence}. */
  private final List<RecentBlock> blocks = new ArrayList<>(1);

  /** The entries up to this sequence are removed, although the first block may have some. */
  private long removedSequence;

  /** A flush has taken the blocks up to this sequence, and reads them on another thread. */
  private long collectedSequence;

  private long lastAppendedSequence;
  private int count;
  private long bodyBytes;
  private long uncollectedBlockBytes;

  RecentQueue(int streamId, boolean isDeadLetter) {
    this.streamId = streamId;
    this.isDeadLetter = isDeadLetter;
  }

  int getCount() {
    return count;
  }

  long getBodyBytes() {
    return bodyBytes;
  }

  /** Returns the memory that the next flush frees. */
  long getUncollectedBytes() {
    return uncollectedBlockBytes == 0 ? 0 : QUEUE_BYTES + uncollectedBlockBytes;
  }

  long getLastAppendedSequence() {
    return lastAppendedSequence;
  }

  void append(long sequence, int moduleId, Slice prefix, Slice suffix) {
    int sizeBytes = prefix.getLength() + suffix.getLength();
    lastAppendedSequence = sequence;
    bodyBytes += sizeBytes;
    count++;
    if (uncollectedBlockBytes == 0 || !blocks.getLast().canAppend(sizeBytes)) {
      addBlock(sizeBytes);
    }
    blocks.getLast().append(sequence, moduleId, prefix, suffix);
  }

  /** A block about doubles the queue, so a stream with few entries takes little memory. */
  private void addBlock(int firstBodyBytes) {
    int meanBytes = (int) Math.ceilDiv(bodyBytes, count);
    int maxCount = Math.clamp(MAX_BLOCK_BYTES / meanBytes, 1, Math.min(count, MAX_BLOCK_COUNT));
    int furtherBytes = (maxCount - 1) * meanBytes;
    blocks.add(new RecentBlock(maxCount, firstBodyBytes + furtherBytes + furtherBytes / 32));
    uncollectedBlockBytes += blocks.getLast().getMemoryBytes();
  }

  Cursor openCursor(long afterSequence) {
    return new Cursor(afterSequence);
  }

  /** Returns the sequence of the last entry up to {@code throughSequence}, or 0. */
  long findLastSequence(long throughSequence) {
    Cursor next = new Cursor(throughSequence);
    long sequence = 0;
    if (next.entryIndex > 0) {
      sequence = blocks.get(next.blockIndex).getSequence(next.entryIndex - 1);
    } else if (next.blockIndex > 0) {
      sequence = blocks.get(next.blockIndex - 1).getLastSequence();
    }
    return sequence > removedSequence ? sequence : 0;
  }

  void removeThrough(long sequence) {
    int emptiedCount = 0;
    for (RecentBlock block : blocks) {
      int startIndex = block.findIndexAfter(removedSequence);
      int endIndex = Math.max(startIndex, block.findIndexAfter(sequence));
      count -= endIndex - startIndex;
      bodyBytes -= block.getBodyBytes(startIndex, endIndex);
      if (endIndex < block.getCount()) {
        break;
      }
      releaseBlock(block);
      emptiedCount++;
    }
    blocks.subList(0, emptiedCount).clear();
    removedSequence = Math.max(removedSequence, Math.min(sequence, lastAppendedSequence));
  }

  /** Removes and returns the entry that has {@code sequence}, or returns null if there is none. */
  @Nullable Retained remove(long sequence) {
    Cursor cursor = new Cursor(sequence - 1);
    if (!cursor.hasEntryThrough(sequence)) {
      return null;
    }
    RecentBlock block = blocks.get(cursor.blockIndex);
    int blockIndex = cursor.blockIndex;
    int entryIndex = cursor.entryIndex;
    Retained entry = cursor.readEntry();
    if (block.getCount() - block.findIndexAfter(removedSequence) == 1) {
      releaseBlock(blocks.remove(blockIndex));
    } else if (blockIndex == 0 && entryIndex == block.findIndexAfter(removedSequence)) {
      removedSequence = sequence; // Removals in order copy no block.
    } else {
      blocks.set(blockIndex, block.copyWithout(entryIndex));
    }
    count--;
    bodyBytes -= entry.bodyBytes;
    return entry;
  }

  private void releaseBlock(RecentBlock block) {
    if (block.getLastSequence() > collectedSequence) {
      uncollectedBlockBytes -= block.getMemoryBytes();
    }
  }

  /** Returns a cursor over the present entries, which no later change of this queue affects. */
  Cursor collect() {
    collectedSequence = lastAppendedSequence;
    uncollectedBlockBytes = 0;
    RecentQueue snapshot = new RecentQueue(streamId, isDeadLetter);
    snapshot.blocks.addAll(blocks);
    return snapshot.openCursor(removedSequence);
  }
}
