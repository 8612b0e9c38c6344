# operator2/09: a restore revives erased keys and revoked tokens (D17)

- **Found by:** An independent, model-run test of the operator's tools.
- **How it showed:** After a backup, a key was erased and an admin token revoked. The tenant was removed and restored into the same cluster. The key had its state again, and the token worked.
- **Cause:** A restore copies the backup as it is, and applies no later erasure or revocation.
- **State:** Open; no fix was tried. Repeat both after a restore.
- **Test:** `BackupCommandsTest.restoreIntoTheSameClusterOmitsAnErasedKey` and `restoreIntoTheSameClusterOmitsARevokedToken`, expected to fail.
