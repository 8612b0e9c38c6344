# leads/15: overlapping backups leave a listed, damaged one

- **Found by:** An independent, model-run test of suspected bugs.
- **How it showed:** The first published its manifest while the second deleted its objects.
- **Cause:** Each checked and then acted, with nothing between the two commands.
- **Fix:** The deletion removes an unfinished backup's marker, and then lists the manifests again. A backup reads its marker after it has written its manifest, and withdraws without it.
- **Cost and limits:** If such a backup is killed between those two steps, it stays listed, and has reported no success.
- **Test:** `BackupRacesTest.backupWhoseObjectsALaterOneHasDeletedIsNotListed`.
