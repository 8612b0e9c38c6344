# clients5/03: compaction hid a loss after a restore

- **Found by:** An independent, model-run test of the Kafka connectors.
- **How it showed:** The stream had 101 of 150 records, with no error.
- **Cause:** Compaction does not move the log's start.
- **Fix:** The source reports the range that it must read again if the topic is compacted, or if it may not read that setting. [kafka6/01](kafka6-01.md) corrects that range. Compaction that was since turned off goes unnoticed: a consumer sees the same gaps in the offsets as transaction markers leave.
- **Test:** `SourceRecoveryTest.restoreIsReportedForACompactedTopicUntilTheOffsetIsReset`.
