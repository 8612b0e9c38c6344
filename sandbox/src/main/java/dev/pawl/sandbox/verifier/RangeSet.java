package dev.pawl.sandbox.verifier;

import java.util.Arrays;

/** The displacements from one value at which linear memory is known to be accessible. Immutable. */
final class RangeSet {
  static final RangeSet EMPTY = new RangeSet(new int[0]);

  /** Memory becomes accessible in blocks of 512 bytes, so no other block fits in such a gap. */
  private static final int MAX_GAP = 256;

  /** Each range's start and exclusive end, ascending, with gaps of more than {@link #MAX_GAP}. */
  private final int[] bounds;

  private RangeSet(int[] bounds) {
    this.bounds = bounds;
  }

  boolean contains(int start, int end) {
    int index = countBoundsUpTo(start);
    return index % 2 == 1 && end <= bounds[index];
  }

  RangeSet add(int start, int end, WorkLimit workLimit) {
    if (start == end || contains(start, end)) {
      return this;
    }
    workLimit.spend(bounds.length);
    int keptBefore = countBoundsUpTo(start - MAX_GAP - 1) / 2 * 2;
    int keptFrom = (countBoundsUpTo(end + MAX_GAP) + 1) / 2 * 2;
    boolean isMerged = keptBefore < keptFrom;
    int[] result = Arrays.copyOf(bounds, keptBefore + 2 + bounds.length - keptFrom);
    result[keptBefore] = isMerged ? Math.min(start, bounds[keptBefore]) : start;
    result[keptBefore + 1] = isMerged ? Math.max(end, bounds[keptFrom - 1]) : end;
    System.arraycopy(bounds, keptFrom, result, keptBefore + 2, bounds.length - keptFrom);
    return new RangeSet(result);
  }

  /** Returns the intersection, which is this object if it is equal to it. */
  RangeSet intersect(RangeSet other, WorkLimit workLimit) {
    if (this == other || this == EMPTY) {
      return this;
    }
    workLimit.spend(bounds.length + other.bounds.length);
    if (Arrays.equals(bounds, other.bounds)) {
      return this;
    }
    int[] result = new int[bounds.length + other.bounds.length];
    int length = 0;
    for (int i = 0, j = 0; i < bounds.length && j < other.bounds.length; ) {
      int start = Math.max(bounds[i], other.bounds[j]);
      int end = Math.min(bounds[i + 1], other.bounds[j + 1]);
      if (start < end) {
        result[length++] = start;
        result[length++] = end;
      }
      if (bounds[i + 1] == end) {
        i += 2;
      } else {
        j += 2;
      }
    }
    if (Arrays.equals(result, 0, length, bounds, 0, bounds.length)) {
      return this;
    }
    return length == 0 ? EMPTY : new RangeSet(Arrays.copyOf(result, length));
  }

  private int countBoundsUpTo(int displacement) {
    int index = Arrays.binarySearch(bounds, displacement);
    return index >= 0 ? index + 1 : -index - 1;
  }
}
