# engine3/04: removals of streams fail every backup

- **Found by:** An independent, model-run test of the fixes.
- **How it showed:** With two removals or resets a second, all five attempts failed.
- **Cause:** The backup took another cut after any removal or reset.
- **Fix:** It does so only if the cut has a forwarded message of a removed stream. A reset after the cut counts as one at the cut.
- **Test:** `BackupRacesTest.removalAndResetAfterTheCutNeedNoSecondCut`.
