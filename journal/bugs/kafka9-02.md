# kafka9/02: a restored stream lacked a source's first dead letters

- **Found by:** An independent, model-run test of the Kafka connectors. It is a regression of b055581b.
- **How it showed:** A new source made the 100 records of a removed tenant dead letters, and was stopped within 5 s. After the tenant's restore, the stream had none of them, and no error appeared.
- **Cause:** A new partition has no history id, and a dead letter reads no marks. So the checkpoint advanced without one, and then adopted the id from after the restore.
- **Fix:** A stream counts as missing only if the partition had a history id before the request. The source asks for the id at each assignment.
- **Cost:** A new partition's first dead letters wait until every Pawl partition has answered once.
- **Test:** `UnseenStreamTest.restoredStreamGetsTheFirstDeadLettersOfANewSource`.
