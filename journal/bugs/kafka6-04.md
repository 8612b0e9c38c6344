# kafka6/04: a restore lacks records after a connector's rollback and upgrade

- **Found by:** An independent, model-run test of the Kafka connectors.
- **How it showed:** A stream was recreated while the released source owned a partition that the new one had owned. After a restore it had 100 of 150 records, with no error.
- **Cause:** `PartitionBuffer.bindNewStreams` passes `hasMarks = false`, so the stream's own records count as its predecessor's.
- **Fix:** With [one history per name](../kafka-stream-starts.md), a released source's period counts as unknown, and the stream starts where it began.
- **Cost:** Two writes per listed name after each such period.
- **Test:** `UnseenStreamTest.restoredStreamGetsTheRecordsThatASourceWithoutBindingsSentToIt`.
