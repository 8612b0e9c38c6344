# A node behind the cluster epoch kept its leaderships

- **Found by** an independent, model-run reading of the journal.
- **Symptom.** In a simulated cluster, its partitions refused clients, and no failover occurred.
- **Cause.** The fence applied only to clients' frames.
- **Fix.** The node declines leadership while the fence is closed (`bug-operator3-03.md`).
- **Cost and limits.** It hands over only after 1 s, so a brief lag moves nothing.
- **Test.** `AvailabilityTest.nodeBehindTheClusterEpochHandsOverItsLeaderships`.
