# assumptions/09: the documented recovery from reused offsets skipped records

- **Found by:** An independent, model-run test of assumptions about Kafka.
- **How it showed:** After the four documented steps, none of 60 records that a producer had retried was applied or reported.
- **Cause:** `--to-datetime` compares the producers' timestamps, and those of retried records precede the broker's restart.
- **Fix:** The error names a safe offset. After a reset to it, the records in doubt become dead letters, and no source is deleted. See [the decision](../kafka-reuse-recovery.md).
- **Cost:** One request and one record at a reset. The error takes up to 32 more comparisons.
- **Test:** `SourcePositionsTest` (`REUSED_AND_RESET`, `ROLLED_BACK_AND_RESET`), `RestoredBrokerTest.resetToTheOffsetInTheErrorAppliesOrReportsEveryNewRecord`.
