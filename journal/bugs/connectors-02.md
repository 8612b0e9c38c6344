# A recreated stream got the old stream's Kafka records

Found by an independent, model-run test of the connectors and the MQTT examples. After a tenant was removed and created, any second read applied its 50 old
records again.

**Cause.** Marks were the only duplicate check, and they go with their stream.

**Fix.** `StreamBindings` stores in `pawl-offsets-NAME` which streams have had each name in each partition, before the first send. A stream is known by its hash
function, which a restore keeps. `DeliveryProgress` stores how far each name's records were ever delivered, and a new stream starts there. The progress is saved
each second and at a stop. After a crash, the records from it up to the log's end become `OUTCOME_UNKNOWN` dead letters if the stream has changed. The group's
offset keeps its format, and older sources ignore the new keys.

Two designs were rejected without a trial. An offset's metadata holds 4 KiB, too little for 3,000 tenants. Keeping a removed stream's marks in Pawl needs a new
cluster version, and does not cover dead letters.

**Cost and limits.** Each assignment reads the compacted topic, and a stream's first send in a partition waits for one Kafka write.
Deleting the group no longer fills a new stream. Stream names stay in that topic after a
removal. A stream that is created again after the catalog lost it counts as new. Not covered: an old stream that only an earlier release sent to.

**Test.** `RecreatedStreamTest.newStreamGetsNoRecordOfTheRemovedOne`.
