# kafka6/04: a restore lacks records after a connector's rollback and upgrade

- **Found by:** An independent, model-run test of the Kafka connectors.
- **How it showed:** A stream was recreated while the released source owned a partition that the new one had owned. After a restore it had 100 of 150 records, with no error.
- **Cause:** `PartitionBuffer.bindNewStreams` passes `hasMarks = false`, so the stream's own records count as its predecessor's.
- **State:** Open; no fix was tried.
