# An accepted loss discarded a catalog that the survivor had fetched

- **Found by** an independent, model-run test of overrides and old disks.
- **Symptom.** A stream and a revocation that were in force on the survivor were undone, and the stream's data was deleted.
- **Cause.** A node with no link to the catalog's leader fetches versions from a peer, and keeps them only in memory. The election compares logs, and the new epoch superseded the fetched copy.
- **Fix.** The leader that starts an epoch reads the newest copy of any running node (`EpochStarter`), and writes the difference to its log (`CopyAdoption`). Binaries go first, in entries of their own. No format changes.
- **Cost and limits.** A copy has no results of changes, so retries of earlier changes are refused as expired. A survivor that restarts before the command no longer holds the copy. A difference of over 32 MiB in rows other than binaries may not fit in one entry; the leader then logs an error, and continues from its log.
- **Test.** `DataLossTest.acceptedLossKeepsACatalogThatTheSurvivorHasFetched`, `acceptedLossKeepsACatalogThatAnotherSurvivorHasFetched`, `fetchedCatalogKeepsItsBinariesAndAppliesNoChangeTwice` and `fetchedCatalogReplacesALongerUncommittedTail`.
