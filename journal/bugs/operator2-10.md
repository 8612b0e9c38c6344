# operator2/10: a scheduled backup during a restore deletes the only copy

- **Found by:** An independent, model-run test of the operator's tools.
- **How it showed:** `create --keep 1` saved no tenant, and deleted the backup that was being restored.
- **Cause:** A backup omits the tenants of an unfinished restore, and retention counted it.
- **Fix:** `create` refuses a target whose latest backup is of another cluster and has a tenant that this one lacks. `--keep` deletes nothing while the latest backup lacks a tenant that is being restored.
- **Test:** `BackupRacesTest.scheduledBackupDoesNotDisplaceWhatIsStillToBeRestored`.
