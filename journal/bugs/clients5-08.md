# clients5/08: a sink gave no remedy after a restore

- **Found by:** An independent, model-run test of the Kafka connectors.
- **How it showed:** It exited with `INVALID_ARGUMENT` at every start.
- **Cause:** Its cursor names the stream's old id.
- **Fix:** The error says to use another `--name`.
- **Test:** `SourceRecoveryTest.sinkOfARestoredStreamNamesTheRemedy`.
