# operator2/01: restored instances always trap

- **Found by:** An independent, model-run test of the operator's tools.
- **How it showed:** A version that the collector dropped just after the cut was missing from the backup, although its instances were in it.
- **Cause:** Only unexpired versions were compared between the two reads of the catalog.
- **Fix:** The backup keeps every version of the catalog before the cut, as in [operator/09](operator-09.md).
- **Test:** `BackupRacesTest.versionsThatExpireAfterTheCutStayInTheBackupWithNoSecondCut`.
