# kafka6/02: a new source reports an impossible loss

- **Found by:** An independent, model-run test of the Kafka connectors.
- **How it showed:** Once any tenant had been restored, a source that first started on a compacted topic exited with `CURSOR_EXPIRED`. It is a regression of the fix of clients5/03.
- **Cause:** That of [kafka6/01](kafka6-01.md): the checkpoint is at the first retained record, although nothing was delivered.
- **Fix:** That of [kafka6/01](kafka6-01.md). A new partition also takes the first history id that it sees, and stores it before it sends.
- **Cost:** One Kafka write at a partition's first start.
- **Test:** `SourceRecoveryTest.sourceThatHasDeliveredNothingReportsNoLoss`.
