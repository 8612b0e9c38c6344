# A disk from before a cluster grew elected itself

- **Found by** an independent, model-run test of overrides and old disks.
- **Symptom.** It served old states, acknowledged messages, and exited at every start.
- **Cause.** Its catalog listed no other node to ask.
- **Fix.** A node whose disk lists only itself also asks its configured `peers`.
- **Cost and limits.** It waits while a configured peer is down. A configuration that is as old as the disk lists none.
- **Test.** `OldDiskTest.diskFromBeforeTheClusterGrewWaitsForTheConfiguredPeers`.
