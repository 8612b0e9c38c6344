# operator/08: a damaged binary is shared by all later backups

- **Found by:** An independent, model-run test of the operator's tools.
- **How it showed:** After one flipped bit, 20 backups succeeded, and the last was damaged.
- **Cause:** Shared objects were only checked to exist.
- **Fix:** Each binary and pack is read and checked before it is shared.
- **Cost and limits:** An incremental backup reads the previous one from the target.
- **Test:** `BackupRacesTest.sharesNoDamagedObjectWithTheBackupBefore`.
