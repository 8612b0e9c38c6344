# An accepted loss discards a catalog that the survivor has fetched (open)

- **Found by** an independent, model-run test of overrides and old disks.
- **Symptom.** A stream and a revocation that were in force on the survivor were undone, and the stream's data was deleted.
- **Cause.** A node with no link to the catalog's leader fetches versions from a peer, and keeps them only in memory. The election compares logs, and the new epoch supersedes the fetched copy.
- **Fix.** None has been tried. The first transaction of the epoch could start from the newest copy of any running node, but that difference may exceed the size of one transaction.
- **Test.** `DataLossTest.acceptedLossKeepsACatalogThatTheSurvivorHasFetched`, which is expected to fail.
