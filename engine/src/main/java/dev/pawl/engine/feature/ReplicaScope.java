package dev.pawl.engine.feature;

import dev.pawl.engine.runtime.LoopServices;
import dev.pawl.engine.state.PartitionState;
import dev.pawl.engine.state.RecordApplier;
import dev.pawl.replication.Replica;

/** What a {@link Feature} is built from, before its replica's {@code state} is loaded. */
public record ReplicaScope(
    int partitionId,
    Replica replica,
    PartitionState state,
    RecordApplier applier,
    LoopServices loop,
    ReplicaHooks hooks) {}
