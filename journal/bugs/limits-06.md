# limits/06: a leader with a slow disk keeps its partitions

- **Found by:** An independent, model-run test of limits.
- **How it showed:** At 100 KiB/s under load, most of the node's partitions refused everything, through over 1,000 abandoned handovers.
- **Cause:** A handover waits for a commit, which needed a follower whose entries had to be read from the slow WAL.
- **Fix:** The leader steps down when the handover fails, also at a full volume or a stop; see [the design](../degraded-nodes.md). The cache keeps unsynced entries.
- **Cost:** Requests in flight get `OUTCOME_UNKNOWN`.
- **Test:** `DegradedNodeTest.leaderWithASlowDiskStepsDownIfItsHandoverCannotCommit` and `leaderWithAFullVolumeStepsDownIfNoFollowerIsReadyForAHandover`.
