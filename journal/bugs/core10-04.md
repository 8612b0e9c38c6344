# core10/04: a replica that gets a snapshot after an outage has no hold of timers

- **Found by:** An independent, model-run test of the core.
- **How it showed:** After an outage of 15 s, a node returned with an empty disk, and the leader handed over to it within the hold. Its timers fired 2 to 5 s after the outage instead of 10 s.
- **Cause:** The hold after an outage without a leader was in memory only. A replica inferred it from the gap between two entries, which a snapshot or a flush hides.
- **Fix:** When a partition with timers first takes messages in a term, its leader logs the hold as a `PARTITION_HOLD` note, if that is 1.5 s longer than the noted one. Flushes and snapshots keep such notes. It logs no further hold in that term without a noted outage, because on a slow disk each note would cause the next hold.
- **Cost:** One small entry for each partition with timers after a failover. Older nodes ignore it.
- **Test:** `TimeTest.replicaThatStartsFromAFlushKeepsTheHoldAfterAnOutageWithoutALeader`. On real processes, all 40 timers of the same case waited 10 s.
