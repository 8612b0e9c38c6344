# manifest-copy: the manifest's copy can name a run that a power loss undoes

- **Found by:** A model-run reading of the code.
- **How it showed:** On a simulated disk, a power loss between the two renames of a commit, and a flipped bit in the manifest, emptied a group.
- **Cause:** The copy was renamed before the names of new runs were durable.
- **Fix:** The directory is synced first.
- **Cost and limits:** A fifth fsync per commit of the state store, which no acknowledgement waits for.
- **Test:** `CrashConsistencyTest.survivesADamagedManifestAfterAPowerLossAtEachOperation`.
