# admin6/06: a large keyed change never records its completion

- **Found by:** An independent, model-run test of the fixes to backups and administration.
- **How it showed:** The repeat of a discard of 1,100 dead letters got `CHANGE_EXPIRED`.
- **Cause:** The steps' own results made the completion's change id expire.
- **Fix:** The completion gets its position after the steps.
- **Test:** `AdministrationApiTest.changeWithMoreStepsThanAPartitionRemembersRecordsItsCompletion`.
