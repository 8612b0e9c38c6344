package dev.pawl.engine.leader;

import dev.pawl.engine.log.Checkpoint;
import dev.pawl.engine.log.Invocation;
import dev.pawl.protocol.Limits;
import java.util.Arrays;

/**
 * The checkpoints of one message or event, from the start of its first callback until they are
 * logged. Until then nothing replicated has changed, so discarding them undoes the callbacks.
 */
public final class Execution {
  private final Checkpoint[] checkpoints = new Checkpoint[Limits.MAX_MODULES_PER_STREAM];
  private final int[] slots = new int[Limits.MAX_MODULES_PER_STREAM];
  private final Invocation invocation = new Invocation();
  private int count;

  Execution() {
    Arrays.setAll(checkpoints, _ -> new Checkpoint());
  }

  Execution clear() {
    count = 0;
    return this;
  }

  Invocation getInvocation() {
    return invocation;
  }

  /** Returns where the instance cache had the instance of the checkpoint at {@code index}. */
  int getSlot(int index) {
    return slots[index];
  }

  Checkpoint addCheckpoint(int slot) {
    slots[count] = slot;
    return checkpoints[count++];
  }

  int getCheckpointCount() {
    return count;
  }

  Checkpoint getCheckpoint(int index) {
    return checkpoints[index];
  }
}
