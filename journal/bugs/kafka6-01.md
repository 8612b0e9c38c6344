# kafka6/01: compaction hides a loss if the checkpoint is at the first offset

- **Found by:** An independent, model-run test of the Kafka connectors.
- **How it showed:** After a restore, with an expired or reset group or a refused first record, the stream had 101 of 150 records and no error.
- **Cause:** `PartitionProgress.findResumeCheckpoint` tests the checkpoint's offset, not how far records were delivered.
- **Fix:** The range ends where delivery did: at the highest position that this owner sent, or that an earlier one may have.
- **Cost:** After a crash or an upgrade, the range can include unread records. Compaction under an earlier `cleanup.policy` goes unnoticed:
  `SourceRecoveryTest.restoreIsReportedForATopicThatAnEarlierPolicyHasCompacted` is expected to fail.
- **Test:** `SourceRecoveryTest.restoreIsReportedForACompactedTopicWhoseOffsetIsAtItsStart`.

Fixed in 0.3.0: see [kafka-positions-by-content](../kafka-positions-by-content.md).
