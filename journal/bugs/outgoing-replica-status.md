# outgoing-replica-status: the status ignores a recovering replica that a move replaces

- **Found by:** `pawl verify simulate --seed 3030820` at commit 467ed3cd.
- **How it showed:** One of a partition's two voters had an old disk, and the status reported every replica as normal. The simulated operator then replaced the other voter's disk, and the partition waited for an accepted loss.
- **Cause:** `StatusSummary` looked only at a move's target replicas.
- **Fix:** It also counts a recovering replica of the settled voters.
- **Test:** `HistoryCopyWaitTest.statusCountsARecoveringReplicaThatAMoveReplaces`.
