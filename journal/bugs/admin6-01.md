# admin6/01: a restore by another user breaks `--keep`

- **Found by:** An independent, model-run test of the fixes to backups and administration.
- **How it showed:** After a restore as root, the scheduled backup's user could not list the leases.
- **Cause:** The fix of operator5/02 created a directory, with mode 700.
- **Fix:** Leases are in the existing directory of manifests.
- **Test:** `BackupRacesTest.retentionKeepsTheBackupOfARestoreThatBeganAfterTheCut`.
