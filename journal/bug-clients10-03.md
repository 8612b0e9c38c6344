# clients10/03: a source skips new records after a power loss of a single Kafka 3 broker

- **Found by:** An independent, model-run test of the clients, connectors and examples.
- **How it shows:** The only broker loses 60 records that a source has applied, restarts in the same leader epoch, and gets 100 new ones. Pawl applies 40 of them, with no error or dead letter. That showed with Kafka 3.0.2, 3.7.2 and 3.9.1, and with build b222fc28 too. Kafka 4.4.0 and clusters of three brokers raise the epoch, and lose no new record.
- **Cause:** `LogPosition` assumes that a reused offset has a higher leader epoch, so the marks take the new records for duplicates. A mark's checksum covers only the topic's id.
- **State:** Open, and no fix was tried. A comparison of the marks with the log's end would work only until the log has grown past them. A full fix needs the record's content in the checksum, which build b222fc28 takes for another topic.
- **Test:** `ReusedOffsetTest.recordsAtReusedOffsetsOfOneEpochAreAppliedOrReported`, which is expected to fail.
