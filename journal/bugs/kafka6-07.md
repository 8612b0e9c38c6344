# kafka6/07: a reset skips records that a too narrow token never applied

- **Found by:** An independent, model-run test of the Kafka connectors.
- **How it showed:** After the token was corrected and the offset reset, the stream had 0 of 100 records. They remain dead letters.
- **Cause:** `StreamSender.checkStream` binds the name as missing, so the existing stream later counts as new.
- **Fix:** With [one history per name](../kafka-stream-starts.md), `PERMISSION_DENIED` binds the name as unknown, not as missing.
- **Cost:** A second read applies such records even if an operator has sent their dead letters again, as build b222fc28 does.
- **Test:** `UnseenStreamTest.resetAppliesTheRecordsThatWereBeyondTheReachOfTheToken`.
