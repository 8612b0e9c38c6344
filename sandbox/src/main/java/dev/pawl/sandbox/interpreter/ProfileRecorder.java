package dev.pawl.sandbox.interpreter;

import java.util.Arrays;

/** Collects the {@link ExecutionProfile} of one callback, on the executor's thread. */
public final class ProfileRecorder {
  private final int weight;

  /** A hash table with linear probing, in which 0 is an empty slot. */
  private long[] runs = new long[1024];

  private int runCount;

  /** The callback counts as {@code weight} callbacks. */
  public ProfileRecorder(int weight) {
    this.weight = weight;
  }

  void addRun(int startPc, int endPc) {
    for (int pc = startPc; pc < endPc; pc += ExecutionProfile.MAX_RUN_WORDS) {
      long run =
          ExecutionProfile.encodeRun(pc, Math.min(endPc - pc, ExecutionProfile.MAX_RUN_WORDS));
      int slot = findSlot(run);
      if (runs[slot] != 0) {
        runs[slot] = ExecutionProfile.addCount(runs[slot], weight);
      } else if (runCount < ExecutionProfile.MAX_RUN_COUNT) {
        runs[slot] = ExecutionProfile.addCount(run, weight);
        growIfFull();
      }
    }
  }

  public ExecutionProfile createProfile() {
    return new ExecutionProfile(
        Arrays.stream(runs).filter(run -> run != 0).sorted().toArray(), weight);
  }

  private int findSlot(long run) {
    int mask = runs.length - 1;
    int slot = (int) (ExecutionProfile.hashRun(run) & mask);
    while (runs[slot] != 0 && !ExecutionProfile.isSameRun(runs[slot], run)) {
      slot = (slot + 1) & mask;
    }
    return slot;
  }

  private void growIfFull() {
    if (++runCount * 2 > runs.length) {
      long[] previous = runs;
      runs = new long[2 * previous.length];
      for (long run : previous) {
        if (run != 0) {
          runs[findSlot(run)] = run;
        }
      }
    }
  }
}
