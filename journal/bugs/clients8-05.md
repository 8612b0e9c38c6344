# clients8/05: one tenant's large reports stopped the MQTT bridge

- **Found by:** An independent, model-run test of the clients, connectors and examples.
- **How it showed:** With 1,000 spooled reports of 4,096 bytes under a vehicle name of 256 four-byte characters, the bridge exited at every start.
- **Cause:** JSON escapes such a character in 12 bytes, so the batch had 8.6 MB, and Pawl refused the request.
- **Fix:** A batch has at most 900 messages, which fit in 8 MiB whatever they contain.
- **Cost:** Up to a ninth more requests.
- **Test:** `ExamplesTest.test_largest_batch_fits_in_one_request` in `examples/mqtt/test_examples.py`.
