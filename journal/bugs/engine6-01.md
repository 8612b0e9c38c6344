# engine6/01: a second restore of a backup that is ahead is refused

- **Found by:** An independent, model-run test of the fixes to the engine.
- **How it showed:** The second `restore --tenant` got `CONFIRMATION_REQUIRED`, although the first had given the cluster that time. With a backup of b222fc28, which has no time, `now_millis` still goes back.
- **Cause:** The check uses the command's clock, and not the partitions' time.
- **Fix:** The command reads the partitions' time. If the backup is at most 5 s ahead of it, the command waits, where the time used to go back. For backups of b222fc28, see `bug-operator5-06.md`.
- **Cost:** Such a restore takes up to 5 s longer. `HistoryEpoch` has an appended field.
- **Test:** `BackupRacesTest.restoreAcceptsATimeThatTheClusterHasReached` and `restoreBesideOtherTenantsKeepsATimeThatIsSlightlyAhead`.
