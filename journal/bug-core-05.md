# A follower of a hot partition never gained on the log

- **Found by** an independent, model-run test of overrides, moves and zones.
- **Symptom.** Its lag rose for as long as the load lasted.
- **Cause.** Each read of 256 KiB waited for the WAL's next commit.
- **Fix.** A read reuses the last durable index of its group, if that has the entry and none was replaced. That alone failed on real nodes: one chunk per turn of the loop was still less than the intake. So a read also covers eight times what the log gained during the last one, up to 4 MiB.
- **Cost and limits.** One copy of that index per group.
- **Test.** `CatchUpLogTest.readsOfDurableEntriesDoNotEachWaitForACommit` and `CatchUpTest.followerGainsOnALogThatGrowsByMoreThanAChunkDuringEachRead`.
