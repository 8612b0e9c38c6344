# engine3/08: an interrupted restore blocks readers at cluster version 2

- **Found by:** An independent, model-run test of the fixes.
- **How it showed:** Readers of all tenants waited without end at the outputs of an abandoned restore.
- **Cause:** Reads withheld those outputs at any cluster version, but only version 3 discards a silent restore.
- **Fix:** Reads withhold them only at version 3.
- **Test:** `OutputsTest.outputsOfAnUnfinishedRestoreAreWithheldOnlyFromClusterVersion3`.
