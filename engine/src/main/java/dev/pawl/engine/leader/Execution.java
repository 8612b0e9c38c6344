package dev.pawl.engine.leader;

import dev.pawl.engine.log.Checkpoint;
import dev.pawl.protocol.Limits;
import java.util.Arrays;

/**
 * The checkpoints of one message or event, from the start of its first callback until they are
 * logged. Until then nothing replicated has changed, so discarding them undoes the callbacks.
 */
public final class Execution {
  private final Checkpoint[] checkpoints = new Checkpoint[Limits.MAX_MODULES_PER_STREAM];
  private int count;

  Execution() {
    Arrays.setAll(checkpoints, _ -> new Checkpoint());
  }

  Execution clear() {
    count = 0;
    return this;
  }

  Checkpoint addCheckpoint() {
    return checkpoints[count++];
  }

  int getCheckpointCount() {
    return count;
  }

  Checkpoint getCheckpoint(int index) {
    return checkpoints[index];
  }
}
