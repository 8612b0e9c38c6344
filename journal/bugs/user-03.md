# user/03: a rebuild applies a trapped timer twice

- **Found by:** An independent, model-run test that used the product as a first user would.
- **How it showed:** A trip counted twice, with the resubmission before or after the rebuild.
- **Cause:** As in [engine/13](engine-13.md).
- **Fix:** The same.
- **Cost and limits:** The same.
- **Test:** `RebuildTest.trappedTimerRunsOnlyWhenItIsResubmitted`.
