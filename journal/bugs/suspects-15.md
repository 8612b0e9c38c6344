# suspects/15: replaced disks under load lose a light tenant's history

- **Found by:** An independent, model-run test of suspected losses, after the project's own note in `moved-history.md`.
- **How it showed:** After each disk was replaced in turn beside another tenant's load, the inputs of two thirds of a quiet tenant's keys were on no disk.
- **Cause:** A replica that had deleted its first own entry before its turn found no gap, and counted as complete. Also, a round took the first extract that it got, although that source might have lost a tenant which another had.
- **Fix:** Until its completion is stored, such a replica copies from its first retained entry. A gap carries its successor's segment, so a deletion during the round does not matter. A round merges the extracts of all members that answer. [Ends of history](../history-ends.md) has the design.
- **Cost:** Each extract is read on every source, not on one. The entries that the replica had deleted are copied once more, as extracts. Chunks from before cluster version 4 still [leave no extract](chunks-without-extracts.md). [Low volumes](low-volume-moves.md) are a separate bug.
- **Test:** `HistoryExtractsTest.replicaThatDeletesItsFirstEntryBeforeItsCopyStillCopies` and `copyMergesTheOwnersThatDifferentPeersHaveLost`, `HistoryCompletenessTest.disksThatAreReplacedUnderLoadKeepTheHistory`.
