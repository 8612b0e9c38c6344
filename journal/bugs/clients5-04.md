# clients5/04: a compressed record stopped a source

- **Found by:** An independent, model-run test of the Kafka connectors.
- **How it showed:** Its dead letter of 3 MiB was refused at every start.
- **Cause:** Kafka's limit counts compressed bytes.
- **Fix:** A dead letter that is too large is written without its content, which stays only in the input topic.
- **Test:** `SourceRecoveryTest.compressedOversizedRecordDoesNotStopTheSource`.
