# clients5/02: a restored stream skipped a partition

- **Found by:** An independent, model-run test of the Kafka connectors.
- **How it showed:** It got none of the 50 records of a Kafka partition that had only served its successor.
- **Cause:** Without a binding there, it counted as new.
- **Fix:** A binding has its stream's id, and a restored stream gets the records of streams that are newer than its original.
- **Test:** `SourceRecoveryTest.runningSourceGivesARestoredStreamTheRecordsOfAnInterimOne`.
