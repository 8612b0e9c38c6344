# faults/06: a damaged extract is never repaired

- **Found by:** An independent, model-run test of faults.
- **How it showed:** After a flipped bit, every rebuild failed for as long as the file was kept, and no damage was counted.
- **Cause:** The error reached only the reader. The scrubber skipped extracts, and the search for gaps ended at the first deleted entry.
- **Fix:** Readers and the scrubber count the damage. Each group whose history passes through that segment then copies a new chain from its peers. So it does after a damaged or missing manifest, and after the deletion of a damaged segment. A damaged copied file behind deleted entries is now found too. [Ends of history](../history-ends.md) has the design.
- **Cost:** The scrubber also reads the extracts, within its rate. One damaged file makes the node copy all extracts of all its groups again, and each idle group appends one entry.
- **Test:** `HistoryExtractsTest.lostExtractIsCopiedFromAPeer` and `damagedCopyIsRepairedAfterItsSuccessorWasDeleted`, `HistoryCompletenessTest.eachNodeRepairsItsLostExtracts`.
