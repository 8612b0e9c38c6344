package dev.pawl.server;

import java.util.List;

/**
 * Chooses the CPUs of a small machine's threads. Left to the kernel, a loop often waits for the CPU
 * of the thread that woke it while another is idle. See journal/thread-pinning.md.
 *
 * <p>The network and the WAL get the first CPU, and each loop thread one of the others. Under light
 * load they all share one, so that none of their wake-ups has to wake an idle CPU.
 */
final class CpuPlan {
  private static final String LOOP_PREFIX = "pawl-loop-";

  /** Linux truncates a thread's name to 15 characters. */
  private static final List<String> IO_PREFIXES =
      List.of("pawl-io-", "pawl-wal-writer", "pawl-wal-syncer");

  /**
   * None of these starts a thread on which intake depends, and which would inherit its priority.
   */
  private static final List<String> BACKGROUND_PREFIXES =
      List.of("C2 Compiler", "G1 Conc", "pawl-heap-prefa", "pawl-wal-reader");

  /** The cores that the process uses when its load becomes light, and when it stops being so. */
  private static final double LOW_CORE_COUNT = 0.4;

  private static final double HIGH_CORE_COUNT = 0.55;

  private final List<Integer> cpus;
  private boolean isLoadLight;

  /** {@code cpus} has one element more than there are loop threads. */
  CpuPlan(List<Integer> cpus) {
    this.cpus = cpus;
  }

  void addSample(double usedCoreCount) {
    isLoadLight = usedCoreCount < (isLoadLight ? HIGH_CORE_COUNT : LOW_CORE_COUNT);
  }

  /** Returns whether the thread should yield to a pinned one, which cannot move to an idle CPU. */
  static boolean isBackground(String threadName) {
    return BACKGROUND_PREFIXES.stream().anyMatch(threadName::startsWith);
  }

  List<Integer> getCpus(String threadName) {
    int index;
    if (threadName.startsWith(LOOP_PREFIX)) {
      index = 1 + Integer.parseInt(threadName.substring(LOOP_PREFIX.length())) % (cpus.size() - 1);
    } else if (IO_PREFIXES.stream().anyMatch(threadName::startsWith)) {
      index = 0;
    } else {
      return cpus;
    }
    return List.of(cpus.get(isLoadLight ? 1 : index));
  }
}
