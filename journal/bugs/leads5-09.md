# leads5/09: after `cluster up` grew a cluster of one, its old disk elected itself

- **Found by:** A model-run test of suspected bugs, on real processes.
- **How it showed:** A local cluster grew from one node to three, and node 1 then got its earlier disk. In 3 of 5 starts, `cluster up` failed; node 1 had led alone, and exited on the divergence.
- **Cause:** The fix of [core2/16](core2-16.md) relies on `peers`, but `cluster up` left only node 1 in that node's list.
- **Fix:** When they add nodes, `cluster up` and `node add --data-dir` write them to a `peers` that lists no other node. With `cluster up`, 4 of 4 starts then succeeded.
- **Cost:** That file is rewritten, without its comments, and must be copied if the node runs elsewhere. A cluster that grew earlier needs it edited.
- **What remains:** No fix is possible if the node starts with its earlier disk and its earlier configuration, and no added node can reach it. Its inputs then equal those of a restart of a cluster that never grew, which must lead.
- **Test:** `LocalGrowthTest.firstNodeGetsTheAddedNodesAsPeers` and `NodeAdditionTest.soleNodeGetsTheAddedNodeAsAPeer`. `OldDiskTest.diskFromBeforeTheClusterGrewWaitsWithNoConfiguredPeers` is expected to fail.
