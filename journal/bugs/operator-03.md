# operator/03: a backup beside a restore has only part of that tenant

- **Found by:** An independent, model-run test of the operator's tools.
- **How it showed:** It verified, but restored 2,688 of 3,000 instances, with marks that blocked a resend.
- **Cause:** The backup's catalog was read after the cut, by when the restore had ended.
- **Fix:** A restored stream that the catalog before the cut lacked makes the backup take another cut.
- **Test:** `BackupRacesTest.tenantWhoseRestoreEndsAfterTheCutIsBackedUpWhole`.
