# operations/02: a second erasure is missing from the ledger

- **Found by:** An independent, model-run test of the operator's tools.
- **How it showed:** A key was erased, its tenant was restored into other slices, and it was erased again. The next restore revived it under a complete ledger.
- **Cause:** The ledger took the second report for a late repeat, because it compared the counts of changes of two different partitions.
- **Fix:** An entry has its stream's id, and orders compare only within one. For an entry from before cluster version 6, they compare only if the stream was never restored.
- **Cost:** Up to 6 bytes per entry. Below version 6, a late repeat in a restored stream renews the entry.
- **Test:** `RestoreCompletenessTest.secondErasureCountsAfterARestoreHasMovedTheKey`.
