# operator10/03: `node set-address` ignored `--address` beside `--data-dir`

- **Found by:** An independent, model-run test of the operator's tools.
- **How it showed:** With a copy's addresses in `--address` and the original's directory, the original registered the copy's node.
- **Cause:** The command took the addresses from the directory only.
- **Fix:** The change goes only to the nodes in `--address`. The directory is updated only if it lists all of them, because it may be another cluster's.
- **Cost:** Otherwise the command prints a warning, and the operator edits the directory.
- **Test:** `ClusterCommandsTest.setAddressPrefersTheAddressOptionToTheDirectory`.
