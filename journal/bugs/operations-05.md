# operations/05: a restored pipeline is not held after an accepted loss

- **Found by:** An independent, model-run test of the operator's tools.
- **How it showed:** After a restore, a loss and the documented resend, 24 of 100 keys had their forwarded message twice, and 21 never. operations/11 and features/12, false silence alerts in a restored pipeline, have the same cause.
- **Cause:** Partitions know a pipeline by its marks and receipts, and a restore created none.
- **Fix:** For each pair of streams, a restore leaves a mark in every slice of the destination, and a receipt in every slice of the sender. They have no position, so the loss of any other slice of the two streams holds them. Receipts alone would be missing from the next backup. A mark for each pair of slices would be exact, but takes the square of the slices. `BackupReader` now states for every table what a backup keeps of it.
- **Cost:** Two marks per pair and slice, for which a restored stream's limit doubles. A restored pipeline is held after every later accepted loss in its slices, also one that lost none of its messages. It needs cluster version 6; below, the command warns.
- **Test:** `RestoreSimulationTest.keepsEveryInvariantAcrossAcceptedLosses`. Its first version passed without the fix, since new messages after the restore left marks of their own. Most seeds now send none, and 1 of 20 failed without the fix.
