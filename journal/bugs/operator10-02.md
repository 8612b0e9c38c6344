# operator10/02: A moved cluster could not be registered if one disk lacked the newest node

- **Found by:** An independent, model-run test of the operator's tools.
- **How it showed:** Node 1 was stopped during `node add 4`, and the cluster then moved. `node set-address 4` failed with `NOT_FOUND`, and nodes 2 and 3 never joined.
- **Cause:** The first refusal ended the loop that sends the address to every node.
- **Fix:** The command reports `NOT_FOUND` only if no node accepts the address. Any other error after one node has accepted it is `OUTCOME_UNKNOWN`.
- **Cost:** None.
- **Test:** `ClusterCommandsTest.clusterMovesAlthoughOneDiskLacksTheNewestNode`.
