# leads5/05: `node set-address` ignored nodes whose files were elsewhere

- **Found by:** A model-run test of suspected bugs, on real processes.
- **How it showed:** With only the stopped node's files, it failed with `UNAVAILABLE`. With those of two nodes, it dropped the third from `client.properties`.
- **Cause:** Since [operator/01](operator-01.md), it took the nodes' files for the whole cluster.
- **Fix:** It uses the addresses in `client.properties` if they include every configured one, and are no more than the node ids in use.
- **Cost and limits:** If a node's file was edited first, the directory looks like a copy's, and only the configured addresses count.
- **Test:** `ClusterDirectoryTest.setAddressKeepsTheNodesWhoseFilesAreElsewhere`.
