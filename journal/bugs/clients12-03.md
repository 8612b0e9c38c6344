# clients12/03: a read of all tenants' outputs ended early during a restore

- **Found by:** An independent, model-run test of the clients.
- **How it showed:** `outputs --all-tenants` printed 12 of 40 outputs, and exited with 0.
- **Cause:** A page that ended before a restore's outputs gave that point as the partition's last sequence.
- **Fix:** It gives the true one, and an empty page is delayed by 0.5 s for every reader.
- **Cost:** Such a read waits for the restore, as documented.
- **Test:** `OutputsTest.outputsOfAnUnfinishedRestoreAreWithheldOnlyFromClusterVersion3`.
