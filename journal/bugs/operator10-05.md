# operator10/05: A refused `node set-address` had taken effect

- **Found by:** An independent, model-run test of the operator's tools.
- **How it showed:** With outdated node directories after a rotation of the authority, the command failed with `IO_ERROR`, but the cluster had the new address.
- **Cause:** The check of the authority, which this release added, ran after the change.
- **Fix:** The check runs first. If the files cannot be written after the change, the error is `OUTCOME_UNKNOWN`, and the command can be run again.
- **Cost:** None.
- **Test:** `ClusterCommandsTest.refusedSetAddressLeavesTheClusterUnchanged`.
