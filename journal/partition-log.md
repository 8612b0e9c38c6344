# Per-instance checkpoints share a partition log

## Problem

Every callback needs a checkpoint that two of three replicas have fsynced before its message is acknowledged. The target is 1.5 million
callbacks a second on one machine, whose whole disk gives about 15,000 syncs a second.

## Options, compared on paper

| Option | Arithmetic | Verdict |
|---|---|---|
| A replicated write per instance | 4.5 million syncs/s against 15,000 | 300 times too slow |
| A log per instance, group-committed | 2 million terms, elections and windows; a failover is 30,000 elections | Cost follows instances |
| One log per node | One election, but a dead node's load lands on one peer, and nothing moves in parts | Too coarse |
| A log per partition, one WAL per node | A failover is one election and one record per partition; syncs follow nodes | Chosen |

The checkpoint is still per instance and per callback: it is a record. Only its transport is shared. All instances of a key hash to one
partition, so a fan-out, its source mark and its outputs commit in one entry, with no transaction.

## Decisions inside the partition

**One applier.** The leader encodes a record and then applies those bytes with the followers' code. It pays for decoding once more, and in
exchange there is no second mutation path that could drift.

**No undo log.** The starting design rolled speculative state back on step-down. That needs an inverse for every record type, written on
every callback and almost never used. Instead a deposed leader keeps its state while its entries survive, and otherwise rebuilds from the store and
log, which is the restart path. A planned handover commits everything first, so it rebuilds nothing.

**Flush the speculative head, and gate the write.** A busy key is never free of speculative changes, so flushing committed state would need two
versions. A cut at the head that waits at the commit gate is committed state by the time that it is written.

**XOR deltas.** Replay must start from the oldest retained state. Storing such states would double the store. An XOR delta is its own
inverse, so replay undoes retained checkpoints from the current state and then runs forward. The price is that a delta must never be applied
twice, which the flush's cut guarantees, and that a replay which does not reach the creation checks each step but cannot check its starting state.

**Timers live in the instance, with a lazy index.** A silence detector postpones its timer on every message. A separate timer table would cost
several cache misses per message on three replicas, and double the rows of a flush. The index holds one wake-up per instance that only has to be
no later than the earliest deadline, so postponing touches nothing.

**A reset is a new module id.** A module-wide reset then needs no per-instance work and cannot mix states: the old id is unreachable at once,
and a range delete reclaims it.

**Entries carry the catalog revision.** Logging each stream's definition in each partition would be 3,000 x 240 records. One number per
entry gives the same ordering. The price: a new leader whose catalog copy missed the last change waits for it.

## Bugs found by reading, before the first run

- A stateless callback removed the instance's table slot to save a delete. If that slot was a tombstone whose flush had been collected but not
  written, the next load brought the deleted state back. Only a slot that the same record inserted is removed now.
- A follower that misses its cache on every entry could have its loaded instances evicted before each retry. Entries are applied all or nothing,
  and eviction pauses while one waits.
