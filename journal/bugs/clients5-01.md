# clients5/01: a running source skipped records after a restore

- **Found by:** An independent, model-run test of the Kafka connectors.
- **How it showed:** A tenant was recreated, sent to, and restored. It got 107 of 157 records.
- **Cause:** The second read used the cached id, and so the bounds, of the removed stream.
- **Fix:** Each start or restart of a partition clears the cache, which costs one lookup per stream.
- **Test:** `SourceRecoveryTest.runningSourceGivesARestoredStreamTheRecordsOfAnInterimOne`.
