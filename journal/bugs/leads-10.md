# leads/10: an interrupted restore's configuration survives `tenant remove`

- **Found by:** An independent, model-run test of suspected bugs.
- **How it showed:** It was in a file of a node after 632 s.
- **Cause:** A restore adds binaries before their streams, and only the next restore removed those without one.
- **Fix:** Removing a restoring tenant removes them, and fails the restore. The catalog's leader also discards a restore whose command is silent for a minute.
- **Test:** `BackupRacesTest.removingTheTenantOfAnInterruptedRestoreRemovesItsBinaries`, `CatalogServiceTest.restoreIsDiscardedOnceItsCommandIsSilent`.
