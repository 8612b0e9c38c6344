package dev.pawl.sandbox.graph;

import org.jspecify.annotations.Nullable;

/**
 * The accesses from one base address that start from offset {@code low} to {@code high}, and end at
 * or before {@code end}.
 */
public final class Check {
  /** The largest value of a shadow byte. */
  public static final int MAX_BYTES = 255;

  /** Null for constant addresses. */
  final @Nullable Value base;

  public int low;
  public int high;
  public int end;

  /** How often one of the accesses was the first to touch its block, in the profile. */
  public long missCount;

  Check(@Nullable Value base, int low, int high, int end) {
    this.base = base;
    this.low = low;
    this.high = high;
    this.end = end;
  }

  boolean covers(Check other) {
    return base == other.base && other.low >= low && other.high <= high && other.end <= end;
  }

  /** Returns whether one shadow byte could cover both. */
  boolean isNear(Check other) {
    return base == other.base && Math.max(end, other.end) - Math.min(low, other.low) <= MAX_BYTES;
  }

  Check computeHull(Check other) {
    return new Check(
        base, Math.min(low, other.low), Math.max(high, other.high), Math.max(end, other.end));
  }

  @Nullable Check computeIntersection(Check other) {
    return base != other.base || low > other.high || other.low > high
        ? null
        : new Check(
            base, Math.max(low, other.low), Math.min(high, other.high), Math.min(end, other.end));
  }

  void add(Check other) {
    low = Math.min(low, other.low);
    high = Math.max(high, other.high);
    end = Math.max(end, other.end);
    missCount += other.missCount;
  }
}
