# kafka6/06: dead letters lack `OUTCOME_UNKNOWN` after an upgrade

- **Found by:** An independent, model-run test of the Kafka connectors.
- **How it showed:** 100 records that the released source had applied were read again for a missing stream, and became dead letters with a plain `NOT_FOUND`.
- **Cause:** `StreamBindings.mayBeApplied` needs a binding, which a name gets only with its first record after the upgrade.
- **Fix:** After a released source, every record below the log's end [counts as possibly applied](../kafka-stream-starts.md).
- **Cost:** Dead letters of the backlog at the upgrade have the prefix too.
- **Test:** `UnseenStreamTest.recordThatASourceWithoutBindingsAppliedHasAnUnknownOutcome`.
