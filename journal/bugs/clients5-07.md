# clients5/07: a takeover made a healthy stream's records dead letters

- **Found by:** An independent, model-run test of the Kafka connectors.
- **How it showed:** Only 10 of 110 applied.
- **Cause:** The cached id of [clients5/01](clients5-01.md).
- **Fix:** The same.
- **Test:** That of clients5/01.
