# operations/03: time goes back in a restore into the same cluster

- **Found by:** An independent, model-run test of the operator's tools.
- **How it showed:** After a correction of the clocks, keys that a restore moved into added partitions saw a time 596 s before their last.
- **Cause:** The command skipped its check of the time in the backup's own cluster, as if each key returned to its partition.
- **Fix:** That exception is deleted.
- **Cost:** Beside other tenants, such a restore can now wait for up to 5 s, or ask for `--reset-time`.
- **Test:** `RestoreCompletenessTest.timeDoesNotGoBackInAnAddedPartitionOfTheSameCluster`.
