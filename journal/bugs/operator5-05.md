# operator5/05: an overlapping backup defeats `--full --keep 1`

- **Found by:** An independent, model-run test of the operator's tools.
- **How it showed:** A scheduled backup began during the full one. Both succeeded, and an erased state stayed in a shared file.
- **Cause:** `--keep` deletes no data once a later backup has started, and did not say so.
- **Fix:** `--full --keep 1` deletes it anyway, and the running backup fails. If that has completed first, the command fails and asks for another run.
- **Test:** `BackupRacesTest.fullBackupDeletesEarlierDataThatARunningBackupWouldShare`, `BackupRacesTest.fullBackupReportsThatALaterOneMayShareEarlierData`.
