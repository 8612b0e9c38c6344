# leads5/03: a damaged manifest let another cluster delete backups

- **Found by:** A model-run test of suspected bugs, on real processes.
- **How it showed:** The later of two manifests was overwritten. An empty cluster's `backup create --keep 1` then deleted both backups.
- **Cause:** A damaged latest manifest counted as an empty target, which skipped the check for `CLUSTER_MISMATCH`.
- **Fix:** The command uses the latest intact manifest.
- **Cost and limits:** A target with no intact manifest is not protected; it has no backup that can be restored.
- **Test:** `BackupRacesTest.damagedManifestDoesNotLetAnotherClusterDeleteBackups`.
