# admin6/02: `--keep` makes an accidental deletion permanent

- **Found by:** An independent, model-run test of the fixes to backups and administration.
- **How it showed:** In a versioned bucket, it deleted the hidden versions of an object that a kept backup needed.
- **Cause:** The fix of operator5/01 purged behind every delete marker.
- **Fix:** It purges only what is older than every kept backup, and needed by none.
- **Test:** `BackupRacesTest.retentionPurgesOnlyHiddenObjectsThatNoKeptBackupNeeds`.
