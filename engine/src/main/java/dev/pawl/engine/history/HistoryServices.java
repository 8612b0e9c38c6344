package dev.pawl.engine.history;

import dev.pawl.engine.guest.ExecutionPool;
import dev.pawl.engine.runtime.LeaderLog;
import dev.pawl.engine.runtime.WaitingWork;
import dev.pawl.engine.schedule.Scheduler;
import dev.pawl.engine.state.PartitionState;
import dev.pawl.replication.Replica;

/** What a leader's rebuilds and backtests read its history, and run their copies, with. */
record HistoryServices(
    int partitionId,
    Replica replica,
    PartitionState state,
    LeaderLog log,
    WaitingWork waiting,
    Scheduler scheduler,
    ExecutionPool executions) {
  /** Returns the index of an entry that ends with the leader's newest record. */
  long proposeAndGetLastIndex() {
    log.propose();
    return replica.getAppliedIndex();
  }
}
