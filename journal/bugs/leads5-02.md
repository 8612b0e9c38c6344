# leads5/02: a refused restore discarded a running one

- **Found by:** A model-run test of suspected bugs, on real processes.
- **How it showed:** A restore of an existing tenant got `ALREADY_EXISTS`, and the running restore of another tenant failed.
- **Cause:** The command discarded any unfinished restore before the catalog checked the names.
- **Fix:** It checks the names first.
- **Cost and limits:** A restore that passes this check still replaces a running one, as documented.
- **Test:** `BackupRacesTest.refusedRestoreDiscardsNoRunningOne`.
