package dev.pawl.engine.state;

import dev.pawl.engine.log.Slice;
import java.util.Arrays;

/**
 * Entries of a {@link RecentQueue}, in arrays that hold no references. An entry is never
 * overwritten, so a view of its body stays valid, on any thread.
 */
final class RecentBlock {
  /** The memory of a block and of its arrays' headers. */
  private static final int FIXED_BYTES = 104;

  /** An entry's fields here, and its rows' keys during a flush. */
  private static final int SLOT_BYTES = 48;

  private final byte[] bodies;
  private final long[] sequences;
  private final int[] moduleIds;

  /** The offset of each body, and the end of the last one. */
  private final int[] offsets;

  private int count;

  RecentBlock(int maxCount, int maxBodyBytes) {
    bodies = new byte[maxBodyBytes];
    sequences = new long[maxCount];
    moduleIds = new int[maxCount];
    offsets = new int[maxCount + 1];
  }

  int getMemoryBytes() {
    return FIXED_BYTES + bodies.length + SLOT_BYTES * sequences.length;
  }

  boolean canAppend(int bodyBytes) {
    return count < sequences.length && bodyBytes <= bodies.length - offsets[count];
  }

  /** Appends an entry whose body is {@code prefix} followed by {@code suffix}. */
  void append(long sequence, int moduleId, Slice prefix, Slice suffix) {
    int offset = offsets[count];
    System.arraycopy(prefix.getArray(), prefix.getOffset(), bodies, offset, prefix.getLength());
    offset += prefix.getLength();
    System.arraycopy(suffix.getArray(), suffix.getOffset(), bodies, offset, suffix.getLength());
    sequences[count] = sequence;
    moduleIds[count] = moduleId;
    offsets[++count] = offset + suffix.getLength();
  }

  /** Returns a block of the same capacity that lacks the entry at {@code removedIndex}. */
  RecentBlock copyWithout(int removedIndex) {
    RecentBlock copy = new RecentBlock(sequences.length, bodies.length);
    for (int index = 0; index < count; index++) {
      if (index != removedIndex) {
        copy.append(sequences[index], moduleIds[index], viewBody(index), new Slice());
      }
    }
    return copy;
  }

  int getCount() {
    return count;
  }

  long getSequence(int index) {
    return sequences[index];
  }

  long getLastSequence() {
    return sequences[count - 1];
  }

  int getModuleId(int index) {
    return moduleIds[index];
  }

  Slice viewBody(int index) {
    return new Slice().wrap(bodies, offsets[index], getBodyBytes(index, index + 1));
  }

  int getBodyBytes(int startIndex, int endIndex) {
    return offsets[endIndex] - offsets[startIndex];
  }

  /** Returns the index of the first entry that follows {@code sequence}, or the count. */
  int findIndexAfter(long sequence) {
    int index = Arrays.binarySearch(sequences, 0, count, sequence);
    return index >= 0 ? index + 1 : ~index;
  }
}
