# After a restore, the source went on without records that Kafka had dropped

Found by an independent, model-run test of the clients and connectors. It ran on with 300 of 400 records, and after an earlier reset it logged nothing.

**Cause.** `findResumeCheckpoint` only logged the gap, against the promise that a connector exits when Kafka drops records that it needs. A reset raised the
offset that it compared with.

**Fix.** The source exits with `CURSOR_EXPIRED` unless the marks rule out a gap. A reset to the offset in the error accepts it, and is stored as a history id
that no cluster has.

**Cost and limits.** **A false alarm is possible.** Pawl does not say how far back a restore or loss reaches, and an idle stream's mark looks like a stale one.
So after any restore or accepted loss, a source that routes by header or key prefix stops if retention has ever dropped a record, until its offsets are reset.
So does a `--stream` source that has no recent mark in some Pawl partition.

**Test.** `RestoredSourceTest.recordsThatTheBackupLacksAndKafkaHasDroppedAreAnErrorUntilTheOffsetIsReset`.
