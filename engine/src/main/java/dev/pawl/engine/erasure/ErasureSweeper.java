package dev.pawl.engine.erasure;

import dev.pawl.engine.runtime.LeaderContext;
import dev.pawl.engine.state.Erasure;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * Runs an {@link ErasureSweep} for each stream with pending erasures. Streams take turns, and a
 * partition reads one page at a time. A new leader starts its sweeps from the beginning.
 */
public final class ErasureSweeper {
  private final LeaderContext leader;
  private final SequencedMap<Integer, ErasureSweep> sweepsByStreamId = new LinkedHashMap<>();
  private boolean isStepRunning;

  public ErasureSweeper(LeaderContext leader) {
    this.leader = leader;
  }

  public boolean canRunStep() {
    return !leader.state().getErasures().getPending().isEmpty()
        && !isStepRunning
        && !leader.replica().isHandingOver()
        && !leader.state().awaitsFlush();
  }

  public void endTurn() {
    if (!canRunStep()) {
      return;
    }
    for (Erasure erasure : leader.state().getErasures().getPending().reversed()) {
      sweepsByStreamId.computeIfAbsent(erasure.streamId(), _ -> new ErasureSweep(leader, erasure));
    }
    int streamId = sweepsByStreamId.sequencedKeySet().getFirst();
    ErasureSweep sweep = sweepsByStreamId.sequencedValues().removeFirst();
    isStepRunning = true;
    sweep.runStep(
        () -> {
          isStepRunning = false;
          if (!sweep.isFinished()) {
            sweepsByStreamId.putLast(streamId, sweep);
          }
        });
  }
}
