package dev.pawl.server.loop;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Assigns loops to as few threads as stay about 55% busy. Waking a thread costs as much as several
 * messages, and loops that share one share its wake-ups. A utilization is a fraction of one
 * thread's time. See journal/intake-tick.md.
 */
final class ThreadPlanner {
  /** Loops move to fewer threads if no shared one would be busier than this. */
  private static final double LOW_UTILIZATION = 0.5;

  /** Loops move apart if their thread is busier than this on average. */
  private static final double HIGH_UTILIZATION = 0.6;

  /** A thread that is this busy in one sample hides how much its loops need. */
  private static final double SATURATED_UTILIZATION = 0.95;

  private static final double SAMPLE_WEIGHT = 0.1;

  private final double[] averageUtilizations;
  private int[] threadIndexes;

  /** Starts with a thread for each loop. */
  ThreadPlanner(int loopCount) {
    averageUtilizations = new double[loopCount];
    Arrays.fill(averageUtilizations, 1);
    threadIndexes = IntStream.range(0, loopCount).toArray();
  }

  int getThreadIndex(int loopIndex) {
    return threadIndexes[loopIndex];
  }

  /** Takes each loop's utilization since the last sample. */
  void addSample(double[] utilizations) {
    boolean isSaturated =
        getMaxSharedUtilization(threadIndexes, utilizations) > SATURATED_UTILIZATION;
    for (int index = 0; index < utilizations.length; index++) {
      double average = averageUtilizations[index];
      average += SAMPLE_WEIGHT * (utilizations[index] - average);
      averageUtilizations[index] = isSaturated ? Math.max(average, LOW_UTILIZATION) : average;
    }
    int[] planned = planFewestThreads();
    if (countThreads(planned) < countThreads(threadIndexes)
        || getMaxSharedUtilization(threadIndexes, averageUtilizations) > HIGH_UTILIZATION) {
      threadIndexes = planned;
    }
  }

  private int[] planFewestThreads() {
    List<Integer> busiestFirst =
        IntStream.range(0, threadIndexes.length)
            .boxed()
            .sorted(Comparator.comparingDouble(index -> -averageUtilizations[index]))
            .toList();
    for (int threadCount = 1; ; threadCount++) {
      int[] planned = distributeLoops(busiestFirst, threadCount);
      if (threadCount == planned.length
          || getMaxSharedUtilization(planned, averageUtilizations) <= LOW_UTILIZATION) {
        return planned;
      }
    }
  }

  /** Gives each loop in turn to the thread that is least busy so far. */
  private int[] distributeLoops(List<Integer> loopIndexes, int threadCount) {
    int[] planned = new int[loopIndexes.size()];
    double[] sums = new double[threadCount];
    for (int loopIndex : loopIndexes) {
      int leastBusyIndex = 0;
      for (int index = 1; index < threadCount; index++) {
        leastBusyIndex = sums[index] < sums[leastBusyIndex] ? index : leastBusyIndex;
      }
      planned[loopIndex] = leastBusyIndex;
      sums[leastBusyIndex] += averageUtilizations[loopIndex];
    }
    return planned;
  }

  /** Returns the utilization of the busiest thread that has several loops, or 0. */
  private static double getMaxSharedUtilization(int[] threadIndexes, double[] utilizations) {
    double[] sums = new double[threadIndexes.length];
    int[] loopCounts = new int[threadIndexes.length];
    double maximum = 0;
    for (int loopIndex = 0; loopIndex < threadIndexes.length; loopIndex++) {
      int threadIndex = threadIndexes[loopIndex];
      sums[threadIndex] += utilizations[loopIndex];
      if (++loopCounts[threadIndex] > 1) {
        maximum = Math.max(maximum, sums[threadIndex]);
      }
    }
    return maximum;
  }

  private static int countThreads(int[] threadIndexes) {
    return Arrays.stream(threadIndexes).max().orElseThrow() + 1;
  }
}
