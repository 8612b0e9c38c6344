# clients8/06: a sink repeated outputs after its cursor topic lost its end

- **Found by:** An independent, model-run test of the clients, connectors and examples.
- **How it showed:** If no second subscription retained the outputs, the sink exited with `CURSOR_EXPIRED`. Its remedy, another `--name`, wrote 203 records for 103 outputs.
- **Cause:** The stale cursor was before outputs that the sink had released, and a new name does not recognize the records of the old one. The test of [clients2/15](clients2-15.md) had a second subscription.
- **Fix:** The error gives an `--accept-data-loss` option for this one loss. With it, the sink commits its stale cursor to the subscription, reads on from the subscription's cursor, and skips the outputs that the topic has.
- **Cost:** The sink still stops for an operator. The fault that truncated the cursor topic can also have truncated the output topic. The record of the last outputs is lost with the cursor, and Pawl has released them, so the sink cannot tell these cases apart, and going on by itself could hide a loss.
- **Test:** `SinkRecoveryTest.outputsAreNotRepeatedAfterALostCursorHasReleasedSome`.
