# engine6/01: a second restore of a backup that is ahead is refused

- **Found by:** An independent, model-run test of the fixes to the engine.
- **How it showed:** The second `restore --tenant` got `CONFIRMATION_REQUIRED`, although the first had given the cluster that time. With a backup of b222fc28, which has no time, `now_millis` still goes back.
- **Cause:** The check uses the command's clock, and not the partitions' time.
- **State:** Open; no fix was tried. `--reset-time` loses no time in the first case.
- **Test:** `BackupRacesTest.restoreAcceptsATimeThatTheClusterHasReached`, expected to fail.
