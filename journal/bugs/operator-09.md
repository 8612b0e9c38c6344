# operator/09: tenants' configuration changes make the backup fail

- **Found by:** An independent, model-run test of the operator's tools.
- **How it showed:** With 12 tenants at two changes a second, all five attempts failed.
- **Cause:** Any version that expired between the two reads of the catalog discarded the cut.
- **Fix:** The binaries are copied before the cut, and the backup keeps the versions of both catalogs (`CutCatalog`).
- **Cost and limits:** A stream that is removed with forwarded messages in the cut takes another one.
- **Test:** `BackupRacesTest.versionsThatExpireAfterTheCutStayInTheBackupWithNoSecondCut`.
