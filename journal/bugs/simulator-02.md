# simulator/02: a repeated init reports a cluster that a crash then undoes

- **Found by:** The simulator, in one of 20,000 default seeds (3130851).
- **How it showed:** `PROGRESS` was violated: `CreateTenant` had no answer for 60 s. The disk of node 1, which coordinated the init, hung. The first `InitCluster` timed out with `OUTCOME_UNKNOWN`, and its repetition got `ALREADY_EXISTS`, so the simulated operator stopped sending it. Node 1 was then killed, and restarted with no cluster. The nodes answered `NOT_INITIALIZED` from then on.
- **Cause:** The system is wrong, not the check. `IdentityStore.save` publishes the identity before it is durable, and `Formation.onInit` and `GetNodeStatus` answer from it.
- **Effect:** No data is lost: the coordinator opens the catalog and invites the other nodes only after the sync. Another init creates the cluster. By its source, a repeated `pawl cluster init` prints "The cluster exists already" in that interval, and then fails after waiting 3 minutes for readiness, so it does not exit with success. This was not run on real processes.
- **Fix:** From a node's first identity until its sync, `InitCluster`, `GetNodeStatus` and `GetClusterStatus` get `UNAVAILABLE`. The status must not simply omit the pending identity, since the probes of another init or of `node add` rely on it to refuse the node. Delaying the answers instead would queue them without a bound behind a hung disk.
- **Cost:** A node that joins looks down for one sync.
- **Test:** `InterruptedInitTest.reportsNoClusterThatACrashUndoes`, which was an expected failure. `InterruptedInitTest.createsTheClusterInAnotherInit` shows the recovery.
