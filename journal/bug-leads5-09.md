# leads5/09: after `cluster up` grew a cluster of one, its old disk elected itself

- **Found by:** A model-run test of suspected bugs, on real processes.
- **How it showed:** A local cluster grew from one node to three, and node 1 then got its earlier disk. In 3 of 5 starts, `cluster up` failed; node 1 had led alone, and exited on the divergence.
- **Cause:** The fix of [core2/16](bug-core2-16.md) relies on `peers`, but `cluster up` left only node 1 in that node's list.
- **Fix:** When it adds nodes, `cluster up` writes them to a `peers` that lists no other node. Then 4 of 4 starts succeeded.
- **Cost and limits:** That file is rewritten, without its comments. A cluster that grew earlier, or through `cluster init` and `node add`, needs its first node's `peers` edited.
- **Test:** `LocalGrowthTest.firstNodeGetsTheAddedNodesAsPeers`.
