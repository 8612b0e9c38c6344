# storage6/02: lost commits empty a partition that has a rewritten state

- **Found by:** An independent, model-run test of storage fixes.
- **How it showed:** A single node rewrote states of 4 KiB, and a bit flipped in a commit before its last flush. After `--accept-data-loss`, 19 of another tenant's 40 older keys were gone.
- **Cause:** The store refers to lost entries, so `Group.load` moves the whole replica to `damaged-N/`. Before [D12's fix](bug-D12.md), all of the node's data went there.
- **State:** Open; no fix was tried, for lack of time. The replica would have to keep its rows unused until a peer replaces them or the loss is accepted, and then drop only the instances whose states are lost.
- **Test:** `LogReferencesTest.lastReplicaKeepsItsRowsAfterDamageToAReferencedEntry`, expected to fail.
