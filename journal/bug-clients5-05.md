# clients5/05: applied records became dead letters

- **Found by:** An independent, model-run test of the Kafka connectors.
- **How it showed:** A second read made them `NOT_FOUND` dead letters while their stream was removed. A narrower token did the same.
- **Cause:** The name's progress was ignored.
- **Fix:** Partial: their error starts with `OUTCOME_UNKNOWN`. They are still written, since a restore may have lost them.
- **Test:** `RecreatedStreamTest.appliedRecordThatANarrowerTokenReadsAgainHasAnUnknownOutcome`.
