package dev.pawl.sandbox;

import java.util.List;

/**
 * The frequently run part of a module's code, as a JVM class. Immutable, and shared by all threads.
 *
 * @param methodIndexes for each function, its index for {@link Dispatcher}, or {@code ABSENT}
 * @param maxUncheckedWords the most fuel that the code can use between two checks of its horizon
 */
record Translation(
    Dispatcher dispatcher, int[] methodIndexes, List<Exit> exits, int maxUncheckedWords) {
  /** The superclass of the generated class. */
  abstract static class Dispatcher {
    /** Runs a function whose arguments are in {@code call}'s registers, and returns its result. */
    abstract long invoke(TranslatedCall call, int remainingWords, int stackBudget, int methodIndex);
  }

  /**
   * A point at which the function at {@code entry} can leave its frame to the interpreter.
   *
   * @param previousPc the instruction before {@code pc}, which is the call if a callee has exited
   */
  record Exit(int entry, int previousPc, int pc, List<Integer> liveRegisters) {}
}
