# clients5/05: applied records became dead letters

- **Found by:** An independent, model-run test of the Kafka connectors.
- **How it showed:** A second read made them `NOT_FOUND` dead letters while their stream was removed. A narrower token did the same.
- **Cause:** The name's progress was ignored.
- **Fix:** Partial: their error starts with `OUTCOME_UNKNOWN`. They are still written, since a restore may have lost them.
- **Tried and failed:** Skipping the settled records of a name that has had a stream removes these dead letters. But the source gets the same `NOT_FOUND` and new history id when a restored backup lacks the stream, or when the catalog has lost it, and then dropped 50 acknowledged records with no notice. It cannot know whether a later restore will bring the stream back.
- **Tests:** `RecreatedStreamTest.appliedRecordThatANarrowerTokenReadsAgainHasAnUnknownOutcome`, `appliedRecordIsADeadLetterIfTheRestoredBackupLacksItsStream` (which that attempt broke), and `appliedRecordIsNoDeadLetterWhileItsTenantWaitsForItsRestore` (an expected failure).

Fixed in 0.3.0: see [kafka-bindings-in-pawl](../kafka-bindings-in-pawl.md).
