# storage6/02: lost commits emptied a partition that has a rewritten state

- **Found by:** An independent, model-run test of storage fixes.
- **How it showed:** A single node rewrote states of 4 KiB, and a bit flipped in a commit before its last flush. After `--accept-data-loss`, 19 of another tenant's 40 older keys were gone.
- **Cause:** The store referred to lost entries, so `Group.load` moved the whole replica to `damaged-N/`, for peers to rebuild.
- **Fix:** A group with one voter has no such peer, so its flushes write every state and refer to no entry.
- **Cost:** A single node writes each rewritten state to the store once per flush, as 0.1.0 did. That was not measured.
- **What remains:** With three replicas, the damaged one is still set aside whole. That matters only if both others are lost too. Keeping its other rows would need a replica that counts as empty in every election but one under an accepted loss, and then deletes instances without a log entry. That was not tried.
- **Test:** `LogReferencesTest.storeOfASoleVoterNeverDependsOnItsLog`. `lastReplicaKeepsItsRowsAfterDamageToAReferencedEntry` is expected to fail.
