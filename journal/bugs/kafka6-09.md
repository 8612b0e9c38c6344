# kafka6/09: a restored stream that was never bound lacks its dead letters

- **Found by:** An independent, model-run test of the Kafka connectors.
- **How it showed:** A tenant was recreated, backed up and removed while the source was stopped. After the restore it had 0 of 100 records.
- **Cause:** `StreamBindings.tryBindStream` uses the current progress, since a missing binding stores no position.
- **Fix:** With [one history per name](../kafka-stream-starts.md), a missing binding stores where it began.
- **Cost:** A restored stream that the source never saw also gets dead letters from before its creation.
- **Test:** `UnseenStreamTest.restoredStreamGetsTheDeadLettersFromAfterItsRemoval`.
