package dev.pawl.engine.erasure;

import dev.pawl.engine.runtime.LeaderLog;
import dev.pawl.engine.state.Erasure;
import dev.pawl.engine.state.PartitionState;
import dev.pawl.replication.Replica;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * Runs an {@link ErasureSweep} for each stream with pending erasures. Streams take turns, and a
 * partition reads one page at a time. A new leader starts its sweeps from the beginning.
 */
final class ErasureSweeper {
  private final Replica replica;
  private final PartitionState state;
  private final LeaderLog log;
  private final SequencedMap<Integer, ErasureSweep> sweepsByStreamId = new LinkedHashMap<>();
  private boolean isStepRunning;

  ErasureSweeper(Replica replica, PartitionState state, LeaderLog log) {
    this.replica = replica;
    this.state = state;
    this.log = log;
  }

  boolean canRunStep() {
    return !state.getErasures().getPending().isEmpty()
        && !isStepRunning
        && !replica.isHandingOver()
        && !state.awaitsFlush();
  }

  void endTurn() {
    if (!canRunStep()) {
      return;
    }
    for (Erasure erasure : state.getErasures().getPending().reversed()) {
      sweepsByStreamId.computeIfAbsent(
          erasure.streamId(), _ -> new ErasureSweep(replica, state, log, erasure));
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
