# clients5/06: a crash made waiting records dead letters

- **Found by:** An independent, model-run test of the Kafka connectors.
- **How it showed:** All 100 records that waited for a removed `--stream` became dead letters.
- **Cause:** They counted as possibly delivered.
- **Fix:** The [delivery limit](connectors3-01.md) moves back while that stream takes no sends.
- **Test:** `SourceRecoveryTest.recordsThatWaitForARemovedStreamSurviveACrash`.
