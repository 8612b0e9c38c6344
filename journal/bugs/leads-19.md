# leads/19: an interrupted large restore cannot be run again

- **Found by:** An independent, model-run test of suspected bugs.
- **How it showed:** The rerun failed with `TOO_LARGE`.
- **Cause:** One change discarded all of the unfinished restore.
- **Fix:** `DiscardRestore` removes it in parts of 1 MiB, after the first of which it can no longer finish.
- **Test:** `BackupRacesTest.discardsAnUnfinishedRestoreThatExceedsOneChange`.
