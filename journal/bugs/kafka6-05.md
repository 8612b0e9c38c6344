# kafka6/05: a restored stream applies its predecessor's records

- **Found by:** An independent, model-run test of the Kafka connectors.
- **How it showed:** A tenant was recreated while the source was stopped. After restores of the older backup and then the newer, the second stream applied all 100 records of the first. The last release has it too; a build in between did not.
- **Cause:** `StreamBindings.tryBindStream` stores a restored stream's new id, which `hasPredecessor` compares with an original id.
- **Fix:** With [one history per name](../kafka-stream-starts.md), each binding has both ids, and how far delivery was when it began.
- **Cost:** A binding is about twice as long.
- **Test:** `UnseenStreamTest.restoredStreamGetsNoRecordOfAPredecessorThatWasRestoredLater`.
