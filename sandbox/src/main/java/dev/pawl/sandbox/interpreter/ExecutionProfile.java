package dev.pawl.sandbox.interpreter;

import java.util.Arrays;

/**
 * How often the interpreter has executed each <em>run</em> of a module's code: consecutive words up
 * to a taken jump, a call, a return or a first touch of memory. Immutable.
 */
public final class ExecutionProfile {
  public static final ExecutionProfile EMPTY = new ExecutionProfile(new long[0], 0);

  /** Runs beyond this are dropped, so their code counts as never executed. */
  static final int MAX_RUN_COUNT = 1 << 17;

  static final int MAX_RUN_WORDS = (1 << 14) - 1;
  private static final int COUNT_BITS = 24;
  private static final int START_SHIFT = COUNT_BITS + 14;
  private static final long MAX_COUNT = (1 << COUNT_BITS) - 1;

  /** The counts of each word of one function. */
  public static final class Counts {
    private final int startPc;
    private final long[] runCounts;
    private final long[] exitCounts;

    private Counts(int startPc, int endPc) {
      this.startPc = startPc;
      runCounts = new long[endPc - startPc + 1];
      exitCounts = new long[runCounts.length];
    }

    public int getRunCount(int pc) {
      return (int) Math.min(runCounts[pc - startPc], Integer.MAX_VALUE);
    }

    /** Returns how often the word ended a run. */
    public int getExitCount(int pc) {
      return (int) Math.min(exitCounts[pc - startPc], Integer.MAX_VALUE);
    }
  }

  /** Each has a run's start, length and count. Ascending. */
  private final long[] runs;

  private final int callbackCount;

  ExecutionProfile(long[] runs, int callbackCount) {
    this.runs = runs;
    this.callbackCount = callbackCount;
  }

  static long encodeRun(int startPc, int wordCount) {
    return (long) startPc << START_SHIFT | (long) wordCount << COUNT_BITS;
  }

  static boolean isSameRun(long left, long right) {
    return (left ^ right) >>> COUNT_BITS == 0;
  }

  static long hashRun(long run) {
    return ((run >>> COUNT_BITS) * 0x9E3779B97F4A7C15L) >>> 40;
  }

  static long addCount(long run, long count) {
    return run + Math.min(count, MAX_COUNT - (run & MAX_COUNT));
  }

  public int getCallbackCount() {
    return callbackCount;
  }

  public long getSizeBytes() {
    return (long) Long.BYTES * runs.length;
  }

  /** Returns the sum of this profile and {@code other}. */
  public ExecutionProfile merge(ExecutionProfile other) {
    long[] merged = new long[runs.length + other.runs.length];
    int remainingNewCount = MAX_RUN_COUNT - runs.length;
    int size = 0;
    int index = 0;
    for (long run : other.runs) {
      while (index < runs.length && (runs[index] < run || isSameRun(runs[index], run))) {
        merged[size++] = runs[index++];
      }
      if (size > 0 && isSameRun(merged[size - 1], run)) {
        merged[size - 1] = addCount(merged[size - 1], run & MAX_COUNT);
      } else if (remainingNewCount-- > 0) {
        merged[size++] = run;
      }
    }
    System.arraycopy(runs, index, merged, size, runs.length - index);
    return new ExecutionProfile(
        Arrays.copyOf(merged, size + runs.length - index), callbackCount + other.callbackCount);
  }

  /** Returns the number of distinct words that have run. */
  public int countExecutedWords() {
    int wordCount = 0;
    int coveredPc = 0;
    for (long run : runs) {
      wordCount += Math.max(0, getEnd(run) - Math.max(coveredPc, getStart(run)));
      coveredPc = Math.max(coveredPc, getEnd(run));
    }
    return wordCount;
  }

  public boolean hasRunIn(int startPc, int endPc) {
    int index = findFirstRun(startPc);
    return index < runs.length && getStart(runs[index]) < endPc;
  }

  /** Returns the counts of the function from {@code startPc} up to {@code endPc}. */
  public Counts expandCounts(int startPc, int endPc) {
    Counts counts = new Counts(startPc, endPc);
    int endIndex = findFirstRun(endPc);
    for (int index = findFirstRun(startPc); index < endIndex; index++) {
      long run = runs[index];
      counts.runCounts[getStart(run) - startPc] += run & MAX_COUNT;
      counts.runCounts[getEnd(run) - startPc] -= run & MAX_COUNT;
      counts.exitCounts[getEnd(run) - 1 - startPc] += run & MAX_COUNT;
    }
    for (int index = 1; index < counts.runCounts.length; index++) {
      counts.runCounts[index] += counts.runCounts[index - 1];
    }
    return counts;
  }

  private int findFirstRun(int startPc) {
    return -Arrays.binarySearch(runs, encodeRun(startPc, 0)) - 1;
  }

  private static int getStart(long run) {
    return (int) (run >>> START_SHIFT);
  }

  private static int getEnd(long run) {
    return getStart(run) + (int) (run >>> COUNT_BITS & MAX_RUN_WORDS);
  }
}
