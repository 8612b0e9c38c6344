# clients10/03: a source skips new records after a power loss of a single Kafka 3 broker

- **Found by:** An independent, model-run test of the clients, connectors and examples.
- **How it shows:** The only broker loses 60 records that a source has applied, restarts in the same leader epoch, and gets 100 new ones. Pawl applies 40 of them, with no error or dead letter. That showed with Kafka 3.0.2, 3.7.2 and 3.9.1, and with build b222fc28 too. Kafka 4.4.0 and clusters of three brokers raise the epoch, and lose no new record.
- **Cause:** `LogPosition` assumes that a reused offset has a higher leader epoch, so the marks take the new records for duplicates. A mark's checksum covers only the topic's id.
- **State:** Partly fixed. A source fails with `SOURCE_MISMATCH` if its position, its checkpoint or a mark is beyond the log's end while that epoch is current. A routed stream waits instead, since a tenant can write its own marks.
  An offset reset and `pawl source delete` then apply every new record once. That held on real brokers of Kafka 3.0.2 and 3.7.2, with the source running and, on 3.7.2, stopped.
- **No false alarm:** Two answers must agree. `ListOffsets` names the current epoch, but gives a high watermark, which can lag. `OffsetsForLeaderEpoch` gives the leader's log end offset for that epoch (`LeaderEpochFileCache.endOffsetFor` in Kafka's source),
  which is below a record that was read only after a loss. Neither depends on transactions or followers. A deposed leader has every record of its own epoch, and its answer is ignored for a later one.
- **Cost:** One `ListOffsets` request for a partition whose marks are beyond the read position, as after a crash, or that was truncated. If it has no answer in 3 s, the source goes on without the check.
- **Still open:** If the log has grown past the marks before the source compares them, or the epoch has risen since, the offsets and epochs are those of a log without reused offsets. That includes a restart after the error, which is not stored, and the finder's case with a stopped source.
  Only a record's content could tell. No fix for that was tried: it needs the content in the mark's checksum, which build b222fc28 takes for another topic.
- **Tests:** `ReusedOffsetTest.markBeyondTheEndOfTheCurrentEpochIsReported`, `checkpointBeyondTheEndOfTheCurrentEpochIsReported` and `routedStreamStillWaitsAfterTheLogHasPassedItsMark`.
  `recordsAtReusedOffsetsOfOneEpochAreAppliedOrReported` shows the open case, and is expected to fail.

Fixed in 0.3.0: see [kafka-positions-by-content](../kafka-positions-by-content.md).
