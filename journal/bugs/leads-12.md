# leads/12: readers of all tenants get the outputs of an unfinished restore

- **Found by:** An independent, model-run test of suspected bugs.
- **How it showed:** A worker got 70 of 100 outputs early, and again under new ids after the rerun.
- **Cause:** Only reads of one stream checked for a restore.
- **Fix:** A page ends before the first such output. Omitting it would lose it, since the cursor would pass it.
- **Cost and limits:** Those readers get other tenants' later outputs only after the restore. The discard of a silent restore bounds that wait.
- **Test:** `BackupRacesTest.readerOfAllTenantsGetsRestoredOutputsOnlyAfterTheRestore`.
