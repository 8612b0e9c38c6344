# A restore below cluster version 6 drops the mark of an aborted version

- **Found by:** An independent, model-run test of the fixes of backups.
- **How it showed:** A WebAssembly module had instances of layout 2, and a later, aborted version of that layout that always trapped. Its backup restored into a cluster of 0.3.0 without a warning. There, 103 of 200 keys ran the aborted version and made dead letters.
- **Cause:** `StreamDefinition.getRequiredClusterVersion` ignored `Version.isAborted`, which a node of 0.3.0 drops. Scripts hid this, because their execution level already needs version 6.
- **Fix:** A stream with an aborted version needs cluster version 6. The command refuses before any change, and the catalog checks it again.
- **Cost:** Such a backup no longer restores below version 6, even where no instance would reach the aborted version. `--tenant` still restores the other tenants.
- **Test:** `RestoreCompletenessTest.clusterBelowVersion6RefusesAnAbortedVersion`.
