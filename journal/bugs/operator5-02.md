# operator5/02: `--keep` deletes the backup of a running restore

- **Found by:** An independent, model-run test of the operator's tools.
- **How it showed:** The restore of a removed tenant began while a scheduled `create --keep 1` copied. That deleted the only backup of the tenant, and the restore failed.
- **Cause:** The check for unfinished restores used the catalog at the cut, in which a restore that is verifying, or goes into another cluster, never appears.
- **Fix:** A restore first writes a lease to the target. `--keep` checks the leases before and after it deletes manifests, and also asks the cluster again.
- **Limit:** A restore that cannot write to the target has only the second protection.
- **Test:** `BackupRacesTest.retentionKeepsTheBackupOfARestoreThatBeganAfterTheCut` and `leaseOfAnAbandonedRestoreExpires`.
