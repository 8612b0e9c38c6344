# kafka6/09: a restored stream that was never bound lacks its dead letters

- **Found by:** An independent, model-run test of the Kafka connectors.
- **How it showed:** A tenant was recreated, backed up and removed while the source was stopped. After the restore it had 0 of 100 records.
- **Cause:** `StreamBindings.tryBindStream` uses the current progress, since a missing binding stores no position.
- **State:** Open; no fix was tried.
