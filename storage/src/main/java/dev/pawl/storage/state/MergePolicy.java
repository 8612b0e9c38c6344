package dev.pawl.storage.state;

import dev.pawl.storage.Row;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/**
 * Chooses a group's next merge from the indexes alone, with no I/O. See journal/state-store.md.
 *
 * <p>The last row of a block is a sample in proportion to size, and the Bloom filters and range
 * tombstones of newer runs tell whether it is garbage. So overwrites, deletions and range deletions
 * are all estimated in the same way, and the estimate needs no state that a restart would lose.
 */
final class MergePolicy {
  static final int TARGET_RUN_COUNT = 8;

  private static final int MAX_SAMPLE_COUNT = 128;
  private static final long MIN_GARBAGE_BYTES = 32 << 10;

  /** A merge for space may write this many bytes for each byte that it frees. */
  private static final int LIVE_BYTES_PER_GARBAGE_BYTE = 2;

  private static final int LIVE_BYTES_PER_GARBAGE_BYTE_WHEN_FULL = 16;
  private static final int GARBAGE_BYTES_PER_LIVE_BYTE_OF_DROP = 8;

  /** Runs that are smaller count as this size, because their cost is that of a file. */
  private static final long MIN_RUN_BYTES = 16 << 10;

  /** Among windows of about equal skew, this exponent of the size favors the smaller one. */
  private static final double SIZE_EXPONENT = 0.1;

  private final List<Run> runs;
  private final long[] garbageBytes;
  private final long[] liveBytes;

  private MergePolicy(List<Run> runs) {
    this.runs = runs;
    garbageBytes = new long[runs.size()];
    liveBytes = new long[runs.size()];
    Arrays.setAll(garbageBytes, this::estimateGarbageBytes);
    Arrays.setAll(
        liveBytes, position -> runs.get(position).getSizeBytes() - garbageBytes[position]);
  }

  /** Returns the merge that {@code runs}, newest first, need now. */
  static Optional<Merge> chooseMerge(List<Run> runs) {
    MergePolicy policy = new MergePolicy(runs);
    if (runs.size() > TARGET_RUN_COUNT) {
      return policy.chooseWindow(2, Long.MAX_VALUE, policy::getSkew);
    }
    boolean hasExcessGarbage =
        sum(policy.garbageBytes, 0, runs.size()) >= MIN_GARBAGE_BYTES
            && policy.getNetCost(0, runs.size()) <= 0;
    if (!hasExcessGarbage) {
      return Optional.empty();
    }
    // Runs that are nearly all garbage go first. That may suffice until the others are, too.
    return policy
        .chooseWindow(1, Long.MAX_VALUE, policy::getNetCostOfDrop)
        .filter(it -> policy.getNetCostOfDrop(it.start(), it.end()) < -MIN_GARBAGE_BYTES)
        .or(() -> policy.chooseWindow(1, Long.MAX_VALUE, policy::getNetCost));
  }

  /** Returns the merge that leaves no deleted or overwritten row, and no tombstone. */
  static Merge createFullMerge(List<Run> runs) {
    return new Merge(runs, 0, runs.size(), sum(new MergePolicy(runs).liveBytes, 0, runs.size()));
  }

  /**
   * Returns a merge for a nearly full volume. Its output is at most {@code maxReclaimBytes} if it
   * frees space, and otherwise at most {@code maxBytes}.
   */
  static Optional<Merge> chooseMergeForSpace(List<Run> runs, long maxBytes, long maxReclaimBytes) {
    MergePolicy policy = new MergePolicy(runs);
    Optional<Merge> merge =
        policy
            .chooseWindow(1, maxReclaimBytes, policy::getNetCostWhenFull)
            .filter(it -> policy.getNetCostWhenFull(it.start(), it.end()) < -MIN_GARBAGE_BYTES);
    return merge.isEmpty() && runs.size() > TARGET_RUN_COUNT
        ? policy.chooseWindow(2, maxBytes, policy::getSkew)
        : merge;
  }

  /**
   * Returns the cheapest merge of {@code minRunCount} or more runs into at most {@code maxBytes}.
   */
  private Optional<Merge> chooseWindow(int minRunCount, long maxBytes, WindowCost cost) {
    Merge best = null;
    for (int start = 0; start < runs.size(); start++) {
      for (int end = runs.size(); end >= start + minRunCount; end--) {
        long outputBytes = sum(liveBytes, start, end);
        if (outputBytes <= maxBytes
            && (best == null
                || cost.compute(start, end) < cost.compute(best.start(), best.end()))) {
          best = new Merge(runs, start, end, outputBytes);
        }
      }
    }
    return Optional.ofNullable(best);
  }

  private double getNetCostOfDrop(int start, int end) {
    return (double)
        (GARBAGE_BYTES_PER_LIVE_BYTE_OF_DROP * sum(liveBytes, start, end)
            - sum(garbageBytes, start, end));
  }

  private double getNetCostWhenFull(int start, int end) {
    return (double) sum(liveBytes, start, end) / LIVE_BYTES_PER_GARBAGE_BYTE_WHEN_FULL
        - (double) sum(garbageBytes, start, end);
  }

  /** Returns the bytes that a merge would write, less what its freed bytes are worth. */
  private double getNetCost(int start, int end) {
    return (double)
        (sum(liveBytes, start, end) - LIVE_BYTES_PER_GARBAGE_BYTE * sum(garbageBytes, start, end));
  }

  /** Returns the largest input's share of the output: low for many runs of similar size. */
  private double getSkew(int start, int end) {
    double largestBytes = 0;
    double totalBytes = 0;
    for (int position = start; position < end; position++) {
      double sizeBytes = (double) Math.max(liveBytes[position], MIN_RUN_BYTES);
      largestBytes = Math.max(largestBytes, sizeBytes);
      totalBytes += sizeBytes;
    }
    return largestBytes / totalBytes * Math.pow(totalBytes, SIZE_EXPONENT);
  }

  private long estimateGarbageBytes(int position) {
    RunIndex index = runs.get(position).getIndex();
    if (index.getBlockCount() == 0) {
      return position == runs.size() - 1 ? runs.get(position).getSizeBytes() : 0;
    }
    Row row = new Row();
    List<Run> olderRuns = runs.subList(position + 1, runs.size());
    long dataBytes = index.getDataBytes();
    long garbageDataBytes = 0;
    long offset = 0;
    while (offset < dataBytes) {
      int block = index.findBlock(offset);
      long nextOffset =
          Math.clamp(
              offset + dataBytes / MAX_SAMPLE_COUNT, index.getBlockOffset(block + 1), dataBytes);
      index.viewLastRow(block, row);
      if (isProbablyHidden(row, position) || Merge.isObsoleteTombstone(row, olderRuns)) {
        garbageDataBytes += nextOffset - offset;
      }
      offset = nextOffset;
    }
    return Math.round(runs.get(position).getSizeBytes() * (garbageDataBytes / (double) dataBytes));
  }

  private boolean isProbablyHidden(Row row, int position) {
    int keyHash = row.hashKey();
    for (int newer = 0; newer < position; newer++) {
      RunIndex index = runs.get(newer).getIndex();
      if (index.mayContain(keyHash) || index.getDeletedRanges().findRange(row) != null) {
        return true;
      }
    }
    return false;
  }

  private static long sum(long[] values, int start, int end) {
    return Arrays.stream(values, start, end).sum();
  }

  private interface WindowCost {
    double compute(int start, int end);
  }
}
