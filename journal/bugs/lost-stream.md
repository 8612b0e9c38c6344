# lost-stream: a stream that is created again after an accepted loss lacks the lost one's Kafka records

- **Found by:** A model-run review of the [rule for stream starts](../kafka-stream-starts.md).
- **How it shows:** `proceed-without` loses a stream's creation, and the stream is created again. A Kafka source reads again, but neither applies the lost stream's records nor makes them dead letters.
- **Cause:** The source sees a new stream id and a new history id. It sees the same if the stream was removed and created on purpose before a loss of other data, and must then apply none of those records.
- **Fix:** The catalog skips at least 2^19 ids at an override. If a stream's id is 2^18 or more above its predecessor's, the predecessor's records have an unknown outcome, so the second read makes them dead letters with `OUTCOME_UNKNOWN`. None is applied, and no stored format changes. It was checked on real processes with `--stream` and with `--route-by-key-prefix`.
- **Cost:** A second read also copies the records of a stream that was removed on purpose, if an override or about 256 terms of the catalog lie between the two creations, unless the successor's marks are past them.
- **Limits:** From reading: the second read needs a partition with a new history epoch. If none has one, the surviving replicas have the stream's records, so their nodes normally have a copy of the catalog that restores the stream.
- **Tests:** `LostStreamTest.recordsOfALostStreamAreAppliedAgainOrReported`, `StreamBindingsTest.onlyTheRecordsOfTheLastStreamBeforeAnOverrideHaveAnUnknownOutcome`.
