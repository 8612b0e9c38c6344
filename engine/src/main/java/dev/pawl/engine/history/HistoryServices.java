package dev.pawl.engine.history;

import dev.pawl.engine.guest.ExecutionPool;
import dev.pawl.engine.runtime.LeaderLog;
import dev.pawl.engine.runtime.WaitingWork;
import dev.pawl.engine.schedule.GuardContext;
import dev.pawl.engine.schedule.RequestGuard;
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
    ExecutionPool executions,
    GuardContext guards) {
  /** Creates the guard of a task that outlives its requests. Its next step throws its failure. */
  RequestGuard createGuard() {
    return new RequestGuard(guards, log::getAppendCount, _ -> waiting.wakeBlockedQueues());
  }

  /** Returns the index of an entry that ends with the leader's newest record. */
  long proposeAndGetLastIndex() {
    log.propose();
    return replica.getAppliedIndex();
  }
}
