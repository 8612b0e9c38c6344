# operator/02: a restore pins default quotas

- **Found by:** An independent, model-run test of the operator's tools.
- **How it showed:** A restored tenant stayed at 10 instances after the default was raised.
- **Cause:** A value that differed from the restoring cluster's default counted as the tenant's own.
- **Fix:** Which values are its own is decided against the backup's defaults. The others take the cluster's.
- **Test:** `BackupRacesTest.restoredTenantFollowsTheDefaultQuotas`.
