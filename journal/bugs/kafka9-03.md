# kafka9/03: after an upgrade, a recreated stream got its predecessor's records from idle partitions

- **Found by:** An independent, model-run test of the Kafka connectors.
- **How it showed:** Build b222fc28 delivered 100 records of a Kafka partition, which had no record for that stream after the upgrade. The stream was recreated, and a second read gave it all 100.
- **Cause:** That build stores no bindings, and the listing of streams bound only names that had one. So the new stream was the partition's first under its name.
- **Fix:** In a partition that such a source has had, the listing binds every stream, until the partition has 4,096 names.
- **Cost:** Up to 4,096 more keys for each upgraded partition in `pawl-offsets-NAME`, and in the source's memory.
- **Still open:** Further idle streams. Without the limit, each assignment would read a key for every pair of a stream and a Kafka partition. Binding only the streams that have marks needs a request to every Pawl partition for each of them, and was not tried.
- **Tests:** `UnseenStreamTest.newStreamGetsNoRecordOfAPredecessorThatWasIdleSinceTheUpgrade`, and `StreamBindingsTest.idleStreamIsBoundAfterAnUpgradeWithAnyNumberOfNames`, which is expected to fail.

Fixed in 0.3.0: see [kafka-bindings-in-pawl](../kafka-bindings-in-pawl.md).
