# A restore reuses the number of a lost version

- **Found by** an independent, model-run test of accepted losses and restarts.
- **Symptom.** After a loss undid a `config set`, a backup, a restore and a deploy, 19 of 30 instances skipped `on_upgrade`.
- **Cause.** A restored module has a new id, so its version numbers skip nothing, and a backup has no layouts of lost versions.
- **Fix.** A backup saves such an instance under a retained version of its layout. If there is none, or build b222fc28 made the backup, the restore repeats the current version above the highest number that an instance has, so that number stays a lost one.
- **Cost and limits.** Restored states of a lost layout make dead letters until a forced rollback or a put.
- **Test.** `VersionsTest.backupSavesAnInstanceOfALostConfigurationChangeUnderARetainedVersion`, `BackupRacesTest.deployAfterARestoreDoesNotReuseTheNumberOfALostVersion` and `VersionGapsTest`.
