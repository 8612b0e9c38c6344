package dev.pawl.engine.feature;

import dev.pawl.engine.runtime.LeaderLog;
import dev.pawl.engine.runtime.LeaderReadiness;
import dev.pawl.engine.runtime.LoopServices;
import dev.pawl.engine.runtime.RequestQueue;
import dev.pawl.engine.runtime.WaitingWork;
import dev.pawl.engine.state.PartitionState;
import dev.pawl.replication.Replica;

/** What a {@link Feature} builds its leading parts from. None of them outlives the term. */
public record LeaderScope(
    int partitionId,
    Replica replica,
    PartitionState state,
    LeaderLog log,
    WaitingWork waiting,
    LeaderReadiness readiness,
    RequestQueue requestQueue,
    LoopServices loop,
    RequestRouter requests,
    LeaderHooks hooks,
    SharedServices services) {}
