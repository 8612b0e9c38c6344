package dev.pawl.sandbox;

import dev.pawl.sandbox.Translation.Exit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The frames that translated code saves as it exits, innermost first, on one thread. The stack
 * budget of {@link TranslatedCall} bounds their size.
 */
final class SavedFrames {
  /** A frame's values are padded at the start to a multiple of this. */
  static final int GROUP_SIZE = 4;

  private final List<Exit> exits = new ArrayList<>();
  private long[] values = new long[16 * GROUP_SIZE];
  private int valueCount;

  boolean isEmpty() {
    return exits.isEmpty();
  }

  void addValues(long first, long second, long third, long fourth) {
    if (valueCount == values.length) {
      values = Arrays.copyOf(values, 2 * valueCount);
    }
    values[valueCount++] = first;
    values[valueCount++] = second;
    values[valueCount++] = third;
    values[valueCount++] = fourth;
  }

  /** Ends a frame, whose live registers have been added in order. */
  void addFrame(Exit exit) {
    exits.add(exit);
  }

  /** Moves all frames to {@code machine}, whose current frame becomes the outermost of them. */
  void restoreFrames(Machine machine) {
    while (true) {
      Exit exit = exits.removeLast();
      List<Integer> live = exit.liveRegisters();
      machine.loadConstants(exit.entry());
      for (int index = 0; index < live.size(); index++) {
        machine.setRegister(live.get(index), values[valueCount - live.size() + index]);
      }
      valueCount -= Math.ceilDiv(live.size(), GROUP_SIZE) * GROUP_SIZE;
      if (exits.isEmpty()) {
        return;
      }
      machine.pushFrame(exit.previousPc(), exits.getLast().entry());
    }
  }
}
